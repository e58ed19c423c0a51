package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.code.hooks.StopCheck;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.util.HashSet;
import java.util.Set;

/**
 * Puts a {@link StopCheck} wherever a method could go on for ever: before each jump backwards, before each call of
 * itself, and at the start of a lambda, which an endless stream may be calling.
 */
final class StopChecks implements CodeTransform {
    private static final ClassDesc CHECK = Emit.desc(StopCheck.class);

    /** The JIT leaves a method of 8,000 bytes alone, so checks must not make one. Such long methods go without. */
    private static final int MOST_CODE_BYTES = 7000;

    private final MethodModel method;
    private final Set<Label> passed = new HashSet<>();

    private StopChecks(MethodModel method) {
        this.method = method;
    }

    /** Must be applied to a parsed class, whose methods know their length. */
    static ClassTransform everywhere() {
        return (out, element) -> {
            if (element instanceof MethodModel method
                    && method.code().orElse(null) instanceof CodeAttribute code
                    && code.codeLength() <= MOST_CODE_BYTES
                    && new StopChecks(method).changes(code)) {
                out.transformMethod(method, MethodTransform.transformingCode(new StopChecks(method)));
            } else {
                out.with(element);
            }
        };
    }

    private boolean changes(CodeModel code) {
        return isLambda() || code.elementStream().anyMatch(this::repeats);
    }

    private boolean isLambda() {
        return method.methodName().stringValue().startsWith("lambda$");
    }

    private boolean repeats(CodeElement element) {
        if (element instanceof LabelTarget target) {
            passed.add(target.label());
        }
        return (element instanceof BranchInstruction branch && passed.contains(branch.target()))
                || (element instanceof InvokeInstruction call
                        && call.name().equalsString(method.methodName().stringValue())
                        && call.type().equalsString(method.methodType().stringValue())
                        && call.owner().equals(method.parent().orElseThrow().thisClass()));
    }

    @Override
    public void atStart(CodeBuilder code) {
        if (isLambda()) {
            code.invokestatic(CHECK, "check", MTD_void);
        }
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        if (repeats(element)) {
            code.invokestatic(CHECK, "check", MTD_void);
        }
        code.with(element);
    }
}
