package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundleTest {
    @TempDir
    Path folder;

    private static List<String> files(Bundle bundle) {
        return bundle.libraries().stream()
                .flatMap(library -> library.entries().keySet().stream())
                .toList();
    }

    private Path app(String members, String classPath) {
        return Sample.of(members)
                .with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nClass-Path: " + classPath + "\n")
                .writeJar(folder.resolve("app.jar"), 0);
    }

    @Test
    void timestampsAndOrderDoNotCount() {
        String properties = "META-INF/maven/a/b/pom.properties";
        Sample sample = Sample.of("class Inner {}").with(properties, "#Monday\nversion=1\n");
        Sample rebuilt =
                new Sample(new LinkedHashMap<>(sample.files()).reversed()).with(properties, "#Tuesday\nversion=1\n");
        assertThat(Bundle.ofJar(rebuilt.writeJar(folder.resolve("b.jar"), 1L << 40))
                        .key())
                .isEqualTo(sample.bundle().key());
    }

    @Test
    void librariesAreShippedAndUploadedOnce() throws Throwable {
        byte[] noise = new byte[600_000];
        new Random(1).nextBytes(noise);
        Files.createDirectory(folder.resolve("the lib"));
        new Sample(Map.of("noise", noise))
                .with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nMulti-Release: true\nClass-Path: ../app.jar\n")
                .with("which", "old")
                .with("META-INF/versions/21/which", "current")
                .with("META-INF/versions/99/which", "future")
                .writeJar(folder.resolve("the lib/lib.jar"), 0);
        String members = "static Object test() throws Exception {"
                + " return new String(Model.class.getResourceAsStream(\"which\").readAllBytes()) + %d; }";
        MemoryChunks chunks = new MemoryChunks();
        Key first = Bundle.ofJar(app(members.formatted(1), "missing.jar the%20lib/lib.jar"))
                .publish(chunks);
        long once = chunks.bytes();
        Bundle edited = Bundle.ofJar(app(members.formatted(2), "the%20lib/lib.jar"));
        assertThat(edited.publish(chunks)).isEqualTo(edited.key());
        assertThat(chunks.bytes() - once).isLessThan(2000);
        assertThat(Sample.test(Program.load(first, chunks, new Recorder()).loader()))
                .isEqualTo("current1");
        assertThat(Sample.test(
                        Program.load(edited.key(), chunks, new Recorder()).loader()))
                .isEqualTo("current2");
    }

    @Test
    void knotworkIsLeftOutOfAFatJar() throws Exception {
        Sample fat = Sample.of("")
                .with("dev/knotwork/Knot.class", "x")
                .with("dev/knotwork/client/Session.class", "x")
                .with("dev/knotwork/shaded/io/netty/Channel.class", "x")
                .with("dev/knotwork/stress/Model.class", "x");
        assertThat(files(fat.bundle()))
                .containsExactly(JarFile.MANIFEST_NAME, "Model.class", "dev/knotwork/stress/Model.class");
        assertThat(fat.load(new Recorder()).loader().loadClass(Knot.class.getName()))
                .isSameAs(Knot.class);
    }

    @Test
    void aLoadersFoldersAndJarsAreFoundInOrder() throws Exception {
        Files.writeString(Files.createDirectory(folder.resolve("classes")).resolve("first.txt"), "a");
        for (String unsent : List.of(".git/config", "keys/key.pem", "keys/ca.pem", "d/cluster.json", "d/logs/a")) {
            Path file = folder.resolve("classes").resolve(unsent);
            Files.createDirectories(file.getParent());
            Files.writeString(file, "private");
        }
        Files.createSymbolicLink(folder.resolve("classes/loop"), folder.resolve("classes"));
        Path lister = new Sample(Map.of())
                .with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nClass-Path: classes/ app.jar\n")
                .writeJar(folder.resolve("lister.jar"), 0);
        app("", "");
        try (var loader = new URLClassLoader(new URL[] {lister.toUri().toURL()}, null)) {
            Bundle bundle = Bundle.ofClassPath(loader);
            assertThat(files(bundle)).containsExactly("first.txt", JarFile.MANIFEST_NAME, "Model.class");
            assertThat(Bundle.ofClassPath(Program.load(bundle, new MemoryChunks(), new Recorder())
                            .loader()))
                    .isSameAs(bundle);
        }
    }

    @Test
    void aProgramLaunchedFromSourceIsBundled() throws Exception {
        Files.writeString(folder.resolve("Other.java"), "record Other(Third third) {} enum Third {}");
        Path main = Files.writeString(folder.resolve("Main.java"), """
                import dev.knotwork.code.*;
                static Object unused() { return new Other(null); }
                void main() throws Exception {
                    ClassLoader copy = Program.load(Bundle.ofClassPath(getClass().getClassLoader()), null, null).loader();
                    System.out.print(copy.loadClass("Third").getClassLoader() == copy);
                }""");
        Process java = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/java.lang=ALL-UNNAMED",
                        "--class-path=" + System.getProperty("java.class.path"),
                        main.toString())
                .redirectErrorStream(true)
                .start();
        assertThat(new String(java.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .endsWith("true");
    }

    @Test
    void badInputIsExplained() throws Exception {
        assertThatThrownBy(() -> Bundle.ofJar(folder.resolve("absent.jar")))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("no jar at");
        Path text = Files.writeString(folder.resolve("text.jar"), "hello");
        assertThatThrownBy(() -> Bundle.ofJar(text))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("is not a jar");
        assertThatThrownBy(() -> Bundle.ofClassPath(new ClassLoader(null) {}))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("Run the program from jars or folders");
    }
}
