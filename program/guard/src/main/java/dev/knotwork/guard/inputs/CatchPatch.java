package dev.knotwork.guard.inputs;

import static java.lang.constant.ConstantDescs.CD_Throwable;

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

/** Reports {@link Source#CAUGHT} where the JDK catches a want of memory or stack, or an I/O error, and carries on. */
public final class CatchPatch implements JdkPatch {
    /**
     * The packages that run a caller's code and keep what it throws. Locks are left out: they catch only to clean up,
     * and must get that far even with no stack left for a report.
     */
    private static final Pattern PATCHED = Pattern.compile(
            "java/util/(concurrent/)?[^/]+|java/lang/(reflect/.*|invoke/MethodHandleImpl)|jdk/internal/reflect/.*");

    private static final Pattern WIDE_ENOUGH =
            Pattern.compile("java/lang/(Throwable|(VirtualMachine|OutOfMemory|StackOverflow)?Error)");

    /** These keep an I/O error to themselves, in a flag or in a future that nobody need ask. */
    private static final Pattern HIDES_IO = Pattern.compile("java/io/Print(Stream|Writer)"
            + "|java/util/(Scanner|Formatter|concurrent/(FutureTask|CompletableFuture|ForkJoinTask).*)");

    private static final String IO = "java/io/IOException";
    private static final ClassDesc EXHAUSTION = ClassDesc.of(VirtualMachineError.class.getName());

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        boolean all = HIDES_IO.matcher(className).matches();
        if (!all && !PATCHED.matcher(className).matches()) {
            return null;
        }
        return (out, element) -> {
            if (element instanceof MethodModel method
                    && !method.code()
                            .map(code -> handlersIn(code, all))
                            .orElse(Set.of())
                            .isEmpty()) {
                Set<Label> handlers = handlersIn(method.code().orElseThrow(), all);
                out.transformMethod(method, MethodTransform.transformingCode(reporting(handlers, all)));
            } else {
                out.with(element);
            }
        };
    }

    private static Set<Label> handlersIn(CodeModel code, boolean all) {
        return code.exceptionHandlers().stream()
                .filter(handler -> handler.catchType()
                        .filter(type ->
                                WIDE_ENOUGH.matcher(type.asInternalName()).matches()
                                        || (all && type.name().equalsString(IO)))
                        .isPresent())
                .map(ExceptionCatch::handler)
                .collect(Collectors.toSet());
    }

    private static CodeTransform reporting(Set<Label> handlers, boolean all) {
        return new CodeTransform() {
            private boolean atHandler;

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                if (element instanceof LabelTarget target) {
                    atHandler |= handlers.contains(target.label());
                } else if (element instanceof Instruction && atHandler) {
                    atHandler = false;
                    Label other = code.newLabel();
                    code.dup()
                            .instanceOf(all ? CD_Throwable : EXHAUSTION)
                            .ifeq(other)
                            .dup();
                    PatchCode.report(code, Source.CAUGHT, () -> code.swap().aconst_null())
                            .pop()
                            .labelBinding(other);
                }
                code.with(element);
            }
        };
    }
}
