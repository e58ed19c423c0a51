package dev.knotwork.replication.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.Standing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogFilesTest {
    private static final int LARGE_SEGMENTS = 1 << 20;

    private final Random random = new Random(1);
    private MemberFolder folder;
    private Path first;

    @BeforeEach
    void makeAnIntactFolder(@TempDir Path dir) throws IOException {
        folder = new MemberFolder(dir.resolve("g"), 1, true, null);
        load(LARGE_SEGMENTS).log().close();
        folder.save(new HardState(7, Standing.INTACT, 9, 0, Position.FOUNDING, List.of(1L)));
        first = dir.resolve("g/entries/log_1");
    }

    @Test
    void aWriteThatStoppedAtAnySectorIsCutWithoutDoubt() throws IOException {
        Path mark = folder.path().resolve("synced");
        byte[] markBefore = Files.readAllBytes(mark);
        List<Entry> entries = write(LARGE_SEGMENTS, entries(2, 1, 12));
        byte[] whole = Files.readAllBytes(first);
        for (int stop = 512; stop < whole.length; stop += 512) {
            int kept = stop;
            for (int length : new int[] {stop, whole.length}) {
                Files.write(first, Arrays.copyOf(Arrays.copyOf(whole, stop), length));
                Files.write(mark, markBefore);
                Raft.Stored stored = reopen();
                assertThat(stored.state().standing()).isEqualTo(Standing.INTACT);
                assertThat(stored.entries()).hasSize((int)
                        entries.stream().filter(entry -> end(entry) <= kept).count());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"zeroed", "short", "short by whole records", "missing", "unmarked"})
    void aLogThatLosesItsSyncedEndIsInDoubt(String how) throws IOException {
        Entry last = write(3000, entries(2, 1, 12)).getLast();
        Path file = LogFiles.list(first.getParent()).lastEntry().getValue();
        byte[] whole = Files.readAllBytes(file);
        byte[] kept = Arrays.copyOf(whole, (int) last.offset);
        switch (how) {
            case "zeroed" -> Files.write(file, Arrays.copyOf(kept, whole.length));
            case "short" -> Files.write(file, Arrays.copyOf(whole, whole.length - 1));
            case "short by whole records" -> Files.write(file, kept);
            case "missing" -> Files.delete(file);
            default -> Files.delete(folder.path().resolve("synced"));
        }
        assertThat(reopen().state().standing()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void aCrashJustAfterEntriesWereTakenBackLeavesNoDoubt() throws IOException {
        write(3000, entries(2, 1, 12));
        try (LogFiles log = load(3000).log()) {
            log.write(entries(3, 2, 1));
        }
        Raft.Stored stored = reopen();
        assertThat(stored.entries()).hasSize(1);
        assertThat(stored.state().standing()).isEqualTo(Standing.INTACT);
    }

    @Test
    void aFlippedBitAnywhereInARecordIsCorruption() throws IOException {
        List<Entry> entries = write(LARGE_SEGMENTS, entries(2, 1, 12));
        byte[] whole = Files.readAllBytes(first);
        for (Entry entry : entries) {
            for (long at : new long[] {0, 2, 11, 19, 23, 27, end(entry) - entry.offset - 1}) {
                for (int bit = 0; bit < 8; bit++) {
                    byte[] bytes = whole.clone();
                    bytes[(int) (entry.offset + at)] ^= (byte) (1 << bit);
                    Files.write(first, bytes);
                    LogScan scan = LogScan.of(first.getParent(), Position.FOUNDING);
                    assertThat(scan.cut()).isEqualTo(first);
                    assertThat(scan.entries()).hasSize((int) entry.index - 1);
                }
            }
        }
    }

    @Test
    void entriesAreReplacedAndTrimmedAcrossFiles() throws IOException {
        List<Entry> expected = new ArrayList<>();
        for (int term = 2; term < 30; term++) {
            int from = 1 + expected.size() - random.nextInt(Math.min(9, expected.size() + 1));
            expected.subList(from - 1, expected.size()).clear();
            expected.addAll(write(3000, entries(term, from, 1 + random.nextInt(12))));
        }
        Entry checkpoint = expected.get(expected.size() / 2);
        folder.checkpointed(checkpoint.position());
        try (LogFiles log = load(3000).log()) {
            log.trim(log.startIfTrimmed(checkpoint.index));
        }
        MemberFolder.Loaded loaded = load(3000);
        try (LogFiles log = loaded.log()) {
            List<Entry> found = loaded.stored().entries();
            assertThat(found.getFirst().index).isBetween(2L, checkpoint.index);
            assertThat(found.getLast().position()).isEqualTo(expected.getLast().position());
            for (Entry entry : found) {
                assertThat(log.read(entry)).isEqualTo(expected.get((int) entry.index - 1).data);
            }
        }
    }

    @Test
    void whatAFailedSyncCoveredIsLostAndTheMemberIsInDoubt() throws IOException {
        write(LARGE_SEGMENTS, entries(2, 1, 3));
        try (LogFiles log = folder.load(LARGE_SEGMENTS, _ -> {
                    throw new IOException("Input/output error");
                })
                .log()) {
            log.write(entries(2, 4, 2));
            assertThatThrownBy(log::sync).hasMessage("Input/output error");
        }
        Raft.Stored stored = reopen();
        assertThat(stored.entries()).hasSize(3);
        assertThat(stored.state().standing()).isEqualTo(Standing.DOUBTFUL);
    }

    private Raft.Stored reopen() throws IOException {
        MemberFolder.Loaded loaded = load(LARGE_SEGMENTS);
        loaded.log().close();
        return loaded.stored();
    }

    private MemberFolder.Loaded load(long segmentBytes) throws IOException {
        return folder.load(segmentBytes, LogFiles.Sync.DISK);
    }

    private List<Entry> write(long segmentBytes, List<Entry> entries) throws IOException {
        try (LogFiles log = load(segmentBytes).log()) {
            log.write(entries);
            log.sync();
        }
        return entries;
    }

    private List<Entry> entries(long term, int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> {
                    byte[] data = new byte[random.nextInt(1, 1500)];
                    random.nextBytes(data);
                    return new Entry(term, index, data);
                })
                .toList();
    }

    private static long end(Entry entry) {
        return entry.offset + EntryRecords.HEADER_BYTES + entry.size;
    }
}
