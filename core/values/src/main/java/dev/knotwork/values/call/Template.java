package dev.knotwork.values.call;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encoded arguments with a gap for one {@code int}, from which any process makes those of a range without the program. */
public record Template(byte[] before, byte[] after) implements HeldNames.Packed {
    /** Each call gets a copy, so larger arguments are better sent by themselves, where they count against a budget. */
    public static final int MOST_BYTES = 1024;

    /** Null unless the arguments from {@code first} to {@code last} are small, and differ only in how that number is written. */
    public static @Nullable Template of(IntFunction<byte[]> encoder, int first, int last) {
        byte[] zero = encoder.apply(0);
        int gap = zero.length > MOST_BYTES ? -1 : Arrays.mismatch(zero, encoder.apply(1));
        if (gap < 0 || gap >= zero.length) {
            return null;
        }
        Template template = new Template(Arrays.copyOf(zero, gap), Arrays.copyOfRange(zero, gap + 1, zero.length));
        boolean fits = IntStream.of(0, 1, Integer.MAX_VALUE, first, last)
                .allMatch(number -> Arrays.equals(template.with(number), encoder.apply(number)));
        return fits ? HeldNames.holdNamesIn(template, List.of(zero)) : null;
    }

    @Override
    public List<Key> names() {
        return Envelope.names(with(0));
    }

    public byte[] with(int number) {
        int length = ByteSink.putNumber(new byte[ByteSink.MOST_NUMBER_BYTES], 0, number);
        byte[] arguments = Arrays.copyOf(before, before.length + length + after.length);
        ByteSink.putNumber(arguments, before.length, number);
        System.arraycopy(after, 0, arguments, before.length + length, after.length);
        return arguments;
    }
}
