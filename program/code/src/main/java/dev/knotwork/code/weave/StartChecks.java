package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.code.branch.ClassInitializers;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.StartCheck;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts a {@link StartCheck} before each instruction that can run the initializer of another class of the program. */
final class StartChecks {
    private static final int CHECK_BYTES = 6;

    /** A method must not grow past these: the JIT leaves it alone at the first, and the JVM's limit is near the second. */
    private static final List<Integer> LIMITS = List.of(8000, 60_000);

    private final Classes classes;
    private final ClassInitializers initializers;
    private final String owner;

    private StartChecks(Classes classes, ClassInitializers initializers, String owner) {
        this.classes = classes;
        this.initializers = initializers;
        this.owner = owner;
    }

    /** Must be applied to a parsed class, whose methods know their length. No initializer is ever stopped. */
    static ClassTransform in(Classes classes, ClassInitializers initializers, ClassModel model) {
        StartChecks checks =
                new StartChecks(classes, initializers, model.thisClass().asInternalName());
        return (out, element) -> {
            CodeTransform transform = element instanceof MethodModel method
                            && !method.methodName().equalsString(CLASS_INIT_NAME)
                            && method.code().orElse(null) instanceof CodeAttribute code
                    ? checks.of(code)
                    : null;
            if (transform != null) {
                out.transformMethod((MethodModel) element, MethodTransform.transformingCode(transform));
            } else {
                out.with(element);
            }
        };
    }

    /** A method with no room for its checks is not run on trial at all. */
    private @Nullable CodeTransform of(CodeAttribute method) {
        long checks = method.elementStream()
                .map(this::startedBy)
                .filter(Objects::nonNull)
                .count();
        if (checks == 0) {
            return null;
        }
        int length = method.codeLength();
        if (length >= LIMITS.getLast()
                || LIMITS.stream().anyMatch(limit -> length < limit && length + CHECK_BYTES * checks >= limit)) {
            return TurnChecks.atStart();
        }
        return (code, element) -> {
            String started = startedBy(element);
            if (started != null) {
                StartCheck.emit(code, started.replace('/', '.'));
            }
            code.with(element);
        };
    }

    private @Nullable String startedBy(CodeElement element) {
        String started = switch (element) {
            case NewObjectInstruction made -> made.className().asInternalName();
            case InvokeInstruction call
            when call.opcode() == Opcode.INVOKESTATIC && mayStart(call.owner().asInternalName()) -> {
                MethodModel method = classes.resolve(Symbol.of(call.method()));
                yield method == null ? null : Symbol.of(method).owner();
            }
            case FieldInstruction use
            when (use.opcode() == Opcode.GETSTATIC || use.opcode() == Opcode.PUTSTATIC)
                    && classes.isBundled(use.owner().asInternalName()) -> {
                FieldModel field = classes.resolveField(Symbol.of(use.field()));
                yield field == null ? null : Symbol.of(field).owner();
            }
            default -> null;
        };
        return started != null && mayStart(started) ? started : null;
    }

    private boolean mayStart(String type) {
        return !type.equals(owner)
                && classes.isBundled(type)
                && !initializers.runBy(type).isEmpty();
    }
}
