package dev.knotwork.guard.jdk;

import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Adds code to the methods whose name and descriptor begin in a given way, as in {@code set(Ljava/lang/Object;)V}. */
public final class MethodHooks {
    private MethodHooks() {}

    static ClassTransform atStart(String signature, Consumer<CodeBuilder> hook) {
        return inMethod(signature, new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                hook.accept(code);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        });
    }

    public static ClassTransform atReturn(String signature, Consumer<CodeBuilder> hook) {
        return inMethod(signature, (code, element) -> {
            if (element instanceof ReturnInstruction) {
                hook.accept(code);
            }
            code.with(element);
        });
    }

    /** Fails if this JDK has no such method, since a missing hook would let writes through. */
    public static ClassTransform inMethod(String signature, CodeTransform transform) {
        boolean[] found = {false};
        Predicate<MethodModel> matches = method -> {
            boolean match =
                    (method.methodName().stringValue() + method.methodType().stringValue()).startsWith(signature);
            found[0] |= match;
            return match;
        };
        return ClassTransform.transformingMethodBodies(matches, transform).andThen(ClassTransform.endHandler(_ -> {
            if (!found[0]) {
                throw missing("method " + signature);
            }
        }));
    }

    static IllegalStateException missing(String what) {
        return new IllegalStateException(
                "This JDK has no " + what + ", so it cannot be guarded. Use a build of OpenJDK 25.");
    }
}
