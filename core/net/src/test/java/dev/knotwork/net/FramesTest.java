package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.WireException;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FramesTest {
    private final List<String> sent = new ArrayList<>();
    private final List<String> received = new ArrayList<>();

    @Property(seed = "1", tries = 300)
    void framesSurviveAnyCuttingOfTheStream(@ForAll long seed) {
        Random random = new Random(seed);
        feed(stream(random), random);
        assertThat(received).isEqualTo(sent);
    }

    @Property(seed = "2", tries = 1000)
    void nothingIsDeliveredFromAFlippedBitOnwards(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] stream = stream(random);
        stream[random.nextInt(stream.length)] ^= (byte) (1 << random.nextInt(8));
        try {
            feed(stream, random);
        } catch (WireException e) {
            assertThat(e).hasMessageFindingMatch("checksum|over the limit");
        }
        assertThat(received).hasSizeLessThan(sent.size()).isEqualTo(sent.subList(0, received.size()));
    }

    private byte[] stream(Random random) {
        sent.clear();
        received.clear();
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (int left = 1 + random.nextInt(8); left > 0; left--) {
            byte[] frame = new byte[Frames.HEADER + random.nextInt(1 << random.nextInt(10))];
            random.nextBytes(frame);
            long patience = random.nextLong(Long.MAX_VALUE);
            Frames.seal(frame, frame.length, patience);
            stream.writeBytes(frame);
            sent.add(describe(patience, frame, Frames.HEADER, frame.length));
        }
        return stream.toByteArray();
    }

    private void feed(byte[] stream, Random random) {
        Frames frames =
                new Frames((patience, bytes, start, end) -> received.add(describe(patience, bytes, start, end)));
        for (int at = 0; at < stream.length; ) {
            int end = Math.min(stream.length, at + 1 + random.nextInt(200));
            frames.feed(Unpooled.wrappedBuffer(Arrays.copyOfRange(stream, at, end)));
            at = end;
        }
    }

    private static String describe(long patience, byte[] bytes, int start, int end) {
        return patience + " " + HexFormat.of().formatHex(bytes, start, end);
    }
}
