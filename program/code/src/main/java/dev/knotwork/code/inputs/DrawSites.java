package dev.knotwork.code.inputs;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Makes a program's classes, and its libraries', report each {@link Draw} on a worker. A logger's end in no result. */
public final class DrawSites {
    private static final ClassDesc SELF = ClassDesc.of(DrawSites.class.getName());

    private DrawSites() {}

    /** Returns the same array if the class has none. */
    static byte[] adapt(Machine machine, ClassFile files, byte[] bytes) {
        ClassModel model = files.parse(bytes);
        String name = model.thisClass().asInternalName().replace('/', '.');
        boolean isOwn = machine.isOwn(name);
        if (Asker.isLogger(name)
                || StreamSupport.stream(model.constantPool().spliterator(), false)
                        .allMatch(constant -> drawBy(constant, isOwn) == Draw.NONE)) {
            return bytes;
        }
        return files.transformClass(model, ClassTransform.transformingMethodBodies((code, element) -> {
            String hook = hookBefore(element, isOwn);
            if (hook != null) {
                if (model.majorVersion() < ClassFile.JAVA_5_VERSION) {
                    code.aconst_null();
                } else {
                    code.ldc(model.thisClass());
                }
                code.invokestatic(SELF, hook, MethodTypeDesc.of(CD_void, CD_Class));
            }
            code.with(element);
        }));
    }

    private static @Nullable String hookBefore(CodeElement element, boolean isOwn) {
        if (element instanceof FieldInstruction write && write.opcode() == Opcode.PUTFIELD) {
            return isOwn && drawBy(write.field(), true) == Draw.RANDOM ? "storing" : null;
        }
        return switch (drawAt(element, isOwn)) {
            case NONE -> null;
            case CLOCK -> "timing";
            case RANDOM -> "drawing";
        };
    }

    private static Draw drawAt(CodeElement element, boolean isOwn) {
        return switch (element) {
            case InvokeInstruction call -> drawBy(call.method(), isOwn);
            case FieldInstruction read when read.opcode() == Opcode.GETSTATIC -> drawBy(read.field(), isOwn);
            case InvokeDynamicInstruction site ->
                site.invokedynamic().bootstrap().arguments().stream()
                        .map(argument -> drawBy(argument, isOwn))
                        .reduce(Draw.NONE, Draw::or);
            default -> Draw.NONE;
        };
    }

    private static Draw drawBy(PoolEntry constant, boolean isOwn) {
        return switch (constant) {
            case MethodHandleEntry handle -> drawBy(handle.reference(), isOwn);
            case FieldRefEntry field -> Draw.ofStaticField(field.type().stringValue());
            case MemberRefEntry method -> Draw.ofCall(Symbol.of(method), isOwn);
            default -> Draw.NONE;
        };
    }

    /** These three are for adapted code alone. A class from before Java 5 cannot name itself. */
    public static void timing(@Nullable Class<?> user) {
        note(user, Draw.CLOCK);
    }

    public static void drawing(@Nullable Class<?> user) {
        note(user, Draw.RANDOM);
    }

    public static void storing(@Nullable Class<?> user) {
        Machine machine = machineOf(user);
        if (machine != null && user != null) {
            machine.drawn.storingGenerator(user);
        }
    }

    private static void note(@Nullable Class<?> user, Draw draw) {
        Machine machine = machineOf(user);
        if (machine != null) {
            machine.drawn.note(draw);
        }
    }

    private static @Nullable Machine machineOf(@Nullable Class<?> user) {
        return Machine.of(user == null ? Thread.currentThread().getContextClassLoader() : user.getClassLoader());
    }
}
