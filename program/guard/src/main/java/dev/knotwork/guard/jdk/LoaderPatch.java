package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.CD_String;

import dev.knotwork.guard.runtime.AsCompiled;
import dev.knotwork.guard.runtime.ProgramLoaders;
import dev.knotwork.guard.runtime.ZipEntries;
import java.lang.classfile.ClassTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets {@link ProgramLoaders} replace the system loader and a thread's context loader, {@link AsCompiled} hide
 * the weaving, and {@link ZipEntries} check what is read from a jar.
 */
final class LoaderPatch implements JdkPatch {
    private static final String REFLECTION = "jdk/internal/reflect/Reflection";
    private static final ClassDesc HOOKS = ClassDesc.of(ProgramLoaders.class.getName());
    private static final ClassDesc AS_COMPILED = ClassDesc.of(AsCompiled.class.getName());
    private static final ClassDesc METHODS =
            ClassDesc.of(Method.class.getName()).arrayType();
    private static final ClassDesc LOADER = ClassDesc.of(ClassLoader.class.getName());
    private static final ClassDesc THREAD = ClassDesc.of(Thread.class.getName());
    private static final MethodTypeDesc OPENED = MethodTypeDesc.ofDescriptor(
            "(Ljava/io/InputStream;Ljava/util/zip/ZipFile;Ljava/util/zip/ZipEntry;)Ljava/io/InputStream;");

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "java/lang/ClassLoader" ->
                MethodHooks.atReturn(
                                "getSystemClassLoader(",
                                code -> code.invokestatic(HOOKS, "system", MethodTypeDesc.of(LOADER, LOADER)))
                        .andThen(MethodHooks.atReturn(
                                "nameAndId(Ljava/lang/ClassLoader;)",
                                code -> code.aload(0)
                                        .invokestatic(
                                                AS_COMPILED,
                                                "nameOf",
                                                MethodTypeDesc.of(CD_String, CD_String, LOADER))));
            case REFLECTION ->
                MethodHooks.atReturn(
                        "filterMethods(",
                        code -> code.invokestatic(AS_COMPILED, "methods", MethodTypeDesc.of(METHODS, METHODS)));
            case "java/lang/Thread" ->
                MethodHooks.atReturn(
                        "getContextClassLoader(",
                        code -> code.aload(0)
                                .invokestatic(HOOKS, "context", MethodTypeDesc.of(LOADER, LOADER, THREAD)));
            case "java/util/zip/ZipFile" ->
                MethodHooks.atReturn(
                        "getInputStream(",
                        code -> code.aload(0)
                                .aload(1)
                                .invokestatic(ClassDesc.of(ZipEntries.class.getName()), "opened", OPENED));
            default -> null;
        };
    }

    @Override
    public Set<String> internalClasses() {
        return Set.of(REFLECTION);
    }
}
