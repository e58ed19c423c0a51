package dev.knotwork.store.forget;

import static java.util.stream.Collectors.groupingBy;

import dev.knotwork.store.forget.ShardOrder.Page;
import dev.knotwork.store.forget.ShardOrder.Place;
import dev.knotwork.store.forget.ShardOrder.State;
import dev.knotwork.store.forget.ShardOrder.Step;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One forgetting, over all the shards of a cluster. It may stop at any point, and another may overtake it.
 *
 * <p>A result can be computed again, but content cannot, and any process may know it by its digest. So content goes
 * only after these steps, in this order:
 *
 * <ol>
 *   <li>Every shard retires what is old. From then on no old result hands out a name, and whoever writes old content
 *       is not told that it is there, and so makes a new copy.
 *   <li>A census learns every name that a process or an accepted call holds, and begins an epoch. A process that missed
 *       it is shut out until it has dropped all that it knew. Any name in use now was reported, or comes from something that
 *       is not retired.
 *   <li>Retired content that was reported, or is named by something not retired, is copied, and so is retired no longer,
 *       until no shard has more to copy. The rest is beyond anybody's reach for good. {@link ShardOrder.Leaves} are only
 *       noted at first, so that the disk need not hold them all twice.
 * </ol>
 *
 * <p>First answers cannot be computed again either. Unless they are to be freed, they are never absent: what they name is
 * kept, and each is copied just before its part of the log is cut.
 */
public final class Forgetting {
    /** What the control group knows: the last census that succeeded, and the last that began. */
    public record Epochs(long epoch, long latestCensus) {}

    /** The leaders of a cluster. */
    public interface Shards {
        int shards();

        /** Has the shard's leader carry out an order, through a {@link Forget}. */
        <A> A give(int shard, ShardOrder<A> order) throws IOException;

        Epochs epochs() throws IOException;

        /** Some first answers may be gone, and what was computed from them would not agree with their successors. */
        void dropWhatCameOfFirstAnswers() throws IOException;

        /** Repeats a job for each of these shards until it returns false. The shards may go side by side, on other threads. */
        default void repeat(List<Integer> shards, ShardJob job) throws IOException {
            for (int shard : shards) {
                for (boolean more = true; more; ) {
                    more = job.step(shard);
                }
            }
        }

        default List<Integer> from(int shard) {
            return IntStream.range(shard, shards()).boxed().toList();
        }

        /** The first shard goes first, so that the loser of two rivals has changed no other. */
        default List<State> giveAll(ShardOrder<State> order) throws IOException {
            State[] states = new State[shards()];
            states[0] = give(0, order);
            repeat(from(1), shard -> {
                states[shard] = give(shard, order);
                return false;
            });
            return List.of(states);
        }
    }

    /** Work on one shard. */
    public interface ShardJob {
        /** Returns whether there is more to do. */
        boolean step(int shard) throws IOException;
    }

    /** The cluster, as an operator reaches it. */
    public interface Cluster extends Shards {
        /** Takes a census. Gives the names that are in use, or nothing unless it is known to have succeeded. */
        Optional<List<Key>> takeCensus(long ticket) throws IOException;

        /** After a census or a reading of the time has failed: waits a little, and says whether to try another. */
        boolean pauseToRetry(Duration tried);

        /** Told of the time before which results go, so that what was made from them can go too. */
        default void cutting(long before, FirstAnswers firstAnswers) throws IOException {}

        /** Told of each step, on the thread that took it, for showing progress. */
        default void stepped(int shard, Step step) {}
    }

    /** What becomes of old outcomes that are not marked as {@link Recomputable}. */
    public enum FirstAnswers {
        KEEP,
        FREE
    }

    /** @param swept whether it could tell which content is named by nothing */
    public record Outcome(long before, boolean swept, Step total) {}

    public static final String NO_TIME = "Too few coordinators have read each other's clocks";

    private static final int NAMES_PER_ORDER = 8192;

    /** So many take an eighth of the heap. */
    private static final long MOST_LEAVES = Runtime.getRuntime().maxMemory() / 512;

    private final Cluster cluster;
    private long ticket;

    /** The retired leaves that are named. Any beyond {@link #MOST_LEAVES} are copied at once. */
    private final Set<Key> leaves = ConcurrentHashMap.newKeySet();

    private Forgetting(Cluster cluster, long ticket) {
        this.cluster = cluster;
        this.ticket = ticket;
    }

    /** Forgets what is older than this by a majority of the clocks in every stripe, and whatever an unfinished forgetting has retired. */
    public static Outcome run(Cluster cluster, Duration age, FirstAnswers firstAnswers, RandomGenerator random)
            throws IOException {
        return run(cluster, now -> now - age.toMillis(), firstAnswers, random);
    }

    /** The same for what was saved before a time, which {@link #now} has reached. */
    public static Outcome run(Cluster cluster, long before, FirstAnswers firstAnswers, RandomGenerator random)
            throws IOException {
        return run(cluster, _ -> before, firstAnswers, random);
    }

    /** A time that a majority of the clocks in every stripe have reached, or 0 if too few have been read. */
    public static long now(List<State> states) {
        return states.stream().mapToLong(State::now).min().orElseThrow();
    }

