package dev.knotwork.guard.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Marks objects for a while, such as all that a lambda has captured. A write to one of them first goes to the {@link
 * Guard#listen listener} and to {@link Scope#beforeWriteToLent}. An object belongs to the first loan that reached it, so
 * loans that overlap must either nest or be one loan. Objects that are shared for good are left out, since writes to them
 * are refused anyway.
 */
public final class Loan implements AutoCloseable {
    private final List<Object> lent = new ArrayList<>();

    /** How many of them have had their contents lent too. */
    private int entered;

    public static boolean isLent(@Nullable Object object) {
        return (Marks.of(object) & Marks.LENT) != 0;
    }

    /** Adds all that an object reaches. */
    public Loan add(@Nullable Object root) {
        if (Marks.isStarted()) {
            take(root);
            while (entered < lent.size()) {
                Layout.forEachReference(lent.get(entered++), (_, value) -> take(value));
            }
        }
        return this;
    }

    /** Adds the static state that {@code main} has changed, which is no longer marked as shared. */
    public Loan addChanged(StaticState program) {
        program.changedRoots().forEach(this::add);
        return this;
    }

    private void take(@Nullable Object object) {
        if (object != null && Marks.isMarkable(object, false)) {
            Layout.of(object.getClass()).watch();
            Marks.setLent(object, true);
            lent.add(object);
        }
    }

    public boolean holdsAny(Predicate<Object> test) {
        return lent.stream().anyMatch(test);
    }

    /** How many objects it holds. */
    public int size() {
        return lent.size();
    }

    @Override
    public void close() {
        for (Object object : lent) {
            Marks.setLent(object, false);
        }
        lent.clear();
        entered = 0;
    }
}
