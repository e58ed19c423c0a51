package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.call.Template;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockCodecTest {
    @Test
    void blocksKeepTheFormThatControlLogsHold() {
        assertStoredAs(
                Block.Listed.of(List.of(new byte[] {7}, new byte[] {8, 9})), "ffffffff000000020000000100000003070809");
        assertStoredAs(
                new Block.Counted(new Template(new byte[] {7}, new byte[] {8, 9}), 5, 6),
                "fffffffe00000001070000000208090000000500000006");
    }

    private static void assertStoredAs(Block block, String hex) {
        assertThat(HexFormat.of().formatHex(BlockCodec.encode(block))).isEqualTo(hex);
        ByteBuffer stored =
                ByteBuffer.wrap(HexFormat.of().parseHex("00" + hex + "00")).position(1);
        assertThat(BlockCodec.decode(stored)).usingRecursiveComparison().isEqualTo(block);
        assertThat(stored.remaining()).isOne();
    }
}
