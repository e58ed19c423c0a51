package dev.knotwork.store;

import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.store.base.CorruptStoreException;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.store.log.SyncedEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store keeps the replicated log's files in place of writing results again. */
class SharedFileTest {
    @TempDir
    Path root;

    private EntryFiles entries;
    private ResultStore store;
    private long index;

    @BeforeEach
    void open() throws IOException {
        entries = new EntryFiles(root.resolve("entries"));
        store = ResultStore.open(root.resolve("state"), Samples.TINY);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void itWritesNoResultAgainAndKeepsThemWhenTheLogGoes() throws IOException {
        SyncedEntry first = save(0, 100);
        save(100, 200);
        entries.beginFile();
        save(200, 300);

        assertThat(shared()).containsExactly(true, true);
        assertThat(Files.isSameFile(store.checkpoint(index).getFirst().file(), first.file()))
                .isTrue();
        Samples.delete(root.resolve("entries"));
        reopen();
        assertHolds(300);
    }

    @Test
    void aFileWithALosingRecordIsCopiedAndEndsWhereItWouldHave() throws IOException {
        save(0, 100);
        save(50, 200);
        entries.beginFile();
        save(200, 300);

        assertThat(shared()).containsExactly(false, true);
        assertHolds(300);
        try (ResultStore plain = ResultStore.open(root.resolve("plain"), Samples.TINY)) {
            Samples.fill(plain, 0, 300);
            assertThat(store.log().end()).isEqualTo(plain.log().end());
        }
    }

    @Test
    void aFileThatEndsInLosersIsNotKept() throws IOException {
        save(0, 100);
        save(0, 100);
        entries.beginFile();
        save(100, 200);

        assertThat(shared()).containsExactly(false, true);
        assertHolds(200);
    }

    @Test
    void openingLeavesLaterEntriesInTheFileAndDoesNotServeThem() throws IOException {
        save(0, 100);
        store.checkpoint(index);
        SyncedEntry later = save(100, 200);
        long length = Files.size(later.file());
        reopen();

        assertThat(later.file()).hasSize(length);
        assertThat(store.get(key(100))).isNull();
        store.apply(index, Samples.entry(100, 200, 100), later);
        assertHolds(200);
    }

    @Test
    void damageToASharedFileIsNeverServed() throws IOException {
        Path file = save(0, 100).file();
        store.checkpoint(index);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);

        assertThatThrownBy(() -> Samples.verify(store, root.resolve("state")))
                .isInstanceOf(CorruptStoreException.class);
        assertThatThrownBy(this::reopen).isInstanceOf(CorruptStoreException.class);
    }

    private SyncedEntry save(long from, long to) throws IOException {
        ByteBuffer entry = Samples.entry(from, to, from);
        SyncedEntry source = entries.write(entry);
        store.apply(++index, entry, source);
        return source;
    }

    private void reopen() throws IOException {
        store.close();
        store = ResultStore.open(root.resolve("state"), Samples.TINY);
    }

    private List<Boolean> shared() {
        return store.log().infos().stream().map(SegmentInfo::shared).toList();
    }

    private void assertHolds(long count) throws IOException {
        assertThat(store.count()).isEqualTo(count);
        for (long number = 0; number < count; number++) {
            assertThat(store.get(key(number))).isEqualTo(value(number));
        }
        Samples.verify(store, root.resolve("state"));
    }
}
