package dev.knotwork.values.show;

import dev.knotwork.values.form.Form;
import dev.knotwork.values.form.Member;
import dev.knotwork.values.form.ObjectForm;
import dev.knotwork.values.form.SideWalks;
import dev.knotwork.values.form.Values;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the fields in which two copies of a value have come to differ, for an error's message. */
public final class Difference {
    private static final int MAX_DEPTH = 20;

    /** Each look encodes a part of the value, so a large one is not searched to the end. */
    private int looks = 10_000;

    private final Values values;
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<String> found = new LinkedHashSet<>();

    private Difference(Values values) {
        this.values = values;
    }

    /** The innermost fields of classes that differ, such as {@code com.acme.Curve.points}. */
    public static Set<String> fieldsBetween(@Nullable Object before, @Nullable Object after, Values values) {
        Difference difference = new Difference(values);
        difference.search(before, after, 0);
        return difference.found;
    }

    /** Returns whether it has named a field. */
    private boolean search(@Nullable Object before, @Nullable Object after, int depth) {
        if (before == null || after == null || before.getClass() != after.getClass() || depth > MAX_DEPTH) {
            return false;
        }
        if (!seen.add(before)) {
            return true; // What differs in it is named where it was first met.
        }
        Form form = values.forms.bind(before.getClass()).form();
        @Nullable Object[] old = form.parts(before);
        @Nullable Object[] now = form.parts(after);
        boolean named = false;
        for (int i = 0; old.length == now.length && i < old.length && looks-- > 0; i++) {
            Member member = form instanceof ObjectForm object && i < object.layout.state.size()
                    ? object.layout.state.get(i)
                    : null;
            if ((member != null && ((ObjectForm) form).isNote(member))
                    || Objects.equals(
                            SideWalks.tryDigestOfChanges(values, old[i]),
                            SideWalks.tryDigestOfChanges(values, now[i]))) {
                continue;
            }
            if (search(old[i], now[i], depth + 1)) {
                named = true;
            } else if (member != null) {
                found.add(member.toString());
                named = true;
            }
        }
        return named;
    }
}
