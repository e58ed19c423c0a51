package dev.knotwork.values.form;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the field in which two copies of a value have come to differ, for an error's message. */
public final class Difference {
    private static final int MAX_DEPTH = 20;

    /** Each look encodes a part of the value, so a large one is not searched to the end. */
    private int looks = 10_000;

    private final Values values;

    private Difference(Values values) {
        this.values = values;
    }

    /** The innermost field of a class that differs, as {@code com.acme.Curve.points}. */
    public static Optional<String> fieldBetween(@Nullable Object before, @Nullable Object after, Values values) {
        return new Difference(values).search(before, after, 0);
    }

    private Optional<String> search(@Nullable Object before, @Nullable Object after, int depth) {
        if (before == null || after == null || before.getClass() != after.getClass() || depth > MAX_DEPTH) {
            return Optional.empty();
        }
        Form form = values.forms.bind(before.getClass()).form();
        @Nullable Object[] old = form.parts(before);
        @Nullable Object[] now = form.parts(after);
        for (int i = 0; old.length == now.length && i < old.length && looks-- > 0; i++) {
            if (!Objects.equals(Encoder.tryDigest(values, old[i]), Encoder.tryDigest(values, now[i]))) {
                Optional<String> here = form instanceof ObjectForm object
                        ? Optional.of(object.state().get(i).toString())
                        : Optional.empty();
                return search(old[i], now[i], depth + 1).or(() -> here);
            }
        }
        return Optional.empty();
    }
}
