package dev.knotwork.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Stamped;
import java.lang.ref.Reference;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class OutcomeTest {
    @Test
    void everyFormOfAnOutcomeHoldsItsContentOnceTheOthersAreCollected() {
        List<Key> names = List.of(new Key(5, 1), new Key(5, 2), new Key(5, 3), new Key(5, 4));
        List<Object> carriers = List.of(
                stamped(names.get(0)),
                Recomputable.marked(stamped(names.get(1))),
                new Outcome(new Key(1, 1), stamped(names.get(2))),
                new Outcome(new Key(1, 2), Recomputable.marked(Envelope.spilled(names.get(3)))));

        System.gc();

        try (HeldNames.Recording held = HeldNames.record()) {
            assertThat(held.takeNew()).containsAll(names);
        } finally {
            Reference.reachabilityFence(carriers);
        }
    }

    @Test
    void aBodysOwnBytesAreKeptOnlyIfNothingButAStampWasPutAroundThem() {
        byte[] bare = {0x20, 8};
        byte[] noted = Stamped.withAssumptions(bare, new byte[] {'n'});
        byte[] stamp = new byte[Long.BYTES];
        Key key = new Key(1, 1);
        Callee callee = new TestWorker();

        for (byte[] inner : List.of(bare, noted)) {
            for (byte[] wrapped : List.of(inner, Stamped.wrap(inner, stamp))) {
                byte[] saved = Recomputable.marked(wrapped);
                Outcome own = Objects.requireNonNull(Outcome.ifSmallValue(key, saved, bare, callee));

                assertThat(own.saved()).isEqualTo(wrapped);
                assertThat(own.bytes).isEqualTo(bare);
                assertThat(own.bytes == bare).isEqualTo(inner == bare);
            }
        }
    }

    private static byte[] stamped(Key content) {
        return Stamped.wrap(Envelope.spilled(content), new byte[Long.BYTES]);
    }
}
