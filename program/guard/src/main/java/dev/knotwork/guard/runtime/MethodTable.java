package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Jit.ForceInline;
import org.jspecify.annotations.Nullable;

/**
 * The methods that a thread's function may enter with no further check. Every method of a program asks, so the answer
 * takes only plain loads from the thread, which the JIT shares among inlined methods and moves out of loops.
 */
public final class MethodTable {
    /** The function's identity covers the method. */
    public static final int COVERED = 1;

    /** The static state that the method reads is known to count for the function. */
    public static final int FORESEEN = 2;

    private final ClassLoader program;

    /** Programs seldom store shorts, so the JIT can keep an entry in a register. */
    private final short[] byNumber;

    private final int ofEveryMethod;
    private final int ofEveryLibraryMethod;

    /** Each of the three is made of {@link #COVERED} and {@link #FORESEEN}. */
    public MethodTable(ClassLoader program, short[] byNumber, int ofEveryMethod, int ofEveryLibraryMethod) {
        this.program = program;
        this.byNumber = byNumber;
        this.ofEveryMethod = ofEveryMethod;
        this.ofEveryLibraryMethod = ofEveryMethod | ofEveryLibraryMethod;
    }

    /** Sets this thread's table. With none, every method is checked in full. */
    public static void use(@Nullable MethodTable table) {
        if (Vm.methodTable() != table) {
            Vm.setMethodTable(table);
        }
    }

    /** @param method its number, which is negative for a library's */
    @ForceInline
    boolean has(Class<?> owner, int method, int needs) {
        int number = method < 0 ? -method : method;
        int known =
                (method < 0 ? ofEveryLibraryMethod : ofEveryMethod) | (number < byNumber.length ? byNumber[number] : 0);
        return (known & needs) == needs && owner.getClassLoader() == program;
    }
}
