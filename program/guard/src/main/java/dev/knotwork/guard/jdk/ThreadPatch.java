package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.guard.runtime.ProgramThreads;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells {@link ProgramThreads} when a thread starts, runs its task or waits. */
final class ThreadPatch implements JdkPatch {
    private static final String VIRTUAL_THREAD = "java/lang/VirtualThread";
    private static final ClassDesc HOOKS = ClassDesc.of(ProgramThreads.Hooks.class.getName());
    private static final MethodTypeDesc OF_THREAD = MethodTypeDesc.of(CD_void, ClassDesc.of(Thread.class.getName()));

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        Consumer<CodeBuilder> waiting = code -> code.invokestatic(HOOKS, "waiting", MTD_void);
        Consumer<CodeBuilder> starting = code -> code.aload(0).invokestatic(HOOKS, "starting", OF_THREAD);
        return switch (className) {
            case "java/lang/Thread" ->
                MethodHooks.atStart("start(", starting)
                        .andThen(MethodHooks.atStart(
                                "run(", code -> code.aload(0).invokestatic(HOOKS, "running", OF_THREAD)));
            case VIRTUAL_THREAD -> MethodHooks.atStart("start(", starting);
            case "java/lang/InterruptedException" -> MethodHooks.atStart("<init>(", waiting);
            case "java/util/concurrent/locks/LockSupport" ->
                MethodHooks.atStart("park(", waiting)
                        .andThen(MethodHooks.atStart("parkNanos(", waiting))
                        .andThen(MethodHooks.atStart("parkUntil(", waiting));
            default -> null;
        };
    }

    @Override
    public Set<String> internalClasses() {
        return Set.of(VIRTUAL_THREAD);
    }
}
