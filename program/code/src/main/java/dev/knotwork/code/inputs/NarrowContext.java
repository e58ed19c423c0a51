package dev.knotwork.code.inputs;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.stream.StreamSupport;

/**
 * Refuses the uses of the context loader, for a caller whose own lacks the program. A worker's threads always have the
 * program's loader, so they would find what the caller cannot.
 */
public final class NarrowContext {
    private static final ClassDesc SELF = ClassDesc.of(NarrowContext.class.getName());
    private static final String ADVICE =
            "The calling thread's context class loader lacks the program, and a worker's has it."
                    + " Before the call, give that thread the program's own loader with Thread.setContextClassLoader.";

    private NarrowContext() {}

    /** Returns the same array if the class never asks for a context loader. */
    public static byte[] adapt(ClassFile files, byte[] bytes) {
        ClassModel model = files.parse(bytes);
        if (StreamSupport.stream(model.constantPool().spliterator(), false).noneMatch(NarrowContext::isGetter)) {
            return bytes;
        }
        return files.transformClass(model, ClassTransform.transformingMethodBodies((code, element) -> {
            if (element instanceof InvokeInstruction call && isGetter(call.method())) {
                code.invokestatic(SELF, "asking", MTD_void);
            }
            code.with(element);
        }));
    }

    private static boolean isGetter(PoolEntry constant) {
        return constant instanceof MethodRefEntry method
                && method.owner().asInternalName().equals("java/lang/Thread")
                && method.name().equalsString("getContextClassLoader");
    }

    /** This is for adapted code alone. */
    public static void asking() {
        Asker asker = Asker.find();
        if (asker != null && !asker.inLogger()) {
            throw asker.machine().refuse(asker, "asks for the context class loader", ADVICE);
        }
    }

    /** A program's loader has found a resource. The JDK looks for services there as the context loader, without saying so. */
    public static void found(ClassLoader program, String name) {
        Machine machine = Machine.of(program);
        if (machine != null
                && name.startsWith("META-INF/services/")
                && !StackWalker.getInstance().walk(frames -> frames.anyMatch(Asker::isLogger))) {
            throw machine.refuse(Machine.culprit() + " looks for " + name + ". " + ADVICE);
        }
    }
}
