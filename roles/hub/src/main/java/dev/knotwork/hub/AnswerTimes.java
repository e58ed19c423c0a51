package dev.knotwork.hub;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.NodeMessage.Trip;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Times how long each shard takes to answer, by following one claim and one commit at a time. */
final class AnswerTimes {
    private static final long INTERVAL_NANOS = 200_000_000;

    /** A claim that is given up meanwhile may get no answer. */
    private static final long FORGET_NANOS = 10_000_000_000L;

    private static final long FRESH_NANOS = 2_000_000_000L;

    private static final class Sample {
        /** Where the request went, until it is answered. */
        @Nullable
        Link awaited;

        long key;
        long sentAt = -FORGET_NANOS;

        @Nullable
        Link answerer;

        int millis;
    }

    private final List<Sample> samples = new ArrayList<>();
    private final Shards shards;

    AnswerTimes(Shards shards) {
        this.shards = shards;
    }

    /** A claim or a commit of this batch has gone straight up. It is enough to be told of one in each batch. */
    void sent(MessageBatch batch, int i, long now) {
        int shard = batch.key(i).shard(shards.count());
        Sample sample = sampleOf(shard, batch.kind(i) == MessageBatch.COMMIT ? 1 : 0);
        Link leader = shards.get(shard).leader();
        if (now - sample.sentAt >= (sample.awaited == leader ? FORGET_NANOS : INTERVAL_NANOS)) {
            sample.awaited = leader;
            sample.key = batch.low(i);
            sample.sentAt = now;
        }
    }

    void received(Link leader, MessageBatch batch, long now) {
        for (int kind = 0; kind < 2; kind++) {
            Sample sample = sampleOf(leader.hello().service(), kind);
            for (int i = 0; sample.awaited == leader && i < batch.size(); i++) {
                if (batch.low(i) == sample.key && batch.kind(i) != MessageBatch.NO_KEY) {
                    sample.awaited = null;
                    sample.answerer = leader;
                    sample.millis = (int) ((now - sample.sentAt) / 1_000_000);
                }
            }
        }
    }

    /** For each coordinator that has answered lately, the time of its slowest shard. */
    List<Trip> trips(long now) {
        Map<String, Integer> slowest = new LinkedHashMap<>();
        for (int shard = 0; shard < shards.count(); shard++) {
            Upstream upstream = shards.get(shard);
            Link leader = upstream.leader();
            for (int kind = 0; kind < 2 && leader != null; kind++) {
                Sample sample = sampleOf(shard, kind);
                if (sample.answerer == leader && now - sample.sentAt < FRESH_NANOS + 1_000_000L * sample.millis) {
                    slowest.merge(String.valueOf(upstream.dialer.addressOf(leader)), sample.millis, Math::max);
                }
            }
        }
        return slowest.entrySet().stream()
                .map(each -> new Trip(each.getKey(), each.getValue(), each.getValue()))
                .toList();
    }

    private Sample sampleOf(int shard, int kind) {
        while (samples.size() <= 2 * shard + kind) {
            samples.add(new Sample());
        }
        return samples.get(2 * shard + kind);
    }
}
