package dev.knotwork.store;

import static dev.knotwork.store.Samples.TINY;
import static dev.knotwork.store.Samples.entry;
import static dev.knotwork.store.Samples.fill;
import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.store.ResultStore.Part;
import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.base.Format;
import dev.knotwork.store.log.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage to any stored byte is reported, and is never taken for a value or for absence. */
class DamageTest {
    private static final int RESULTS = 1_200;

    @TempDir
    Path dir;

    private List<Part> parts;
    private int copies;

    @BeforeEach
    void makeASoundStore() throws IOException {
        try (ResultStore store = ResultStore.open(dir.resolve("sound"), TINY)) {
            fill(store, 0, RESULTS);
            parts = store.checkpoint(RESULTS);
        }
        assertThat(parts).anyMatch(part -> part.file().toString().contains("run-"));
    }

    @Test
    void aFlippedBitAnywhere() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (Part part : parts) {
            int length = (int) part.length();
            for (int at : new int[] {0, random.nextInt(length), random.nextInt(length), length - 20, length - 1}) {
                Path file = copyOf(part);
                byte[] bytes = Files.readAllBytes(file);
                bytes[at] ^= (byte) (1 << random.nextInt(8));
                assertDetected(Files.write(file, bytes));
            }
        }
    }

    @Test
    void aFileThatIsMissingCutShortOrZeroed() throws IOException {
        for (Part part : parts) {
            Path file = copyOf(part);
            Files.delete(file);
            assertDetected(file);
            byte[] bytes = Files.readAllBytes(part.file());
            assertDetected(Files.write(copyOf(part), Arrays.copyOf(bytes, (int) part.length() - 1)));
            assertDetected(Files.write(copyOf(part), new byte[bytes.length]));
        }
    }

    @Test
    void soundBytesInTheWrongFile() throws IOException {
        for (int i = 1; i < parts.size(); i++) {
            byte[] neighbour = Files.readAllBytes(parts.get(i - 1).file());
            assertDetected(Files.write(copyOf(parts.get(i)), Arrays.copyOf(neighbour, (int)
                    parts.get(i).length())));
        }
    }

    @Test
    void applyDoesNotOverwriteAResultThatItCannotRead() throws IOException {
        Path log = copyOf(parts.getFirst());
        byte[] bytes = Files.readAllBytes(log);
        bytes[Frame.HEADER_BYTES + Frame.PADDING_BYTES + 5] ^= 1;
        try (ResultStore store = ResultStore.open(Files.write(log, bytes).getParent(), TINY)) {
            assertThatThrownBy(() -> store.apply(RESULTS + 1, entry(0, 1, 0)))
                    .isInstanceOf(CorruptStoreException.class);
            assertThatThrownBy(() -> store.checkpoint(RESULTS + 1)).isInstanceOf(CorruptStoreException.class);
        }
    }

    @Test
    void everyByteOfAnEntryIsChecked() {
        byte[] entry = new byte[entry(0, 6, 0).remaining()];
        for (int at = 0; at < entry.length; at++) {
            entry(0, 6, 0).get(entry);
            ByteBuffer cut = ByteBuffer.wrap(entry, 0, at);
            assertThatThrownBy(() -> Frame.read(cut, Frame.IN_ENTRY)).isInstanceOf(CorruptStoreException.class);
            entry[at] ^= 4;
            assertThatThrownBy(() -> Frame.read(ByteBuffer.wrap(entry), Frame.IN_ENTRY))
                    .isInstanceOf(CorruptStoreException.class);
        }
    }

    @Test
    void aLaterFormatIsRefusedWithoutBeingCalledDamage() throws IOException {
        Path file = copyOf(parts.getLast());
        ByteBuffer manifest = ByteBuffer.wrap(Files.readAllBytes(file)).put(0, (byte) (Manifest.VERSION + 1));
        int length = manifest.limit() - Integer.BYTES;
        Files.write(
                file,
                manifest.putInt(length, Format.checksum(manifest, 0, length)).array());

        assertThatThrownBy(() -> ResultStore.open(file.getParent(), TINY))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("Run the release that wrote it");
    }

    private Path copyOf(Part part) throws IOException {
        return Samples.copy(parts, dir.resolve("copy" + copies++))
                .resolve(part.file().getFileName());
    }

    private static void assertDetected(Path file) throws IOException {
        assertThatThrownBy(() -> Samples.verify(file.getParent()), "checking %s", file)
                .isInstanceOf(CorruptStoreException.class);
        assertThatThrownBy(() -> readEverything(file.getParent()), "damage to %s", file)
                .isInstanceOf(CorruptStoreException.class);
        Samples.delete(file.getParent());
    }

    private static void readEverything(Path dir) throws IOException {
        try (ResultStore store = ResultStore.open(dir, TINY)) {
            for (int number = 0; number < RESULTS; number++) {
                assertThat(store.get(key(number))).isEqualTo(value(number));
            }
            Samples.verify(store, dir);
        }
    }
}
