package dev.knotwork.guard.inputs;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_long;

import dev.knotwork.guard.jdk.JdkPatch;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reports {@link Source#TIMED_WAIT} where a wait with a time limit returns, with its result or the thread that it has
 * joined. The waits that throw when their time runs out are seen where that is caught.
 */
public final class WaitPatch implements JdkPatch {
    private static final String TIMEOUT = "java/util/concurrent/CompletableFuture$Timeout";
    private static final ClassDesc FUTURE = ClassDesc.of("java.util.concurrent.CompletableFuture");

    private static final Pattern PATCHED =
            Pattern.compile("java/util/concurrent/.*|java/lang/(Thread|Process|ProcessImpl)");

    private static final String LIMIT = "\\(.*(JLjava/util/concurrent/TimeUnit;|Ljava/time/Duration;)\\)";
    private static final Pattern WAITS = Pattern.compile(
            "\\w+" + LIMIT + "Z|(poll\\w*|try\\w+Lock|invokeAll)" + LIMIT + ".*|await(Nanos|Until)\\(.*|join\\(J\\)V");

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        if (className.equals(TIMEOUT)) {
            return ClassTransform.transformingMethodBodies(
                    method -> method.methodName().equalsString("run"), PatchCode.onEntry(WaitPatch::expiring));
        }
        if (className.equals("java/lang/Object")) {
            return ClassTransform.transformingMethodBodies(
                    method -> method.methodName().equalsString("wait")
                            && method.methodType().equalsString("(J)V"),
                    CodeTransform.ofStateful(Timing::new));
        }
        if (!PATCHED.matcher(className).matches()) {
            return null;
        }
        return (out, element) -> {
            if (element instanceof MethodModel method
                    && method.flags().has(AccessFlag.PUBLIC)
                    && method.code().isPresent()
                    && WAITS.matcher(method.methodName().stringValue() + method.methodType())
                            .matches()) {
                out.transformMethod(method, MethodTransform.transformingCode(reporting(method)));
            } else {
                out.with(element);
            }
        };
    }

    /** {@code Object.wait} does not say whether its limit ran out, so it is timed. */
    private static final class Timing implements CodeTransform {
        private int start;

        @Override
        public void atStart(CodeBuilder code) {
            start = code.allocateLocal(TypeKind.LONG);
            now(code).lstore(start);
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            if (element instanceof ReturnInstruction) {
                Label inTime = code.newLabel();
                code.lload(1).lconst_0().lcmp().ifeq(inTime);
                now(code).lload(start).lsub().loadConstant(1_000_000L).ldiv();
                code.lload(1).lcmp().iflt(inTime);
                PatchCode.report(code, Source.TIMED_WAIT);
                code.labelBinding(inTime);
            }
            code.with(element);
        }

        private static CodeBuilder now(CodeBuilder code) {
            return code.invokestatic(ClassDesc.of("java.lang.System"), "nanoTime", MethodTypeDesc.of(CD_long));
        }
    }

    private static void expiring(CodeBuilder code) {
        PatchCode.report(
                        code,
                        Source.FUTURE_EXPIRES,
                        () -> code.aload(0)
                                .getfield(ClassDesc.ofInternalName(TIMEOUT), "f", FUTURE)
                                .aconst_null())
                .pop();
    }

    private static CodeTransform reporting(MethodModel method) {
        boolean polls = method.methodName().stringValue().startsWith("poll");
        return (code, element) -> {
            if (element instanceof ReturnInstruction end) {
                Label done = code.newLabel();
                if (polls) {
                    code.dup().ifnonnull(done); // An element could be taken for another kind of result.
                }
                pushResult(code, end.typeKind());
                PatchCode.report(code, Source.TIMED_WAIT, () -> code.swap().aconst_null())
                        .pop()
                        .labelBinding(done);
            }
            code.with(element);
        };
    }

    private static void pushResult(CodeBuilder code, TypeKind kind) {
        switch (kind) {
            case VOID -> code.aload(0);
            case REFERENCE -> code.dup();
            case LONG -> code.dup2().invokestatic(CD_Long, "valueOf", MethodTypeDesc.of(CD_Long, CD_long));
            default -> code.dup().invokestatic(CD_Boolean, "valueOf", MethodTypeDesc.of(CD_Boolean, CD_boolean));
        }
    }
}
