package dev.knotwork.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.driver.LogSizes;
import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.Standing;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FetcherTest {
    /** Its request would name no cluster, and the leader's refusal would send it to a follower. */
    @Test
    void aNewMemberAsksForNoCopyUntilItsClusterIsOnItsDisk(@TempDir Path root) throws Exception {
        MemberFolder folder = new MemberFolder(root.resolve("g0"), 3, true, null);
        folder.load(Coordinators.SEGMENT_BYTES, LogFiles.Sync.DISK).log().close();
        ThreadGroup threads = new ThreadGroup("member");
        MemberContext context = new MemberContext(
                "g0", null, null, LogSizes.DEFAULT, null, threads, folder, Ledger::checks, null, _ -> {});
        // Another group is copying, so a copy that has started gets no further.
        Fetcher fetcher = new Fetcher(context, new Semaphore(0), () -> {});
        try {
            fetcher.want(0);
            fetcher.poll();
            assertThat(threads.activeCount()).isZero();

            folder.save(new HardState(7, Standing.INTACT, 1, Raft.NOBODY, Position.FOUNDING, List.of(0L, 0L, 0L)));
            Coordinators.await().until(() -> {
                fetcher.want(0);
                fetcher.poll();
                return threads.activeCount() == 1;
            });
        } finally {
            fetcher.cancel();
        }
    }
}
