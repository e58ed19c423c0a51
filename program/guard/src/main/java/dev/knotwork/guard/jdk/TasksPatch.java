package dev.knotwork.guard.jdk;

import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.classfile.ClassFile.ACC_TRANSIENT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.guard.runtime.TaskOwners;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/** Has the JDK's pools, timers and futures tell {@link TaskOwners} who makes each task, and when it runs. */
final class TasksPatch implements JdkPatch {
    private static final ClassDesc OWNERS = ClassDesc.of(TaskOwners.class.getName());
    private static final ClassDesc TASK = ClassDesc.of(ForkJoinTask.class.getName());
    private static final MethodTypeDesc OF_TASK = MethodTypeDesc.of(CD_void, CD_Object);
    private static final MethodTypeDesc SWAP = MethodTypeDesc.of(CD_Object, CD_Object);
    private static final String FIELD = "knotworkOwner";

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "java/util/concurrent/ForkJoinTask" -> owned(TASK, "doExec");
            // An executor of a library's, or of the program's, may run the tasks of several functions as one of the
            // JDK's.
            case "java/util/concurrent/FutureTask" -> owned(ClassDesc.ofInternalName(className), "run");
            case "java/util/concurrent/CompletableFuture$AsyncRun",
                    "java/util/concurrent/CompletableFuture$AsyncSupply" -> forItsOwner(TASK, "run");
            case "java/util/concurrent/ThreadPoolExecutor" ->
                queueing("execute").andThen(running("runWorker"));
            case "java/util/concurrent/ScheduledThreadPoolExecutor" -> queueing("delayedExecute");
            case "java/util/Timer" -> queueing("sched");
            case "java/util/TimerThread" -> running("mainLoop");
            // A future's callback is such a task too, and whoever completes the future runs it.
            default ->
                className.startsWith("java/util/concurrent/CompletableFuture$")
                        ? ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString("tryFire"), asOwner(TASK))
                        : null;
        };
    }

    /** Gives a class of tasks a field for the owner. */
    private static ClassTransform owned(ClassDesc task, String runner) {
        return MethodHooks.atReturn(
                        "<init>(",
                        code -> code.aload(0)
                                .invokestatic(OWNERS, "ofNewTask", MethodTypeDesc.of(CD_Object))
                                .putfield(task, FIELD, CD_Object))
                .andThen(forItsOwner(task, runner))
                .andThen(ClassTransform.endHandler(
                        out -> out.withField(FIELD, CD_Object, ACC_TRANSIENT | ACC_SYNTHETIC)));
    }

    private static ClassTransform queueing(String method) {
        return MethodHooks.atStart(method + "(", code -> code.aload(1).invokestatic(OWNERS, "queueing", OF_TASK));
    }

    private static ClassTransform running(String loop) {
        return MethodHooks.inMethod(loop + "(", (code, element) -> {
            if (element instanceof InvokeInstruction call && call.name().equalsString("run")) {
                code.dup().invokestatic(OWNERS, "running", OF_TASK);
            }
            code.with(element);
        });
    }

    /** These methods catch whatever the task throws. */
    private static ClassTransform forItsOwner(ClassDesc task, String method) {
        return MethodHooks.inMethod(method + "(", asOwner(task));
    }

    private static CodeTransform asOwner(ClassDesc task) {
        return new CodeTransform() {
            private int before;

            @Override
            public void atStart(CodeBuilder code) {
                before = code.allocateLocal(TypeKind.REFERENCE);
                code.aload(0)
                        .getfield(task, FIELD, CD_Object)
                        .invokestatic(OWNERS, "swap", SWAP)
                        .astore(before);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                if (element instanceof ReturnInstruction) {
                    code.aload(before).invokestatic(OWNERS, "swap", SWAP).pop();
                }
                code.with(element);
            }
        };
    }
}
