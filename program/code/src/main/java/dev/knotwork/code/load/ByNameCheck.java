package dev.knotwork.code.load;

import static java.lang.constant.ConstantDescs.CD_Class;

import dev.knotwork.code.reach.Checkable;
import dev.knotwork.guard.runtime.Scope;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stops a library from loading, by name, one of the program's own classes that the running function's identity does not
 * cover. Its result would otherwise be served again after that class had been edited.
 */
public final class ByNameCheck {
    private static final Set<String> LOOKUPS = Set.of("forName", "loadClass", "findClass", "findSystemClass");

    static final ClassFile KEEPING_FRAMES = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

    private ByNameCheck() {}

    /** Passes the result of each lookup in a library's class to {@link #found}. That changes no stack map frame. */
    static byte[] weave(String className, byte[] bytes) {
        ClassModel model = KEEPING_FRAMES.parse(bytes);
        boolean looksUp = false;
        for (PoolEntry entry : model.constantPool()) {
            looksUp |= entry instanceof MemberRefEntry member && isLookup(member);
        }
        if (!looksUp || Checkable.isLogging(className)) {
            return bytes;
        }
        return KEEPING_FRAMES.transformClass(model, ClassTransform.transformingMethods((method, part) -> {
            if (!(part instanceof CodeModel body)) {
                method.with(part);
                return;
            }
            method.withCode(code -> {
                body.forEach(element -> {
                    code.with(element);
                    if (element instanceof InvokeInstruction call && isLookup(call.method())) {
                        code.invokestatic(
                                ClassDesc.of(ByNameCheck.class.getName()),
                                "found",
                                MethodTypeDesc.of(CD_Class, CD_Class));
                    }
                });
                keepFrames(body, code);
            });
        }));
    }

    static void keepFrames(CodeModel body, CodeBuilder code) {
        body.findAttribute(Attributes.stackMapTable())
                .ifPresent(frames -> code.with(StackMapTableAttribute.of(frames.entries())));
    }

    private static boolean isLookup(MemberRefEntry method) {
        return LOOKUPS.contains(method.name().stringValue())
                && method.type().stringValue().endsWith(")Ljava/lang/Class;");
    }

    /** Woven code calls this. */
    public static @Nullable Class<?> found(@Nullable Class<?> type) {
        Class<?> element = type;
        while (element != null && element.isArray()) {
            element = element.getComponentType();
        }
        if (element == null || !(element.getClassLoader() instanceof ProgramLoader loader)) {
            return type;
        }
        if (!loader.mayLoadByName.test(element.getName().replace('.', '/'))) {
            throw Scope.refuse("A library loads " + element.getName() + " by a name that the program does not contain,"
                    + " so an edit to that class would not make this function run again. Write "
                    + element.getSimpleName() + ".class in the function, or list the class's full name in any resource"
                    + " of your jar, unless it has a main method.");
        }
        loader.codeCheck.libraryReflection.noteLoading(element);
        return type;
    }
}
