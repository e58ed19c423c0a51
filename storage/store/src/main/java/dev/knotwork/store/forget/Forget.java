package dev.knotwork.store.forget;

import dev.knotwork.store.forget.ShardOrder.Step;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Carries out the {@link ShardOrder}s of a {@link Forgetting} or a {@link Mending} at one shard's leader. All changes go through the log, so they
 * are alike on every replica. Each order begins by appending, which shows that this replica is not behind.
 */
public final class Forget {
    /** The message of a failure that trying again will not cure. */
    public static final String OVERTAKEN = "Another forget has taken over";

    /** Keeping a result copies it, and no later step can end among the copies of one entry. These make about 8 MB. */
    private static final int KEYS_PER_ENTRY = 32;

    /** There can be millions of small first answers, and each entry costs a sync. */
    private static final int SMALL_KEYS_PER_ENTRY = 2048;

    /** No copy takes the last of the disk, which the logs need. */
    private static final long LEAST_ROOM = 8 << 20;

    /** A page ends at one name for this many bytes of a step, which makes it some megabytes at most. */
    private static final int STEP_BYTES_PER_NAME = 16 * 1024;

    /** The shard's leader. */
    public interface Leader {
        /** Appends an entry to the replicated log, and returns once it is applied to the store in hand. */
        void append(byte[] entry) throws IOException;

        /** Returns once nothing that a hub of an earlier epoch than the store's has sent can still be appended. */
        void shutOutOldHubs();

        /** How many bytes are free on its disk. */
        default long room() throws IOException {
            return Long.MAX_VALUE;
        }

        /** False for a key that has moved to another stripe, which counts it. */
        default boolean owns(Key key) {
            return true;
        }
    }

    private final Retirement retirement;
    private final Log log;
    private final Leader leader;
    private final InstantSource calendar;
    private final long stepBytes;

    public Forget(Retirement retirement, Log log, Leader leader, InstantSource calendar, long stepBytes) {
        this.retirement = retirement;
        this.log = log;
        this.leader = leader;
        this.calendar = calendar;
        this.stepBytes = stepBytes;
    }

    public <A> A carryOut(ShardOrder<A> order) throws IOException {
        Object answer = switch (order) {
            case ShardOrder.Look _ -> look();
            case ShardOrder.Retire retire -> retire(retire);
            case ShardOrder.Fence fence -> fence(fence.ticket());
            case ShardOrder.Trace trace -> trace(trace);
            case ShardOrder.Keep keep -> keep(keep);
            case ShardOrder.ListLeaves list -> listLeaves(list.ticket());
            case ShardOrder.Cut cut -> cut(cut, true);
            case ShardOrder.Doubt doubt -> doubt(doubt);
            case ShardOrder.Free free -> cut(new ShardOrder.Cut(free.ticket(), 0, List.of()), false);
            case ShardOrder.ListNamings list -> listNamings(list);
            case ShardOrder.Seek seek -> seek(seek);
            case ShardOrder.End end -> end(end);
            case ShardOrder.Resume resume -> resume(resume);
        };
        return order.answerType().cast(answer);
    }

    private ShardOrder.State look() throws IOException {
        leader.append(Directive.keep(0, 0, List.of()).toEntry());
        return state();
    }

    private ShardOrder.State retire(ShardOrder.Retire order) throws IOException {
        // The rival may have freed the content of retired first answers, which this ticket could make stand again.
        if (Tickets.isRival(retirement.marks().ticket(), order.ticket())) {
            throw new IOException(OVERTAKEN);
        }
        append(Directive.retire(order.ticket(), order.before()));
        return state();
    }

    private ShardOrder.State fence(long ticket) throws IOException {
        append(Directive.fence(ticket));
        leader.shutOutOldHubs();
        // This one comes after the last commit of an old hub, and so brings that into the trace.
        append(Directive.fence(ticket));
        return state();
    }

    private ShardOrder.Page trace(ShardOrder.Trace order) throws IOException {
        confirm(order.ticket());
        long start = retirement.keepsFirstAnswers() ? log.floor() : retirement.end();
        Set<Key> names = new LinkedHashSet<>();
        Tracer.Stop stop = page(order.from(), start, this::mayHoldWhatStays, (key, value, position) -> {
            if (position >= retirement.end() || retirement.stands(key, value)) {
                names.addAll(Content.keptFor(value));
            }
            return names.size();
        });
        // Another forgetting may have cut what this one had yet to read.
        requireHeld(order.ticket());
        return new ShardOrder.Page(List.copyOf(names), stop.next(), stop.last());
    }

    private boolean mayHoldWhatStays(SegmentInfo file) {
        return !file.plain() || file.end() > retirement.end();
    }

    private Tracer.Stop page(ShardOrder.Place from, long start, Predicate<SegmentInfo> files, Tracer.Visitor visitor)
            throws IOException {
        return new Tracer(stepBytes, Math.toIntExact(1 + stepBytes / STEP_BYTES_PER_NAME), visitor)
                .page(log, files, from.batch() < start ? new ShardOrder.Place(start, 0) : from, retirement.traceTo());
    }

    private ShardOrder.State doubt(ShardOrder.Doubt order) throws IOException {
        long ticket = order.ticket();
        long held = retirement.marks().ticket();
        if (held > order.surveyed() && held != ticket) {
            throw new IOException(OVERTAKEN);
        }
        retireAtLeast(ticket, order.before());
        return fence(ticket);
    }

