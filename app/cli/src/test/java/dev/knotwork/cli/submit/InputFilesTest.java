package dev.knotwork.cli.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A submit uploads what its arguments name, but follows no link and stays in its folder. */
class InputFilesTest {
    private final List<String> notices = new ArrayList<>();
    private Path folder;
    private InputFiles files;

    @BeforeEach
    void fill(@TempDir Path above) throws IOException {
        folder = above.resolve("work");
        Files.createFile(above.resolve("private"));
        Files.createFile(Files.createDirectories(folder.resolve("data")).resolve("in"));
        Files.createSymbolicLink(folder.resolve("data/up"), above);
        files = new InputFiles(folder, notices::add);
    }

    @ParameterizedTest
    @CsvSource({
        "../private, has .. in its path",
        "--in=data/../../private, has .. in its path",
        "../new.csv, has .. in its path",
        "data/up/private, data/up is a link",
        "data, data/up is a link",
        "., data/up is a link"
    })
    void whatLeadsOutIsRefused(String argument, String reason) {
        assertThatThrownBy(() -> {
                    files.addNamedBy(argument);
                    files.listing();
                })
                .hasMessageContaining(reason);
    }

    @Test
    void anAbsolutePathIsUploadedOnlyFromInside() throws IOException {
        Path outside = folder.resolveSibling("private");

        assertThat(files.addNamedBy("--in=" + folder.resolve("data/in"))).isEqualTo("--in=data/in");
        assertThat(files.addNamedBy(outside.toString())).isEqualTo(outside.toString());
        assertThat(notices.getLast()).contains("is not uploaded");
        assertThatThrownBy(() -> files.add(outside)).hasMessageContaining("is outside this folder");
    }

    @Test
    void aHiddenFileGoesOnlyIfItIsNamedAndAKeyNever() throws IOException {
        Path own = Files.createDirectory(folder.resolve("own"));
        Files.writeString(own.resolve(".env"), "secret");
        files.addNamedBy("own");
        assertThatThrownBy(files::listing).hasMessageContaining("own/.env is hidden or private");
        files.addNamedBy("own/.env");
        assertThat(files.listing().files()).containsExactly(own.resolve(".env"));

        Files.writeString(own.resolve("ca.pem"), "authority");
        files.add(Files.writeString(own.resolve("key.pem"), "key"));
        assertThatThrownBy(files::listing).hasMessageContaining("never uploaded");
    }

    @Test
    void aNewFileInTheFolderIsNamedFromInside() throws IOException {
        assertThat(files.addNamedBy("--out=" + folder.resolve("data/new.csv"))).isEqualTo("--out=data/new.csv");
    }

    @Test
    void otherArgumentsPassAsTheyAre() throws IOException {
        for (String argument :
                List.of("", "=", "./data/in", "missing", "--overrides={}", "*.csv", "a\0b", "x".repeat(5000))) {
            assertThat(files.addNamedBy(argument)).isEqualTo(argument);
        }
        assertThat(notices).isEmpty();
    }
}
