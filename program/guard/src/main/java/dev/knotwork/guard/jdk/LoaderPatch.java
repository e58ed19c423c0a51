package dev.knotwork.guard.jdk;

import dev.knotwork.guard.runtime.ProgramLoaders;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets {@link ProgramLoaders} replace the system loader and a thread's context loader. */
final class LoaderPatch implements JdkPatch {
    private static final ClassDesc HOOKS = ClassDesc.of(ProgramLoaders.class.getName());
    private static final ClassDesc LOADER = ClassDesc.of(ClassLoader.class.getName());
    private static final ClassDesc THREAD = ClassDesc.of(Thread.class.getName());

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "java/lang/ClassLoader" ->
                beforeReturns(
                        "getSystemClassLoader",
                        code -> code.invokestatic(HOOKS, "system", MethodTypeDesc.of(LOADER, LOADER)));
            case "java/lang/Thread" ->
                beforeReturns(
                        "getContextClassLoader",
                        code -> code.aload(0)
                                .invokestatic(HOOKS, "context", MethodTypeDesc.of(LOADER, LOADER, THREAD)));
            default -> null;
        };
    }

    private static ClassTransform beforeReturns(String method, Consumer<CodeBuilder> hook) {
        return ClassTransform.transformingMethodBodies(
                model -> model.methodName().equalsString(method), (code, element) -> {
                    if (element instanceof ReturnInstruction) {
                        hook.accept(code);
                    }
                    code.with(element);
                });
    }
}
