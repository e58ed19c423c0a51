package dev.knotwork.guard.inputs;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;

import dev.knotwork.guard.jdk.Hooks;
import dev.knotwork.guard.jdk.JdkPatch;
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

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case CONNECTION ->
                Hooks.inMethod("connect(", (code, element) -> {
                            code.with(element);
                            if (element instanceof InvokeInstruction call
                                    && call.name().equalsString("getUseCaches")) {
                                pass(code, "mayShare", CD_boolean);
                            }
                        })
                        .andThen(Hooks.atReturn("getContent(", code -> pass(code, "handOut", CD_Object)))
                        .andThen(Hooks.atReturn(
                                "getJarFile(",
                                code -> pass(code, "handOut", CD_Object)
                                        .checkcast(ClassDesc.of("java.util.jar.JarFile"))));
            case PROVIDER -> withOwnTable("newFileSystem(Ljava/net/URI;").andThen(withOwnTable("getFileSystem("));
            default -> null;
        };
    }

    @Override
    public Set<String> internalClasses() {
        return Set.of(CONNECTION, PROVIDER);
    }

    private static CodeBuilder pass(CodeBuilder code, String hook, ClassDesc type) {
        return code.aload(0)
                .invokestatic(
                        ClassDesc.of(JarConnections.class.getName()),
                        hook,
                        MethodTypeDesc.of(type, type, ClassDesc.of("java.net.JarURLConnection")));
    }

    private static ClassTransform withOwnTable(String method) {
        return Hooks.inMethod(method, (code, element) -> {
            code.with(element);
            if (element instanceof FieldInstruction read
                    && read.opcode() == Opcode.GETFIELD
                    && read.name().equalsString("filesystems")) {
                Emit.replace(code, Source.JAR_FILE_SYSTEMS, read.typeSymbol());
            }
        });
    }
}
