package dev.knotwork.code.inputs;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.guard.runtime.Scope;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.util.stream.Stream;

/**
 * Has the JVM link a native method whose name has {@link #TEXT} before it as if it had not, also for {@code RegisterNatives}.
 * Only JVM TI offers that. It is asked for when first needed, so that no worker has to start with an agent.
 */
@SuppressWarnings("restricted")
final class NativePrefix {
    static final String TEXT = "knotwork$";

    /** These are from jni.h and jvmti.h. The functions are counted from 0. */
    private static final int GET_ENV = 6;

    private static final int SET_NATIVE_METHOD_PREFIX = 72;
    private static final int ADD_CAPABILITIES = 141;
    private static final int JVMTI_VERSION_1_1 = 0x30010100;
    private static final long CAN_SET_NATIVE_METHOD_PREFIX = 1L << 36;

    @GuardedBy("NativePrefix.class")
    private static boolean installed;

    private NativePrefix() {}

    static synchronized void install() {
        if (installed) {
            return;
        }
        Scope runtime = new Scope(Scope.Kind.RUNTIME, "").enter();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment found = arena.allocate(ADDRESS);
            SymbolLookup library = SymbolLookup.libraryLookup(System.mapLibraryName("jvm"), Arena.global());
            call(library.findOrThrow("JNI_GetCreatedJavaVMs"), found, 1, MemorySegment.NULL);
            MemorySegment vm = found.get(ADDRESS, 0);
            call(function(vm, GET_ENV), vm, found, JVMTI_VERSION_1_1);
            MemorySegment tool = found.get(ADDRESS, 0);
            call(
                    function(tool, ADD_CAPABILITIES),
                    tool,
                    arena.allocateFrom(JAVA_LONG, CAN_SET_NATIVE_METHOD_PREFIX, 0));
            call(function(tool, SET_NATIVE_METHOD_PREFIX), tool, arena.allocateFrom(TEXT));
            installed = true;
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new KnotworkException(
                    "This worker's JVM cannot watch native methods: " + e + ". Use a JDK that has JVM TI.", e);
        } finally {
            runtime.exit();
        }
    }

    /** Each of the JVM's interfaces begins with the address of its table of functions. */
    private static MemorySegment function(MemorySegment face, int index) {
        MemorySegment table = face.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
        return table.reinterpret((index + 1) * ADDRESS.byteSize()).getAtIndex(ADDRESS, index);
    }

    private static void call(MemorySegment function, Object... arguments) throws Throwable {
        MemoryLayout[] types = Stream.of(arguments)
                .map(each -> each instanceof Integer ? JAVA_INT : ADDRESS)
                .toArray(MemoryLayout[]::new);
        int status = (int) Linker.nativeLinker()
                .downcallHandle(function, FunctionDescriptor.of(JAVA_INT, types))
                .invokeWithArguments(arguments);
        if (status != 0) {
            throw new IllegalStateException("error " + status);
        }
    }
}
