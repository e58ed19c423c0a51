package dev.knotwork.values.form;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A form that is no more than a writer and a reader. */
public final class SimpleForm<T> extends Form {
    private final BiConsumer<Encoder, T> writer;
    private final Function<Decoder, @Nullable Object> reader;

    SimpleForm(
            Class<T> type, Nature nature, BiConsumer<Encoder, T> writer, Function<Decoder, @Nullable Object> reader) {
        super(type, nature);
        this.writer = writer;
        this.reader = reader;
    }

    static <T> Form leaf(Class<T> type, BiConsumer<Encoder, T> writer, Function<Decoder, @Nullable Object> reader) {
        return new SimpleForm<>(type, Nature.LEAF, writer, reader);
    }

    @Override
    @SuppressWarnings("unchecked")
    void write(Encoder out, Object value, Slot slot) {
        writer.accept(out, (T) value);
    }

    @Override
    @Nullable
    Object read(Decoder in, Slot slot) {
        return reader.apply(in);
    }
}
