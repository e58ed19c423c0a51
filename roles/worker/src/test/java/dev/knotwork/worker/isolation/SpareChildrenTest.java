package dev.knotwork.worker.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.ChildMessage.Preload;
import dev.knotwork.values.Key;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The children here never connect, and so stay as they were started until they are killed. */
class SpareChildrenTest {
    private static final Preload FUNCTION = new Preload(new Key(1, 2), "Model.price()D");

    private final SpareChildren spares =
            new SpareChildren(List.of("sh", "-c", "exec sleep 120"), 1, new ParentChunks(new Pipe()));

    @AfterEach
    void killTheSpares() {
        spares.expect(FUNCTION);
        spares.preload(true);
        spares.dropPrograms();
    }

    @Test
    void anIdleWorkerKeepsASpareOnlyIfOneLossWouldNeedIt() {
        spares.expect(FUNCTION);
        spares.tick(false, false);
        spares.preload(true);
        spares.tick(false, true);
        assertThat(nextHasPreloaded()).as("none was started by the first tick").isFalse();

        killTheSpares();
        spares.tick(false, true);
        spares.expect(FUNCTION);
        spares.preload(true);
        assertThat(nextHasPreloaded()).isTrue();
    }

    @Test
    void theNextSpareLoadsAFunctionWhileTheFirstRunsIt() {
        assertThat(nextHasPreloaded()).isFalse();
        spares.expect(FUNCTION);
        spares.preload(false);

        assertThat(nextHasPreloaded()).isTrue();
    }

    @Test
    void noSpareKeepsAProgramAfterTheLastRun() {
        spares.tick(false, true);
        spares.expect(FUNCTION);
        spares.preload(true);
        spares.dropPrograms();
        spares.tick(false, true);
        spares.preload(true);

        assertThat(nextHasPreloaded()).isFalse();
    }

    private boolean nextHasPreloaded() {
        ChildProcess child = spares.take();
        child.kill();
        return child.hasPreloaded();
    }
}
