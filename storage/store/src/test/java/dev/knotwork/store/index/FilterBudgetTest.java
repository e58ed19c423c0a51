package dev.knotwork.store.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.StoreLocks;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilterBudgetTest {
    @Test
    void aFilterKeepsItsMemoryWhileTheWriterMayBeSearchingIt(@TempDir Path dir) throws Exception {
        StoreLocks guard = new StoreLocks();
        try (RunWriter writer = new RunWriter(new Folder(dir), 7, 1)) {
            writer.add(5, 50);
            try (IndexRun run = writer.finish()) {
                new FilterBudget(guard, 1 << 20).share(List.of(run));
                FutureTask<Boolean> dropping = new FutureTask<>(() -> new FilterBudget(guard, 0).share(List.of(run)));

                guard.beginWrite();
                try {
                    Thread merger = Thread.ofPlatform().start(dropping);
                    await().forever().until(() -> dropping.isDone() || merger.getState() == Thread.State.WAITING);
                    assertThat(run.filter().isInMemory()).isTrue();
                } finally {
                    guard.endWrite();
                }

                dropping.get();
                assertThat(run.filter().hasMemory()).isFalse();
                assertThat(run.positions(5)).containsExactly(50);
            }
        }
    }
}
