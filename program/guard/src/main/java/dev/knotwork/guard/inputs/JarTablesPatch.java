package dev.knotwork.guard.inputs;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import dev.knotwork.guard.jdk.JdkPatch;
import dev.knotwork.guard.jdk.MethodHooks;
import dev.knotwork.guard.runtime.JarConnections;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps calls from sharing the JDK's two tables of open jars: that of URLs, and that of file systems. */
public final class JarTablesPatch implements JdkPatch {
    private static final String CONNECTION = "sun/net/www/protocol/jar/JarURLConnection";
    private static final String PROVIDER = "jdk/nio/zipfs/ZipFileSystemProvider";
    private static final ClassDesc HOOKS = ClassDesc.of(JarConnections.class.getName());
    private static final ClassDesc PUBLIC_CONNECTION = ClassDesc.of("java.net.JarURLConnection");

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case CONNECTION ->
                MethodHooks.inMethod("connect(", (code, element) -> {
                            code.with(element);
                            if (element instanceof InvokeInstruction call
                                    && call.name().equalsString("getUseCaches")) {
                                code.aload(0)
                                        .invokestatic(
                                                HOOKS,
                                                "mayShare",
                                                MethodTypeDesc.of(CD_boolean, CD_boolean, PUBLIC_CONNECTION));
                            }
                        })
                        .andThen(MethodHooks.atReturn("getContent(", JarTablesPatch::handOut))
                        .andThen(MethodHooks.atReturn(
                                "getJarFile(", code -> handOut(code).checkcast(ClassDesc.of("java.util.jar.JarFile"))));
            case PROVIDER -> withOwnTable("newFileSystem(Ljava/net/URI;").andThen(withOwnTable("getFileSystem("));
            default -> null;
        };
    }

    @Override
    public Set<String> internalClasses() {
        return Set.of(CONNECTION, PROVIDER);
    }

    private static CodeBuilder handOut(CodeBuilder code) {
        return code.aload(0)
                .loadConstant(Source.JAR_FILES.ordinal())
                .invokestatic(HOOKS, "handOut", MethodTypeDesc.of(CD_Object, CD_Object, PUBLIC_CONNECTION, CD_int));
    }

    private static ClassTransform withOwnTable(String method) {
        return MethodHooks.inMethod(method, (code, element) -> {
            code.with(element);
            if (element instanceof FieldInstruction read
                    && read.opcode() == Opcode.GETFIELD
                    && read.name().equalsString("filesystems")) {
                PatchCode.replace(code, Source.JAR_FILE_SYSTEMS, read.typeSymbol());
            }
        });
    }
}
