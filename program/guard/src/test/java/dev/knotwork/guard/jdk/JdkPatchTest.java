package dev.knotwork.guard.jdk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JdkPatchTest {
    private static final List<JdkPatch> PATCHES = List.of(new ThreadPatch(), new LoaderPatch(), new TasksPatch());

    @ParameterizedTest
    @CsvSource({
        "java/lang/Thread, start",
        "java/lang/Thread, getContextClassLoader",
        "java/lang/VirtualThread, start",
        "java/lang/ClassLoader, getSystemClassLoader",
        "java/util/concurrent/locks/LockSupport, parkUntil",
        "java/util/zip/ZipFile, getInputStream",
        "java/util/concurrent/ForkJoinTask, doExec",
        "java/util/TimerThread, mainLoop"
    })
    void aJdkThatLacksAHookedMethodIsRefused(String type, String method) throws IOException {
        ClassFile files = ClassFile.of();
        byte[] lacking = files.transformClass(
                files.parse(Path.of(URI.create("jrt:/java.base/" + type + ".class"))),
                ClassTransform.dropping(it ->
                        it instanceof MethodModel each && each.methodName().equalsString(method)));
        assertThatThrownBy(() -> PATCHES.stream()
                        .map(patch -> patch.transformOf(type))
                        .filter(Objects::nonNull)
                        .forEach(transform -> files.transformClass(files.parse(lacking), transform)))
                .hasMessageContaining("This JDK has no method " + method);
    }

    @Test
    void aJdkThatLacksAHookedClassIsRefused() {
        assertThatThrownBy(() -> PatchWriter.requireClasses(new ThreadPatch(), Set.of("java/lang/Thread")))
                .hasMessageContaining("This JDK has no class java/lang/VirtualThread");
    }
}
