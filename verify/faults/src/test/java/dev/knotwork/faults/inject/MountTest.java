package dev.knotwork.faults.inject;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTest {
    /** Making a {@link Mount} only reads, so this is harmless even if the check is broken. */
    @Test
    void refusesAFolderThatIsNotOnItsImage(@TempDir Path dir) throws IOException {
        Path image = Files.createFile(dir.resolve("image"));

        assertThatThrownBy(() -> new Mount(image, dir)).hasMessageContaining("is not a loop device over");
    }
}
