package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import dev.knotwork.values.call.Template;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import java.lang.ref.Reference;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockTest {
    @Test
    void aBlockHoldsItsContentOnceTheArgumentsThatItCopiedAreCollected() {
        Key listed = new Key(6, 1);
        Key counted = new Key(6, 2);
        List<Block> blocks = List.of(
                Block.Listed.of(List.of(arguments(listed, 0), arguments(listed, 1))),
                new Block.Counted(Template.of(number -> arguments(counted, number), 0, 9), 0, 10));

        System.gc();

        try (HeldNames.Recording held = HeldNames.record()) {
            assertThat(held.takeNew()).contains(listed, counted);
        } finally {
            Reference.reachabilityFence(blocks);
        }
    }

    private static byte[] arguments(Key content, int number) {
        ByteSink out = new ByteSink(null, Envelope.VALUE, Template.MOST_BYTES);
        out.writeName(content);
        out.writeNumber(number);
        return out.finish();
    }
}
