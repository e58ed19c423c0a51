package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Symbol;
import org.jspecify.annotations.Nullable;

/**
 * A reference to an object.
 *
 * @param type an internal name, or an array's descriptor
 * @param exact whether that is its class, as opposed to a bound
 * @param root the static field that it was reached from; null while it is one body's own
 */
record Thing(
        Site site, String type, boolean exact, @Nullable Symbol root) {
    static final String OBJECT = "java/lang/Object";
    static final String THROWABLE = "java/lang/Throwable";

    /** One root is enough to name, and telling them apart would multiply the work. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Thing thing
                && site == thing.site
                && type.equals(thing.type)
                && exact == thing.exact
                && isShared() == thing.isShared();
    }

    @Override
    public int hashCode() {
        return 31 * site.hashCode() + type.hashCode();
    }

    /** Stands for a branch's captured variable or its item, in place of a static field. */
    static Symbol variable(String owner, boolean item) {
        return new Symbol(owner, item ? "item" : "captured", "");
    }

    static boolean isVariable(@Nullable Symbol root) {
        return root != null && root.descriptor().isEmpty();
    }

    static boolean isItem(Symbol root) {
        return isVariable(root) && root.name().equals("item");
    }

    boolean isShared() {
        return root != null;
    }

    Thing reachedFrom(@Nullable Symbol field) {
        return field == null || root != null ? this : new Thing(site, type, exact, field);
    }

    /** A view or a part of it, whose changes are its own. */
    Thing seenAs(String bound) {
        return new Thing(site, bound, false, root);
    }
}
