package dev.knotwork.values.form;

import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.Envelope;
import java.lang.invoke.MethodHandle;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A short cut past {@link Encoder} and {@link Decoder} for a busy function's arguments or result, if {@link FlatCode}
 * covers their types. It gives the same bytes and values, and declines whatever is unusual. Any thread may use it.
 */
public final class FlatCodec {
    /** What {@link #read} gives if it declines. */
    public static final Object DECLINED = new Object();

    /** Making the code takes some milliseconds, which a function with fewer calls would not win back. */
    public static final int USES_BEFORE_CODE = 512;

    private final Supplier<FlatCode> maker;
    private volatile @Nullable FlatCode code;

    /** Races only blur it. */
    private int uses;

    private FlatCodec(Supplier<FlatCode> maker) {
        this.maker = maker;
    }

    /** Its values are arrays of arguments. */
    public static FlatCodec ofArguments(Values values, Slot[] parameters) {
        return new FlatCodec(() -> FlatCode.ofArguments(values.forms, parameters));
    }

    public static FlatCodec ofResult(Values values, Slot result) {
        return new FlatCodec(() -> FlatCode.ofResult(values.forms, result));
    }

    /** Null if it declines. */
    public byte @Nullable [] write(@Nullable Object value) {
        MethodHandle writer = code().writer();
        if (writer == null) {
            return null;
        }
        ByteSink out = new ByteSink(null, Envelope.VALUE, Values.MAX_VALUE_BYTES);
        try {
            writer.invokeExact(out, value);
        } catch (Error exhausted) {
            throw exhausted;
        } catch (Throwable _) {
            return null;
        }
        return out.finish();
    }

    public @Nullable Object read(byte[] encoded) {
        MethodHandle reader = code().reader();
        if (reader == null || !Envelope.isPlainValue(encoded)) {
            return DECLINED;
        }
        try {
            return (Object) reader.invokeExact(new ByteSource(encoded));
        } catch (Error exhausted) {
            throw exhausted;
        } catch (Throwable _) {
            return DECLINED;
        }
    }

    private FlatCode code() {
        FlatCode known = code;
        return known != null ? known : ++uses <= USES_BEFORE_CODE ? FlatCode.NONE : make();
    }

    /** Other threads take the long way meanwhile. */
    private FlatCode make() {
        code = FlatCode.NONE;
        FlatCode made = maker.get();
        code = made;
        return made;
    }
}
