package dev.knotwork.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.replication.driver.Pin;
import dev.knotwork.values.DamagedDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileCopierTest implements FileCopier.Source {
    private final byte[] disk = new byte[2 * Piece.BYTES + 100];
    private BackupPlace place;
    private long read;
    private int backups;
    private boolean damaged;

    @BeforeEach
    void fill(@TempDir Path dir) {
        new Random(1).nextBytes(disk);
        place = new FolderPlace(dir);
    }

    @ParameterizedTest
    @ValueSource(ints = {2 * Piece.BYTES - 1, 2 * Piece.BYTES})
    void aFileThatHasGrownIsReadFromItsLastPieceOn(int before) throws IOException {
        BackupManifest.File grown = copy("one", disk.length, copy("one", before, null));
        assertThat(read).isEqualTo(Piece.BYTES + 100);

        copy("one", disk.length, grown);
        assertThat(read).isZero();
    }

    @Test
    void aDiskThatWasSetBackAndWentOnInAnotherWayIsCopiedAfresh() throws IOException {
        BackupManifest.File earlier = copy("one", Piece.BYTES + 50, null);
        disk[0]++;
        disk[Piece.BYTES]++;

        copy("one", disk.length, earlier);
    }

    @Test
    void anotherFileOfTheSameNameIsCopiedAfresh() throws IOException {
        BackupManifest.File earlier = copy("one", 100, null);
        disk[0]++;

        copy("other", 50, copy("other", 100, earlier));
    }

    @Test
    void aPieceThatHasGoneIsCopiedAgain() throws IOException {
        BackupManifest.File earlier = copy("one", disk.length, null);
        place.delete(earlier.pieces().get(1).name());

        copy("one", disk.length, earlier);
    }

    @Test
    void aDamagedFileIsNotCopied() throws IOException {
        damaged = true;

        assertThatThrownBy(() -> copy("one", 100, null)).isInstanceOf(DamagedDataException.class);
        assertThat(place.list("shards")).isEmpty();
    }

    /** It also asserts that the copy has the disk's bytes. */
    private BackupManifest.File copy(String identity, int length, BackupManifest.File earlier) throws IOException {
        read = 0;
        BackupManifest.File file = new FileCopier(
                        place, BackupList.shardPrefix(++backups), new BackupList(place).pieces())
                .copy(this, new Pin.File("log", identity, length), earlier);
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        for (Piece piece : file.pieces()) {
            whole.write(piece.read(place));
        }
        assertThat(Arrays.mismatch(whole.toByteArray(), Arrays.copyOf(disk, length)))
                .isEqualTo(-1);
        return file;
    }

    @Override
    public void check(String file) throws IOException {
        if (damaged) {
            throw new DamagedDataException(file);
        }
    }

    @Override
    public byte[] read(String file, long from, int length) {
        read += length;
        return Arrays.copyOfRange(disk, (int) from, (int) from + length);
    }
}
