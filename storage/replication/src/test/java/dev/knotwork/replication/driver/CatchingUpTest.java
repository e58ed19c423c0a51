package dev.knotwork.replication.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Position;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What it takes to catch up does not grow with how far a member is behind. */
class CatchingUpTest {
    @TempDir
    Path root;

    @Test
    void onlyTheNewestSyncedEntriesStayInMemory() throws Exception {
        MemberFolder folder = new MemberFolder(root.resolve("g"), 1, true, null);
        List<Entry> entries = LongStream.rangeClosed(1, 20)
                .mapToObj(index -> new Entry(2, index, new byte[1 << 20]))
                .toList();
        try (LogFiles log = folder.load(32 << 20, _ -> {}).log()) {
            MemberWriter writer = new MemberWriter(folder, log);
            writer.append(entries);
            writer.run(_ -> writer.close());

            assertThat(entries).filteredOn(entry -> entry.data != null).isEqualTo(entries.subList(4, 20));
            assertThat(log.read(entries.getFirst())).hasSize(1 << 20);
        }
    }

    @Test
    void anOfferKeepsItsFilesWithoutOpeningThem() throws IOException {
        Path state = Files.createDirectories(root.toRealPath().resolve("state"));
        List<Replica.Part> parts = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            parts.add(new Replica.Part(Files.writeString(state.resolve("part" + i), "x"), 1));
        }
        try (var _ = new Pin(1, Position.FOUNDING, state, parts)) {
            assertThat(Files.getAttribute(parts.getFirst().file(), "unix:nlink"))
                    .isEqualTo(2);
            assertThat(new File("/proc/self/fd").listFiles())
                    .noneSatisfy(open -> assertThat(open.getCanonicalPath()).startsWith(root.toRealPath() + "/"));
        }
        assertThat(MemberFolder.offers(state)).isEmptyDirectory();
    }
}
