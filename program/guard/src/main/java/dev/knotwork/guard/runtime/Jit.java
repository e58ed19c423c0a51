package dev.knotwork.guard.runtime;

/** Hints for the compiler. In a patched JDK each becomes the annotation of the same name in {@code jdk.internal.vm}. */
public final class Jit {
    private Jit() {}

    /** The method is always inlined. */
    public @interface ForceInline {}

    /** The method is never inlined. */
    public @interface DontInline {}

    /** The field is a constant once it is no longer zero. */
    public @interface Stable {}
}
