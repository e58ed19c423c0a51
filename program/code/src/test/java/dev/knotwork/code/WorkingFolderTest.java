package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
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
        Bundle whole = Bundle.ofJar(new Sample(Map.of())
                .with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nClass-Path: " + home.toUri() + "\n")
                .writeJar(elsewhere.resolve("app.jar"), 0));

        assertThat(whole.libraries().getLast().files()).containsAll(PRIVATE);
        assertThat(bundle.libraries().getLast().resources())
                .isEqualTo(whole.libraries().getLast().resources());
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
