package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.library.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A class path of {@code .}, in a folder that has private files too. */
class WorkingFolderTest {
    private static final List<String> LOADED =
            List.of("rates.csv", "data/curve.csv", "text.properties", "text_de.properties", "META-INF/services/Plugin");
    private static final List<String> PRIVATE = List.of(".env", "salaries.csv", "data/notes.txt", "Model.java");

    private Bundle bundle;
    private Path home;

    @BeforeEach
    void makeBundle(@TempDir Path folder) throws IOException {
        home = folder;
        Sample model = Sample.of("""
                static Object load(String name) { return Model.class.getResourceAsStream(name); }
                static Object test() throws Exception {
                    java.nio.file.Files.readString(java.nio.file.Path.of("salaries.csv"));
                    ResourceBundle.getBundle("text", Locale.getDefault());
                    return List.of(load("rates.csv"), Model.class.getResource("/data/curve.csv"));
                }""");
        Files.write(folder.resolve("Model.class"), model.files().get("Model.class"));
        for (List<String> names : List.of(LOADED, PRIVATE)) {
            for (String name : names) {
                Files.createDirectories(folder.resolve(name).getParent());
                Files.writeString(folder.resolve(name), name);
            }
        }
        bundle = Bundle.ofJar(new Sample(Map.of())
                .with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nClass-Path: .\n")
                .writeJar(folder.resolve("app.jar"), 0));
    }

    @Test
    void onlyWhatTheProgramLoadsIsSent() {
        assertThat(bundle.libraries().getLast().files())
                .contains("Model.class")
                .containsAll(LOADED)
                .doesNotContainAnyElementsOf(PRIVATE);
    }

    /** Earlier releases sent it all, and their first answers must keep their keys. */
    @Test
    void identitiesAreThoseOfTheWholeFolder(@TempDir Path elsewhere) throws IOException {
        Files.delete(home.resolve("app.jar"));
        Sample all = new Sample(Map.of("Model.class", Files.readAllBytes(home.resolve("Model.class"))));
        for (String name : Stream.concat(LOADED.stream(), PRIVATE.stream()).toList()) {
            all = all.with(name, name);
        }
        Library whole = Bundle.ofJar(all.writeJar(elsewhere.resolve("whole.jar"), 0))
                .libraries()
                .getLast();

        assertThat(whole.files()).containsAll(PRIVATE);
        assertThat(bundle.libraries().getLast().resources()).isEqualTo(whole.resources());
        assertThat(namedFrom(elsewhere).libraries().getLast().resources()).isEqualTo(whole.resources());
    }

    @Test
    void anyOtherFolderKeepsItsPrivateFilesUnlessTheCodeNamesThem(@TempDir Path elsewhere) throws IOException {
        assumeThat(PrivateFiles.UMASK & 0044).isNotEqualTo(0044);
        for (String name : List.of("salaries.csv", "rates.csv")) {
            Files.setPosixFilePermissions(home.resolve(name), PosixFilePermissions.fromString("rw-------"));
        }
        Files.writeString(home.resolve("ca.pem"), "authority");
        Files.createSymbolicLink(home.resolve("alias"), Files.writeString(home.resolve("key.pem"), "key"));
        List<String> kept = List.of(".env", "salaries.csv", "key.pem", "alias");
        Bundle other = namedFrom(elsewhere);
        MemoryChunks chunks = new MemoryChunks();
        ClassLoader loader =
                Program.load(other.publish(chunks), chunks, new Recorder()).loader();

        assertThat(other.libraries().getLast().files())
                .contains("rates.csv", "data/notes.txt")
                .doesNotContainAnyElementsOf(kept);
        assertThat(loader.getResource("")).isNotNull();
        for (String name : kept) {
            assertThatThrownBy(() -> loader.getResource(name)).hasMessageContainingAll(name, "was not sent");
        }
    }

    @Test
    void whatVanishesWhileTheFolderIsReadIsAbsent(@TempDir Path elsewhere) throws Exception {
        AtomicBoolean over = new AtomicBoolean();
        FutureTask<?> scratch = new FutureTask<>(() -> {
            for (int i = 0; !over.get(); i++) {
                Path folder = Files.createDirectory(home.resolve("scratch" + i));
                Path beside = Files.writeString(home.resolve("part" + i), "x");
                Files.delete(Files.writeString(folder.resolve("Part.class"), "x"));
                Files.delete(folder);
                Files.delete(beside);
            }
            return true;
        });
        Thread.ofPlatform().start(scratch);
        try {
            for (int round = 0; round < 20; round++) {
                for (Bundle read : List.of(Bundle.ofJar(home.resolve("app.jar")), namedFrom(elsewhere))) {
                    assertThat(read.libraries().getLast().files()).containsAll(LOADED);
                }
            }
        } finally {
            over.set(true);
            scratch.get();
        }
    }

    private Bundle namedFrom(Path elsewhere) throws IOException {
        return Bundle.ofJar(new Sample(Map.of())
                .with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nClass-Path: " + home.toUri() + "\n")
                .writeJar(elsewhere.resolve("app.jar"), 0));
    }

    @Test
    void aFileThatStayedBehindIsRefusedAndNeverLooksAbsent() {
        MemoryChunks chunks = new MemoryChunks();
        ClassLoader loader =
                Program.load(bundle.publish(chunks), chunks, new Recorder()).loader();

        assertThat(loader.getResourceAsStream("rates.csv")).hasContent("rates.csv");
        assertThat(loader.getResource("absent.csv")).isNull();
        for (String name : List.of("salaries.csv", "./data/notes.txt", "data/")) {
            assertThatThrownBy(() -> loader.getResource(name))
                    .isInstanceOf(KnotworkException.class)
                    .hasMessageContainingAll(name, "a folder of their own");
        }
    }
}
