package dev.knotwork.store.forget;

import dev.knotwork.store.forget.ShardOrder.Step;
import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.LogReader;
import dev.knotwork.store.log.Records;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.store.slice.MovedKeys;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Signpost;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Finds where one step of a cut ends, and what it must keep. It passes over the retired files that are {@linkplain
 * SegmentInfo#plain plain}, since nothing in those stays.
 */
final class CutSurvey {
    static final int SMALL_BYTES = 8192;

    /** Their keys must fit in one order. */
    static final int LEAVES_PER_STEP = 32 * 1024;

    /** A step's keys wait in memory. */
    private static final int FIRST_ANSWERS_PER_STEP = 1 << 19;

    /**
     * What stays, as in {@link ShardOrder.Cut}.
     *
     * @param mayKeepAnswers false if first answers go whatever the ticket says
     */
    record Rule(long sweptBefore, Set<Key> unnamed, boolean mayKeepAnswers) {}

    final List<Key> kept = new ArrayList<>();
    final List<Key> keptSmall = new ArrayList<>();
    final List<Key> leaves = new ArrayList<>();
    long copiedBytes;

    /** The step drops what is from before this time. */
    long cut;

    private final Retirement retirement;
    private final Forget.Leader leader;
    private final Rule rule;
    private final long before;
    private final long mostReadBytes;
    private final long mostKeepableBytes;
    private long results;
    private long resultBytes;
    private long freedBytes;
    private long keptBytes;
    private long firstAnswers;
    private long latest;
    private long readBytes;
    private long ownInARow;

    /** Of content and first answers. Whether they stay must not move the step's end, which a listing foretells. */
    private long keepableBytes;

    private CutSurvey(Retirement retirement, Forget.Leader leader, Rule rule, long stepBytes) throws IOException {
        this.retirement = retirement;
        this.leader = leader;
        this.rule = rule;
        before = retirement.marks().retiredBefore();
        cut = before;
        mostReadBytes = stepBytes;
        mostKeepableBytes = leader.room() / 16;
    }

    static CutSurvey of(Log log, Retirement retirement, Forget.Leader leader, Rule rule, long stepBytes)
            throws IOException {
        CutSurvey survey = new CutSurvey(retirement, leader, rule, stepBytes);
        for (SegmentInfo file : log.infos()) {
            if (!survey.pass(log, file)) {
                break;
            }
        }
        return survey;
    }

    /** Whether a record of content is among the {@link ShardOrder.Leaves}. A tombstone stands for one that names something. */
    static boolean isLeaf(Key key, byte[] value) {
        return Content.namedBy(value).isEmpty() && !Tombstone.is(key, value);
    }

    Step step() {
        return new Step(results, resultBytes, freedBytes, keptBytes, firstAnswers, cut == before);
    }

    /** Returns whether the step goes on after this file. */
    private boolean pass(Log log, SegmentInfo file) throws IOException {
        long left = file.count();
        try (LogReader reader = log.reader(Math.max(log.floor(), file.start()))) {
            while (reader.position() < file.end()) {
                // Keys that have moved to another stripe are not counted here, and only reading tells them from the
                // rest.
                if (file.plain() && file.newest() < before && ownInARow >= MovedKeys.OWN_IN_A_ROW) {
                    results += left;
                    resultBytes += file.end() - reader.position();
                    latest = file.newest();
                    return true;
                }
                Frame batch = reader.next();
                // A cut is by time, so it cannot fall between two results of the same millisecond.
                if (batch == null || batch.time() >= before) {
                    return false;
                } else if (batch.time() > latest && isFull()) {
                    cut = batch.time();
                    return false;
                }
                read(batch);
                left -= batch.count();
            }
        }
        return true;
    }

    private boolean isFull() {
        return readBytes >= mostReadBytes
                || keepableBytes > mostKeepableBytes
                || firstAnswers >= FIRST_ANSWERS_PER_STEP
                || leaves.size() >= LEAVES_PER_STEP;
    }

    private void read(Frame batch) throws IOException {
        latest = batch.time();
        ByteBuffer body = batch.body();
        for (int at = 0; at < body.limit(); at += Records.size(body, at)) {
            int bytes = Key.BYTES + Records.valueLength(body, at);
            readBytes += bytes;
            Key key = Records.key(body, at);
            ownInARow = leader.owns(key) ? ownInARow + 1 : 0;
            if (Records.isPlain(body, at)) {
                drop(bytes, ownInARow > 0);
            } else {
                judge(key, Records.value(body, at), bytes);
            }
        }
    }

    private void judge(Key key, byte[] value, int bytes) throws IOException {
        boolean counts = ownInARow > 0 && !Signpost.is(key, value);
        if (rule.mayKeepAnswers() && retirement.stands(key, value)) {
            keep(key, bytes);
            keepableBytes += bytes;
            firstAnswers += counts ? 1 : 0;
        } else if (!key.equals(Key.ofContent(value))) {
            drop(bytes, counts);
        } else if (isLeaf(key, value)) {
            leaves.add(key);
            content(key, bytes, !rule.unnamed().contains(key));
        } else {
            content(key, bytes, latest >= rule.sweptBefore());
        }
    }

    private void drop(int bytes, boolean counts) {
        results += counts ? 1 : 0;
        resultBytes += bytes;
    }

    private void content(Key key, int bytes, boolean stays) throws IOException {
        keepableBytes += bytes;
        if (retirement.isLive(key)) {
            keptBytes += bytes;
        } else if (stays) {
            keep(key, bytes);
            keptBytes += bytes;
        } else {
            freedBytes += bytes;
        }
    }

    private void keep(Key key, int bytes) {
        (bytes <= SMALL_BYTES ? keptSmall : kept).add(key);
        copiedBytes += bytes;
    }
}