    /** @param cutAt gives, for the present time, that before which results go */
    public static Outcome run(
            Cluster cluster, LongUnaryOperator cutAt, FirstAnswers firstAnswers, RandomGenerator random)
            throws IOException {
        Mending.Survey survey = surveyWithTime(cluster);
        if (survey.needsMending()) {
            throw new IOException("A shard has lost data, and the cluster has yet to mend that");
        }
        List<State> states = survey.shards();
        if (isFreeing(states)) {
            // It may have freed the content of first answers that are retired and not yet cut. They must never stand
            // again.
            new Forgetting(cluster, Tickets.after(highest(states, Marks::ticket), FirstAnswers.FREE, random))
                    .forget(highest(states, Marks::retiredBefore));
            states = cluster.giveAll(new ShardOrder.Look());
            if (isFreeing(states)) {
                throw new IOException(Forget.OVERTAKEN);
            }
        }
        long asked = cutAt.applyAsLong(Math.max(now(survey.shards()), now(states)));
        long retired = highest(states, Marks::retiredBefore);
        // First answers that were to stay, and are younger than the operator has said, must not go with the rest.
        FirstAnswers fate = asked < retired ? FirstAnswers.KEEP : firstAnswers;
        long ticket = Tickets.after(highest(states, Marks::ticket), fate, random);
        return new Forgetting(cluster, ticket).forget(Math.max(asked, retired));
    }

    private static Mending.Survey surveyWithTime(Cluster cluster) throws IOException {
        long start = System.nanoTime();
        do {
            Mending.Survey survey = Mending.Survey.of(cluster);
            if (now(survey.shards()) > 0) {
                return survey;
            }
        } while (cluster.pauseToRetry(Duration.ofNanos(System.nanoTime() - start)));
        throw new IOException(NO_TIME);
    }

    /** Whether the latest forgetting frees first answers, and has yet to retire or to cut in some shard. */
    private static boolean isFreeing(List<State> states) {
        long before = highest(states, Marks::retiredBefore);
        return !Tickets.keepsFirstAnswers(highest(states, Marks::ticket))
                && states.stream()
                        .anyMatch(state ->
                                state.retiredBytes() > 0 || state.marks().retiredBefore() < before);
    }

    private Outcome forget(long before) throws IOException {
        announce(before - 1); // It may be stopped when only some shards have retired.
        List<State> states = cluster.giveAll(new ShardOrder.Retire(ticket, before));
        if (states.stream().allMatch(state -> state.retiredBytes() == 0)) {
            return new Outcome(before, true, Step.NONE);
        }
        announce(before);
        long start = System.nanoTime();
        Optional<List<Key>> held = cluster.takeCensus(ticket);
        while (held.isEmpty() && cluster.pauseToRetry(Duration.ofNanos(System.nanoTime() - start))) {
            // Some processes may have answered the census that failed, so the next needs another number.
            states = cluster.giveAll(new ShardOrder.Retire(++ticket, before));
            held = cluster.takeCensus(ticket);
        }
        boolean swept = held.isPresent();
        if (swept) {
            cluster.giveAll(new ShardOrder.Fence(ticket));
            keep(held.get());
            keepWhatIsNamed();
        }
        // An earlier sweep may have stopped between two shards. A manifest that it left must not outlive its chunks.
        long sweptBefore = swept ? before : highest(states, Marks::sweptBefore);
        AtomicReference<Step> total = new AtomicReference<>(Step.NONE);
        cluster.repeat(cluster.from(0), shard -> {
            Step step = cluster.give(
                    shard, new ShardOrder.Cut(ticket, sweptBefore, swept ? nextUnnamed(shard) : List.of()));
            cluster.stepped(shard, step);
            total.accumulateAndGet(step, Step::plus);
            return !step.last();
        });
        return new Outcome(before, swept, Objects.requireNonNull(total.get()));
    }

    private void announce(long before) throws IOException {
        boolean frees = !Tickets.keepsFirstAnswers(ticket);
        cluster.cutting(before, frees ? FirstAnswers.FREE : FirstAnswers.KEEP);
        if (frees) {
            cluster.dropWhatCameOfFirstAnswers();
        }
    }

    private List<Key> nextUnnamed(int shard) throws IOException {
        return cluster.give(shard, new ShardOrder.ListLeaves(ticket)).keys().stream()
                .filter(leaf -> !leaves.contains(leaf))
                .toList();
    }

    /** The logs themselves are the queue of what is yet to trace, so it needs no memory for the names it has seen. */
    private void keepWhatIsNamed() throws IOException {
        Page[] pages = new Page[cluster.shards()];
        Arrays.fill(pages, new Page(List.of(), Place.START, false));
        while (Stream.of(pages).anyMatch(page -> !page.last() || !page.names().isEmpty())) {
            cluster.repeat(cluster.from(0), shard -> {
                pages[shard] = cluster.give(shard, new ShardOrder.Trace(ticket, pages[shard].next()));
                return false;
            });
            keep(Stream.of(pages).flatMap(page -> page.names().stream()).toList());
        }
    }

    private void keep(List<Key> names) throws IOException {
        Map<Integer, List<Key>> homes = names.stream().collect(groupingBy(name -> name.shard(cluster.shards())));
        cluster.repeat(List.copyOf(homes.keySet()), shard -> {
            for (List<Key> some : homes.getOrDefault(shard, List.of()).stream()
                    .gather(Gatherers.windowFixed(NAMES_PER_ORDER))
                    .toList()) {
                leaves.addAll(cluster.give(shard, new ShardOrder.Keep(ticket, some, leaves.size() < MOST_LEAVES))
                        .keys());
            }
            return false;
        });
    }

    static long highest(List<State> states, ToLongFunction<Marks> mark) {
        return states.stream().map(State::marks).mapToLong(mark).max().orElseThrow();
    }
}
