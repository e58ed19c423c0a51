package dev.knotwork.code.inputs;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.Set;

/**
 * Judges the authors' code where it asks for a thread's id. The JDK and libraries use that all the time to tell threads
 * apart, so it has no {@code Source}.
 */
public final class ThreadIds {
    private static final ClassDesc SELF = ClassDesc.of(ThreadIds.class.getName());
    private static final ClassDesc THREAD = ClassDesc.of(Thread.class.getName());
    private static final Set<String> NAMES = Set.of("threadId", "getId");

    private ThreadIds() {}

    /** Returns the same array if the class needs no change. */
    static byte[] adapt(ClassFile files, ClassModel model, byte[] bytes) {
        for (PoolEntry constant : model.constantPool()) {
            if (constant instanceof MethodRefEntry method
                    && isId(method.owner().asSymbol(), method.name().stringValue())) {
                return files.transformClass(model, ClassTransform.transformingMethodBodies((code, element) -> {
                    if (asks(element)) {
                        code.invokestatic(SELF, "asking", ConstantDescs.MTD_void);
                    }
                    code.with(element);
                }));
            }
        }
        return bytes;
    }

    private static boolean asks(CodeElement element) {
        return switch (element) {
            case InvokeInstruction call ->
                isId(call.owner().asSymbol(), call.name().stringValue());
            case InvokeDynamicInstruction site ->
                site.bootstrapArgs().stream()
                        .anyMatch(argument -> argument instanceof DirectMethodHandleDesc handle
                                && isId(handle.owner(), handle.methodName()));
            default -> false;
        };
    }

    private static boolean isId(ClassDesc owner, String method) {
        return NAMES.contains(method) && owner.equals(THREAD);
    }

    /** It is for adapted code alone. */
    public static void asking() {
        Asker asker = Asker.find();
        if (asker != null) {
            asker.machine().outside.use(asker, Use.MACHINE, "reads the id of a thread");
        }
    }
}
