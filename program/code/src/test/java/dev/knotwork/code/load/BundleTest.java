package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.BundleLoader;
import dev.knotwork.code.explain.Explanation;
import dev.knotwork.code.library.Stored;
import dev.knotwork.values.Key;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BundleTest {
    @TempDir
    Path folder;

    private static List<String> files(Bundle bundle) {
        return bundle.libraries().stream()
                .flatMap(library -> library.files().stream().sorted())
                .toList();
    }

    private Path app(String members, String classPath) {
        return Sample.of(members)
                .with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nClass-Path: " + classPath + "\n")
                .writeJar(folder.resolve("app.jar"), 0);
    }

    @Test
    @Timeout(60)
    void aThreadThatNamesAClassKeepsItsCarrierWhileItWaitsToLoadIt() throws InterruptedException {
        Object lock = new Object();
        ClassLoader loader = new BundleLoader(Sample.of("").bundle()) {
            @Override
            protected Object getClassLoadingLock(String name) {
                return lock;
            }

            @Override
            public byte[] prepare(String name, Supplier<byte[]> compiled) {
                return compiled.get();
            }
        };
        synchronized (lock) {
            Thread loading = Thread.startVirtualThread(new FutureTask<>(() -> loader.loadClass("java.util.List")));
            while (loading.getState() != Thread.State.BLOCKED) {
                Thread.sleep(1);
            }
            assertThat(loading).extracting("carrierThread").isNotNull();
        }
    }

    @Test
    void timestampsAndOrderDoNotCount() throws Exception {
        String properties = "META-INF/maven/a/b/pom.properties";
        Sample sample = Sample.of("class Inner {} @Knot static Object f() { return Model.class.getMethods(); }")
                .with(properties, "#Monday\nversion=1\n");
        Sample rebuilt =
                new Sample(new LinkedHashMap<>(sample.files()).reversed()).with(properties, "#Tuesday\nversion=1\n");
        Bundle later = Bundle.ofJar(rebuilt.writeJar(folder.resolve("b.jar"), 1L << 40));
        assertThat(Explanation.of(later)).isEqualTo(Explanation.of(sample.bundle()));
        assertThat(identityOnAWorker(later)).isEqualTo(identityOnAWorker(sample.bundle()));
        assertThat(identityOnAWorker(
                        sample.with(properties, "#Monday\nversion=2\n").bundle()))
                .isNotEqualTo(identityOnAWorker(later));
    }

    /** A jar is sent as the file that it is, so only the same bytes can be the same bundle. */
    @Test
    void aJarThatIsWrittenAgainIsTheSameBundle() {
        Sample sample = Sample.of("");
        Path jar = folder.resolve("app.jar");
        Key first = Bundle.ofJar(sample.writeJar(jar, 0)).key();
        assertThat(Bundle.ofJar(sample.writeJar(jar, 0)).key()).isEqualTo(first);
    }

    private static Key identityOnAWorker(Bundle bundle) throws ClassNotFoundException {
        MemoryChunks chunks = new MemoryChunks();
        Program program = Program.load(bundle.publish(chunks), chunks, new Recorder());
        return Sample.f(program).identity();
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
        // The environment is the tester's own, and of any size.
        int environment = Stored.bytes(edited.environment()::write).length;
        assertThat(chunks.bytes() - once - environment).isLessThan(2000);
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
    void theInstallationsJarsAreNoPartOfAProgram() throws Exception {
        Map<String, String> jars = Map.of(
                "knotwork-cli-0.2.0.jar", "dev/knotwork/cli/Main.class",
                "knotwork-stress-0.2.0.jar", "dev/knotwork/stress/Model.class",
                "knotwork-web-0.2.0.jar", "dev/knotwork/web/runs.js",
                "picocli-4.7.7.jar", "picocli/CommandLine.class",
                "knotwork-demo.jar", "dev/knotwork/demo/rates.txt");
        List<URL> urls = new ArrayList<>();
        for (Map.Entry<String, String> jar : jars.entrySet()) {
            Sample content = new Sample(Map.of())
                    .with(jar.getValue(), "x")
                    .with(jar.getValue().startsWith("dev/") ? "dev/knotwork/" : "picocli/", "");
            urls.add(content.writeJar(folder.resolve(jar.getKey()), 0).toUri().toURL());
        }
        try (var loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
            assertThat(files(Bundle.ofClassPath(loader)))
                    .filteredOn(file -> !file.endsWith("/"))
                    .containsExactly("dev/knotwork/demo/rates.txt");
        }
    }

    @Test
    void aProgramLaunchedFromSourceIsBundled() throws Exception {
        Files.writeString(folder.resolve("Other.java"), "record Other(Third third) {} enum Third {}");
        Path main = Files.writeString(folder.resolve("Main.java"), """
                import dev.knotwork.code.bundle.Bundle;
                import dev.knotwork.code.load.Program;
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

    private static final String SURVEY = """
            static Object test() throws Exception {
                ClassLoader loader = Model.class.getClassLoader();
                List<Object> seen = new ArrayList<>();
                for (String name : List.of("my data/é#1.txt", "shared.txt", "my data/", "my data", "absent", "../up")) {
                    for (java.net.URL url : Collections.list(loader.getResources(name))) {
                        java.net.URL again = url.toURI().toURL();
                        seen.add(name + " " + again.getProtocol() + " " + again.getPath().endsWith("/"));
                        if (name.endsWith(".txt")) {
                            seen.add(new String(again.openStream().readAllBytes()) + " " + again.openConnection().getContentLength());
                        }
                    }
                }
                var uri = loader.getResource("my data/é#1.txt").toURI();
                try (var zip = java.nio.file.FileSystems.newFileSystem(uri, Map.of())) {
                    seen.add(java.nio.file.Files.list(java.nio.file.Path.of(uri).getParent()).toList().toString());
                }
                var source = java.nio.file.Path.of(Model.class.getProtectionDomain().getCodeSource().getLocation().toURI());
                try (var jar = new java.util.jar.JarFile(source.toFile())) {
                    seen.add(source.getFileName() + " " + jar.size());
                }
                return seen;
            }""";

    @Test
    void resourcesAndCodeSourcesAreAsInPlainJava() throws Throwable {
        Files.writeString(Files.createDirectory(folder.resolve("conf")).resolve("shared.txt"), "from the folder");
        Path jar = Sample.of(SURVEY)
                .with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nClass-Path: conf/\n")
                .with("my data/", "")
                .with("my data/é#1.txt", "one")
                .with("shared.txt", "from the jar")
                .writeJar(folder.resolve("my app.jar"), 0);
        Object plain;
        try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
            plain = Sample.test(loader);
        }
        MemoryChunks chunks = new MemoryChunks();
        Bundle bundle = Bundle.ofJar(jar);
        assertThat(Sample.test(Program.load(bundle, chunks, new Recorder()).loader()))
                .isEqualTo(plain);
        Files.delete(jar);
        assertThat(Sample.test(Program.load(bundle.publish(chunks), chunks, new Recorder())
                        .loader()))
                .isEqualTo(plain);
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
