package dev.knotwork.code.library;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CodeCacheTest {
    @TempDir
    Path folder;

    @Test
    void trimmingTakesTheOldestEntriesThatNobodyHolds() throws IOException {
        CodeCache cache = new CodeCache(folder);
        Object user = new Object();
        cache.hold(new Key(0, 0), user);
        for (int i = 0; i < 4; i++) {
            Path entry = cache.folder(new Key(0, 8L * i));
            cache.replace(entry.resolve("jar"), draft -> Files.write(draft, new byte[1 << 20]));
            Files.setLastModifiedTime(entry, FileTime.fromMillis(1000L * i));
        }
        try {
            cache.trim(3 << 19);
        } finally {
            Reference.reachabilityFence(user);
        }
        assertThat(Stream.of(0, 8, 16, 24).filter(low -> Files.exists(cache.folder(new Key(0, low)))))
                .containsExactly(0, 24);
    }

    @Test
    void anEntryThatFailsLeavesNothing() throws IOException {
        CodeCache cache = new CodeCache(folder);
        assertThatThrownBy(() -> cache.replace(cache.folder(new Key(1, 1)).resolve("jar"), draft -> {
                    Files.writeString(draft, "a");
                    throw new IOException("No space left");
                }))
                .hasMessage("No space left");
        assertThat(folder.toFile().list()).containsExactly("lock");
    }

    @Test
    void aJarThatIsRewrittenWithItsOldSizeAndTimeIsReadAgain() throws Exception {
        Path jar = folder.resolve("lib.jar");
        for (String text : List.of("a", "b")) {
            try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
                out.putNextEntry(new ZipEntry("text"));
                out.write(text.charAt(0));
            }
            Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
            Thread.sleep(2100); // Only a jar that has settled is remembered.
            assertThat(Snapshots.ofJar(jar).read("text")).asString().isEqualTo(text);
            assertThat(Snapshots.ofJar(jar).id().archive())
                    .isEqualTo(Content.keyOf(new ByteArrayInputStream(Files.readAllBytes(jar))));
        }
    }

    @Test
    void aDamagedClassIsWovenAgain() throws IOException {
        Key key = new Key(RandomGenerator.getDefault().nextLong(), 7);
        WovenCache cache = new WovenCache(key);
        assertThat(cache.get("a/B", () -> new byte[] {1})).containsExactly(1);
        assertThat(cache.get("a/B", () -> new byte[] {2})).containsExactly(1);
        try (Stream<Path> files = Files.list(CodeCache.shared().folder(key))) {
            Files.write(files.findAny().orElseThrow(), new byte[5]);
        }
        assertThat(cache.get("a/B", () -> new byte[] {3})).containsExactly(3);
    }
}
