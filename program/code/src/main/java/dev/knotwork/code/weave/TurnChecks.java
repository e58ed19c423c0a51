package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.TurnCheck;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import org.jspecify.annotations.Nullable;

/** Puts a {@link TurnCheck} before each call of native code or JDBC, and wherever the authors' code can start a class of theirs. */
final class TurnChecks implements CodeTransform {
    private static final ClassDesc CHECK = Emit.desc(TurnCheck.class);

    private final Classes classes;
    private final ClassModel owner;
    private final boolean isAuthored;

    private TurnChecks(Classes classes, ClassModel owner) {
        this.classes = classes;
        this.owner = owner;
        isAuthored = classes.authored().contains(owner.thisClass().asInternalName())
                && owner.majorVersion() >= ClassFile.JAVA_5_VERSION;
    }

    static ClassTransform in(Classes classes, ClassModel owner) {
        TurnChecks checks = new TurnChecks(classes, owner);
        return ClassTransform.transformingMethodBodies(checks::changes, checks);
    }

    /** No initializer is ever stopped. */
    private boolean changes(MethodModel method) {
        return !method.methodName().equalsString(CLASS_INIT_NAME)
                && method.code().stream()
                        .flatMap(code -> code.elementStream())
                        .anyMatch(element -> leaves(element) || startedBy(element) != null);
    }

    private boolean leaves(CodeElement element) {
        if (!(element instanceof InvokeInstruction call)) {
            return false;
        }
        String called = call.owner().asInternalName();
        if (!classes.isBundled(called)) {
            return call.opcode() == Opcode.INVOKEINTERFACE && called.matches("javax?/sql/.*");
        }
        // A library's natives are mostly called by their own class. Reading every other would slow each start.
        boolean isNear = isAuthored
                || Classes.packageOf(called)
                        .equals(Classes.packageOf(owner.thisClass().asInternalName()));
        MethodModel method = isNear ? classes.resolve(Symbol.of(call.method())) : null;
        return method != null
                && method.flags().has(AccessFlag.NATIVE)
                && classes.isBundled(Symbol.of(method).owner());
    }

    /** The class that an instruction initializes, if that can run any of the authors' code. */
    private @Nullable String startedBy(CodeElement element) {
        String started = !isAuthored
                ? null
                : switch (element) {
                    case NewObjectInstruction made -> made.className().asInternalName();
                    case InvokeInstruction call
                    when call.opcode() == Opcode.INVOKESTATIC
                            && isAuthors(call.owner().asInternalName()) -> {
                        MethodModel method = classes.resolve(Symbol.of(call.method()));
                        yield method == null ? null : Symbol.of(method).owner();
                    }
                    case FieldInstruction use
                    when (use.opcode() == Opcode.GETSTATIC || use.opcode() == Opcode.PUTSTATIC)
                            && isAuthors(use.owner().asInternalName()) -> {
                        FieldModel field = classes.resolveField(Symbol.of(use.field()));
                        yield field == null ? null : Symbol.of(field).owner();
                    }
                    default -> null;
                };
        return started != null
                        && isAuthors(started)
                        && !started.equals(owner.thisClass().asInternalName())
                        && classes.ancestors(started).stream()
                                .anyMatch(type ->
                                        isAuthors(type) && classes.declared(type, CLASS_INIT_NAME, "()V") != null)
                ? started
                : null;
    }

    private boolean isAuthors(String type) {
        return classes.authored().contains(type);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        String started = startedBy(element);
        if (started != null) {
            code.loadConstant(owner.thisClass().asSymbol())
                    .loadConstant(started.replace('/', '.'))
                    .invokestatic(CHECK, "using", MethodTypeDesc.of(CD_void, CD_Class, CD_String));
        }
        if (leaves(element)) {
            code.invokestatic(CHECK, "leaving", MTD_void);
        }
        code.with(element);
    }
}
