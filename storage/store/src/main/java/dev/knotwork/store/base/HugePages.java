package dev.knotwork.store.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory for large tables that are searched at random. In small pages nearly every search also misses the cache of
 * address translations, which on a busy virtual machine costs more than the search. See {@code journal/flat-rate.md}.
 */
public final class HugePages {
    private static final long PAGE_BYTES = 2 << 20;
    private static final int LINE_BYTES = 64;
    private static final boolean AVAILABLE = System.getProperty("os.name").equals("Linux")
            && HugePages.class.getModule().isNativeAccessEnabled();

    private HugePages() {}

    /** Zeroed memory that starts on a cache line and lasts as long as the arena. All its pages have been touched. */
    public static MemorySegment allocate(Arena arena, long bytes) {
        return AVAILABLE && bytes >= 4 * PAGE_BYTES ? Linux.map(arena, bytes) : arena.allocate(bytes, LINE_BYTES);
    }

    @SuppressWarnings("restricted")
    private static final class Linux {
        private static final int READ_AND_WRITE = 3;
        private static final int PRIVATE_AND_ANONYMOUS = 0x22;
        private static final int MADV_HUGEPAGE = 14;

        private static final MethodHandle MMAP =
                function("mmap", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
        private static final MethodHandle MADVISE = function("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
        private static final MethodHandle MUNMAP = function("munmap", JAVA_INT, ADDRESS, JAVA_LONG);

        private static MethodHandle function(String name, MemoryLayout result, MemoryLayout... arguments) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
        }

        static MemorySegment map(Arena arena, long bytes) {
            MemorySegment start = (MemorySegment)
                    call(MMAP, MemorySegment.NULL, bytes, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
            if (start.address() == -1) {
                throw new OutOfMemoryError("The system has no " + bytes + " bytes for a store's table");
            }
            // If the system declines, the pages are small.
            var _ = call(MADVISE, start, bytes, MADV_HUGEPAGE);
            return start.reinterpret(bytes, arena, _ -> call(MUNMAP, start, bytes))
                    .fill((byte) 0);
        }

        private static Object call(MethodHandle function, Object... arguments) {
            try {
                return function.invokeWithArguments(arguments);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