    private void retireAtLeast(long ticket, long before) throws IOException {
        append(Directive.retire(ticket, Math.max(before, retirement.marks().retiredBefore())));
    }

    private ShardOrder.Namings listNamings(ShardOrder.ListNamings order) throws IOException {
        confirm(order.ticket());
        List<ShardOrder.Naming> namings = new ArrayList<>();
        AtomicInteger count = new AtomicInteger();
        Tracer.Stop stop = page(order.from(), log.floor(), _ -> true, (key, value, _) -> {
            List<Key> names = Content.namedBy(key, value);
            if (!names.isEmpty() && Arrays.equals(value, retirement.readable(key))) {
                namings.add(new ShardOrder.Naming(key, names));
                count.addAndGet(names.size());
            }
            return count.get();
        });
        return new ShardOrder.Namings(namings, stop.next(), stop.last());
    }

    private ShardOrder.Missing seek(ShardOrder.Seek order) throws IOException {
        confirm(order.ticket());
        List<Key> missing = new ArrayList<>();
        for (Key chunk : order.chunks()) {
            if (retirement.readable(chunk) == null) {
                missing.add(chunk);
            }
        }
        return new ShardOrder.Missing(missing);
    }

    private ShardOrder.State end(ShardOrder.End order) throws IOException {
        confirm(order.ticket());
        ResultBatch tombstones = new ResultBatch();
        order.keys().forEach(key -> tombstones.add(key, Tombstone.of(key)));
        leader.append(tombstones.finish(calendar.millis()));
        return state();
    }

    /** Only the shard's own ticket may end its doubt, since it may have lost data again since this mending began. */
    private ShardOrder.State resume(ShardOrder.Resume order) throws IOException {
        long ticket = order.ticket();
        long next = Tickets.afterDoubt(ticket);
        if (look().marks().ticket() == ticket) {
            append(Directive.mended(ticket, calendar.millis()));
            retireAtLeast(next, order.before());
        }
        requireHeld(next);
        return state();
    }

    private ShardOrder.Leaves keep(ShardOrder.Keep order) throws IOException {
        confirm(order.ticket());
        List<Key> copied = new ArrayList<>();
        List<Key> leaves = new ArrayList<>();
        long bytes = 0;
        int largest = 0;
        for (Key key : order.keys()) {
            byte[] value = retirement.toKeep(key);
            if (value != null && order.sparesLeaves() && CutSurvey.isLeaf(key, value)) {
                leaves.add(key);
            } else if (value != null) {
                copied.add(key);
                bytes += value.length;
                largest = Math.max(largest, value.length);
            }
        }
        requireRoom(bytes);
        copy(order.ticket(), copied, largest <= CutSurvey.SMALL_BYTES ? SMALL_KEYS_PER_ENTRY : KEYS_PER_ENTRY);
        return new ShardOrder.Leaves(leaves);
    }

    private ShardOrder.Leaves listLeaves(long ticket) throws IOException {
        confirm(ticket);
        return new ShardOrder.Leaves(survey(0, Set.of(), true).leaves.stream()
                .limit(2L * CutSurvey.LEAVES_PER_STEP)
                .toList());
    }

    private CutSurvey survey(long sweptBefore, Set<Key> unnamed, boolean mayKeepAnswers) throws IOException {
        return CutSurvey.of(
                log, retirement, leader, new CutSurvey.Rule(sweptBefore, unnamed, mayKeepAnswers), stepBytes);
    }

    private void requireRoom(long bytes) throws IOException {
        if (bytes > 0 && leader.room() < bytes + LEAST_ROOM) {
            throw new IOException(
                    "it needs " + Math.ceilDiv(bytes + LEAST_ROOM, 1 << 20) + " MB of free disk to copy what stays");
        }
    }

    /** It goes in steps from the oldest on, since what it keeps takes twice its room until the step ends. */
    private Step cut(ShardOrder.Cut order, boolean mayKeepAnswers) throws IOException {
        confirm(order.ticket());
        CutSurvey survey = survey(order.sweptBefore(), Set.copyOf(order.unnamed()), mayKeepAnswers);
        requireRoom(survey.copiedBytes);
        copy(order.ticket(), survey.kept, KEYS_PER_ENTRY);
        copy(order.ticket(), survey.keptSmall, SMALL_KEYS_PER_ENTRY);
        append(Directive.cut(order.ticket(), survey.cut, order.sweptBefore()));
        return survey.step();
    }

    private void copy(long ticket, List<Key> keys, int keysPerEntry) throws IOException {
        for (List<Key> some :
                keys.stream().gather(Gatherers.windowFixed(keysPerEntry)).toList()) {
            append(Directive.keep(ticket, calendar.millis(), some));
        }
    }

    private void confirm(long ticket) throws IOException {
        append(Directive.keep(ticket, 0, List.of()));
    }

    private void append(Directive directive) throws IOException {
        leader.append(directive.toEntry());
        requireHeld(directive.ticket());
    }

    private void requireHeld(long ticket) throws IOException {
        if (retirement.marks().ticket() != ticket) {
            throw new IOException(OVERTAKEN);
        }
    }

    private ShardOrder.State state() {
        return new ShardOrder.State(retirement.marks(), calendar.millis(), retirement.retiredBytes());
    }
}
