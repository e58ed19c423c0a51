package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import dev.knotwork.values.call.Template;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The arguments of neighbouring top-level calls of one routine, with no object for each. A slice shares its memory. */
public sealed interface Block {
    int size();

    /** Makes the arguments of one call. */
    byte[] get(int index);

    Block slice(int from, int to);

    /** Call {@code i} has the bytes between bounds {@code first + i} and {@code first + i + 1}. */
    record Listed(byte[] data, int[] bounds, int first, int size) implements Block, HeldNames.Packed {
        public static Listed of(List<byte[]> calls) {
            int[] bounds = new int[calls.size() + 1];
            for (int i = 0; i < calls.size(); i++) {
                bounds[i + 1] = bounds[i] + calls.get(i).length;
            }
            ByteBuffer data = ByteBuffer.allocate(bounds[calls.size()]);
            calls.forEach(data::put);
            return HeldNames.holdNamesIn(new Listed(data.array(), bounds, 0, calls.size()), calls);
        }

        @Override
        public List<Key> names() {
            return IntStream.range(0, size)
                    .mapToObj(this::get)
                    .flatMap(call -> Envelope.names(call).stream())
                    .toList();
        }

        @Override
        public byte[] get(int index) {
            return Arrays.copyOfRange(data, start(index), start(index + 1));
        }

        public int start(int index) {
            return bounds[first + index];
        }

        @Override
        public Block slice(int from, int to) {
            return new Listed(data, bounds, first + from, to - from);
        }

        public int bytes() {
            return start(size) - start(0);
        }
    }

    /** Calls that differ only in one number, which counts up from {@code first}. */
    record Counted(Template template, int first, int size) implements Block {
        @Override
        public byte[] get(int index) {
            return template.with(first + index);
        }

        @Override
        public Block slice(int from, int to) {
            return new Counted(template, first + from, to - from);
        }
    }
}
