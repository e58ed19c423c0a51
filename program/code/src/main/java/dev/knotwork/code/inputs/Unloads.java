package dev.knotwork.code.inputs;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/** How many native libraries this process has unloaded, as {@code dl_iterate_phdr} tells. */
@SuppressWarnings("restricted")
final class Unloads {
    /** Which word of a {@code dl_phdr_info} is {@code dlpi_subs}. */
    private static final int SUBS = 5;

    private static final Linker LINKER = Linker.nativeLinker();
    private static final MethodHandle ITERATE = LINKER.downcallHandle(
            LINKER.defaultLookup().findOrThrow("dl_iterate_phdr"), FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    private static final MemorySegment CALLBACK = callback();

    private Unloads() {}

    static long count() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment count = arena.allocate(JAVA_LONG);
            var _ = (int) ITERATE.invokeExact(CALLBACK, count);
            return count.get(JAVA_LONG, 0);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call dl_iterate_phdr", e);
        }
    }

    /** The first library's record has the count, so it asks for no more. */
    static int copy(MemorySegment info, long size, MemorySegment count) {
        count.set(JAVA_LONG, 0, info.getAtIndex(JAVA_LONG, SUBS));
        return 1;
    }

    private static MemorySegment callback() {
        FunctionDescriptor type = FunctionDescriptor.of(
                JAVA_INT,
                ADDRESS.withTargetLayout(MemoryLayout.sequenceLayout(SUBS + 1, JAVA_LONG)),
                JAVA_LONG,
                ADDRESS.withTargetLayout(JAVA_LONG));
        try {
            MethodHandle copy = MethodHandles.lookup().findStatic(Unloads.class, "copy", type.toMethodType());
            return LINKER.upcallStub(copy, type, Arena.global());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Unloads.copy", e);
        }
    }
}
