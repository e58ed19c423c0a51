package dev.knotwork.store;

import static dev.knotwork.store.Samples.TINY;
import static dev.knotwork.store.Samples.entry;
import static dev.knotwork.store.Samples.fill;
import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results are dated by their numbers, in hundreds. The long ones stand for content. */
class ForgetTest {
    private static final int SAVED = 4_000;
    private static final int BEFORE = 3_000;
    private static final int WHOLE = Integer.MAX_VALUE;

    private ResultStore store;
    private long index = SAVED;
    private int appends;

    @BeforeEach
    void open(@TempDir Path dir) throws IOException {
        store = ResultStore.open(dir, TINY);
        fill(store, 0, SAVED);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void smallStepsAddUpToTheWholeAndEachAsksForACheckpoint() throws IOException {
        int steps = 0;
        long dropped = 0;
        for (boolean last = false; !last; steps++) {
            Forget.Step step = step(this::apply, BEFORE, 20_000);
            assertThat(store.wantsCheckpoint()).isTrue();
            store.checkpoint(index);
            assertThat(store.wantsCheckpoint()).isFalse();
            dropped += step.dropped();
            last = step.last();
        }

        assertThat(steps).isGreaterThan(5);
        assertThat(dropped).isEqualTo(BEFORE * 5 / 6);
        assertOnlyShortOnesAreGone(BEFORE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aStepThatFailsAtAnyEntryDropsNothingAndCanBeRepeated(int failing) throws IOException {
        Forget.Appender deposed = entry -> {
            if (appends++ == failing) {
                throw new IOException("deposed");
            }
            apply(entry);
        };

        assertThatThrownBy(() -> step(deposed, BEFORE, WHOLE)).hasMessage("deposed");
        assertOnlyShortOnesAreGone(0);
        step(this::apply, BEFORE, WHOLE);
        assertOnlyShortOnesAreGone(BEFORE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void anotherForgettingAtAnyEntryLosesNothingThatIsKept(int overtaken) throws IOException {
        Forget.Appender slow = entry -> {
            if (appends++ == overtaken) {
                step(this::apply, SAVED, WHOLE);
            }
            apply(entry);
        };

        step(slow, BEFORE, WHOLE);

        assertOnlyShortOnesAreGone(SAVED);
    }

    @Test
    void whatALeaderWithASlowClockSavesAfterTheScanIsNotDropped() throws IOException {
        Forget.Appender raced = entry -> {
            if (appends++ == 1) {
                store.apply(++index, entry(SAVED, SAVED + 6, 0));
            }
            apply(entry);
        };

        step(raced, 2 * SAVED, WHOLE);

        assertOnlyShortOnesAreGone(SAVED);
        assertThat(store.get(key(SAVED))).isEqualTo(value(SAVED));
    }

    private Forget.Step step(Forget.Appender log, long before, long bytes) throws IOException {
        return Forget.step(store, log, before, bytes, ForgetTest::isLong);
    }

    private static boolean isLong(Key key, byte[] value) {
        return value.length > 100;
    }

    private void apply(byte[] entry) throws IOException {
        store.apply(++index, ByteBuffer.wrap(entry));
    }

    private void assertOnlyShortOnesAreGone(int before) throws IOException {
        for (int i = 0; i < SAVED; i++) {
            assertThat(store.get(key(i))).isEqualTo(i >= before || isLong(key(i), value(i)) ? value(i) : null);
        }
    }
}
