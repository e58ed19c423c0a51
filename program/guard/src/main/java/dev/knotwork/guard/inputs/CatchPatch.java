package dev.knotwork.guard.inputs;

import dev.knotwork.guard.jdk.JdkPatch;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reports {@link Source#CAUGHT} where the JDK catches the JVM's want of memory or stack, and hands it on as a value. */
public final class CatchPatch implements JdkPatch {
    /**
     * The packages that run a caller's code and keep what it throws. Locks are left out: they catch only to clean up,
     * and must get that far even with no stack left for a report.
     */
    private static final Pattern PATCHED = Pattern.compile(
            "java/util/(concurrent/)?[^/]+|java/lang/(reflect/.*|invoke/MethodHandleImpl)|jdk/internal/reflect/.*");

    private static final Pattern WIDE_ENOUGH =
            Pattern.compile("java/lang/(Throwable|(VirtualMachine|OutOfMemory|StackOverflow)?Error)");

    private static final ClassDesc EXHAUSTION = ClassDesc.of(VirtualMachineError.class.getName());

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        if (!PATCHED.matcher(className).matches()) {
            return null;
        }
        return (out, element) -> {
            if (element instanceof MethodModel method
                    && !method.code()
                            .map(CatchPatch::handlersIn)
                            .orElse(Set.of())
                            .isEmpty()) {
                Set<Label> handlers = handlersIn(method.code().orElseThrow());
                out.transformMethod(method, MethodTransform.transformingCode(reporting(handlers)));
            } else {
                out.with(element);
            }
        };
    }

    private static Set<Label> handlersIn(CodeModel code) {
        return code.exceptionHandlers().stream()
                .filter(handler -> handler.catchType()
                        .filter(type ->
                                WIDE_ENOUGH.matcher(type.asInternalName()).matches())
                        .isPresent())
                .map(ExceptionCatch::handler)
                .collect(Collectors.toSet());
    }

    private static CodeTransform reporting(Set<Label> handlers) {
        return new CodeTransform() {
            private boolean atHandler;

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                if (element instanceof LabelTarget target) {
                    atHandler |= handlers.contains(target.label());
                } else if (element instanceof Instruction && atHandler) {
                    atHandler = false;
                    Label other = code.newLabel();
                    code.dup().instanceOf(EXHAUSTION).ifeq(other).dup();
                    Emit.report(code, Source.CAUGHT, () -> code.swap().aconst_null())
                            .pop()
                            .labelBinding(other);
                }
                code.with(element);
            }
        };
    }
}
