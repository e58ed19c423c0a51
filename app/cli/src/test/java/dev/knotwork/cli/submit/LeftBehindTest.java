package dev.knotwork.cli.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.host.parcel.Home;
import dev.knotwork.host.parcel.Parcel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftBehindTest {
    @TempDir
    Path folder;

    @Test
    void whatStaysIsKnownByItsKindAndNotByItsName() throws IOException {
        make("sent/whole/in", "sent/merger.txt", "other/deep/file", ".git/HEAD");
        Files.createDirectory(folder.resolve("empty"));
        Files.createSymbolicLink(folder.resolve("link"), folder);

        Home home = homeAfterSending("sent/whole");

        assertThat(home.kindOf(Path.of("sent/whole"))).isEmpty();
        assertThat(home.kindOf(Path.of("sent"))).contains(Home.Kind.FOLDER);
        assertThat(home.kindOf(Path.of("other/deep/file"))).contains(Home.Kind.FILE);
        assertThat(home.kindOf(Path.of("link"))).contains(Home.Kind.LINK);
        assertThat(home.kindOf(Path.of("empty"))).contains(Home.Kind.EMPTY_FOLDER);
        assertThat(home.kindOf(Path.of(".git"))).contains(Home.Kind.CLOSED_FOLDER);
        assertThat(Parcel.JSON.writeValueAsString(home)).doesNotContain("merger");
    }

    @Test
    void aFolderWithTooManyNamesIsClosed() throws IOException {
        make("sent/in", "large/first");
        for (int i = 0; i < LeftBehind.MOST_NAMES; i++) {
            Files.createFile(folder.resolve("large/" + i));
        }

        Home home = homeAfterSending("sent");

        assertThat(home.kindOf(Path.of("large"))).contains(Home.Kind.CLOSED_FOLDER);
        assertThat(home.leftBehind()).hasSize(2);
    }

    private void make(String... names) throws IOException {
        for (String name : names) {
            Files.createDirectories(folder.resolve(name).getParent());
            Files.createFile(folder.resolve(name));
        }
    }

    private Home homeAfterSending(String name) throws IOException {
        InputFiles files = new InputFiles(folder, _ -> {});
        files.addNamedBy(name);
        return new Home(LeftBehind.in(folder, files.listing()), List.of(), Map.of(), Map.of());
    }
}
