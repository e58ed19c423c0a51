package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupStatus;
import dev.knotwork.store.ResultStore;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardReplicaTest {
    private static final byte[] VALUE = {1, 2, 3};
    private static final Key KEY = Key.ofContent(VALUE);

    private final List<IOException> failures = new ArrayList<>();

    @TempDir
    Path dir;

    @BeforeEach
    void saveAValue() throws IOException {
        ResultBatch batch = new ResultBatch();
        batch.add(KEY, VALUE);
        try (ShardReplica replica = open()) {
            replica.apply(1, ByteBuffer.wrap(batch.finish(0)));
            replica.checkpoint(1);
        }
    }

    @Test
    void aReadThatFailsWithoutCorruptionHasTheMemberReopenedButNotRebuilt() throws IOException {
        try (ShardReplica replica = open()) {
            assertThat(replica.get(KEY)).isEqualTo(VALUE);
            // An interrupt closes the file under the store, which then fails reads as a bad disk does.
            Thread.currentThread().interrupt();
            try {
                assertThatThrownBy(() -> replica.get(KEY)).isInstanceOf(UncheckedIOException.class);
            } finally {
                Thread.interrupted();
            }
            assertThat(failures).singleElement().isNotInstanceOf(DamagedDataException.class);
        }
    }

    @Test
    void aLateReadOfAClosedReplicaLeavesItsSuccessorAlone() throws IOException {
        ShardReplica replica = open();
        replica.close();
        assertThatThrownBy(() -> replica.get(KEY)).isInstanceOf(UncheckedIOException.class);
        assertThat(failures).isEmpty();
    }

    /** The follower is told what the leader's replica answered, as the group does, and is read only at the end. */
    @Test
    void aSecondCommitLosesOnTheLeaderAndOnAFollowerThatTakesItsWord(@TempDir Path others) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Map<Key, byte[]> first = new HashMap<>();
        // An entry that does not start its file is copied, so the file need not exist.
        Path file = others.resolve("entries");
        try (ShardReplica leader = open(others.resolve("leader"));
                ShardReplica follower = open(others.resolve("follower"))) {
            for (int index = 0, keys = 0; index < 300; index++) {
                ResultBatch batch = new ResultBatch();
                for (int i = 0; i < 100; i++) {
                    Key key = new Key(keys > 0 && random.nextInt(2_000) == 0 ? random.nextInt(keys) : keys++, 0);
                    byte[] value =
                            ByteBuffer.allocate(8).putInt(index).putInt(i).array();
                    batch.add(key, value);
                    first.putIfAbsent(key, value);
                }
                ByteBuffer entry = ByteBuffer.wrap(batch.finish(0));
                follower.apply(index, entry, file, 1000, leader.apply(index, entry, file, 1000, false));
            }
            assertThat(first).hasSizeLessThan(30_000);
            for (ShardReplica replica : List.of(leader, follower)) {
                first.forEach((key, value) -> assertThat(replica.get(key)).isEqualTo(value));
                assertThat(replica.losses()).isEqualTo(30_000 - first.size());
                replica.checkpoint(300);
            }
        }
        for (String name : List.of("leader", "follower")) {
            try (ResultStore store = ResultStore.open(others.resolve(name), 1 << 20)) {
                assertThat(store.count()).as("no loser is in the log").isEqualTo(first.size());
            }
        }
    }

    private ShardReplica open() throws IOException {
        return open(dir);
    }

    /** It never leads, so it needs no loop and no shard. */
    private ShardReplica open(Path dir) throws IOException {
        return new ShardReplica(
                ResultStore.open(dir, 1 << 20), new Failures(), null, null, _ -> true, InstantSource.system());
    }

    private final class Failures implements Group {
        @Override
        public void failed(IOException cause) {
            failures.add(cause);
        }

        @Override
        public CompletableFuture<?> append(byte[] entry) {
            throw new UnsupportedOperationException();
        }

        @Override
        public GroupStatus status() {
            throw new UnsupportedOperationException();
        }
    }
}
