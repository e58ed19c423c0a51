package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunHistoryTest {
    private static Status.Run run(int id, String user) {
        return new Status.Run(
                "%016x".formatted(id), "a b", user, Status.State.FINISHED, 3, 3, 0, 9, 1000L * id, 0.5, 0);
    }

    @Test
    void runsStayUntilTheResultsOfTheirTimeAreForgottenAlsoThroughASnapshot() throws IOException {
        Ledger ledger = new Ledger();
        for (int id = 1; id <= 2 * Ledger.HISTORY; id++) {
            apply(ledger, Change.toEntry(List.of(RunHistory.row(run(id, "ann smith")))));
        }
        assertThat(ledger.history.after("", 1000)).hasSize(2 * Ledger.HISTORY).startsWith(run(1, "ann smith"));

        apply(ledger, Change.toEntry(List.of(SaltBook.of(Recomputable.FORGOTTEN, 100_000))));
        Ledger restored = new Ledger();
        for (byte[] entry : ledger.snapshot().toList()) {
            apply(restored, entry);
        }

        assertThat(restored.history.after("", 1000)).hasSize(501).startsWith(run(100, "ann smith"));
        assertThat(restored.history.after(run(598, "").id(), 1)).containsExactly(run(599, "ann smith"));
    }

    private static void apply(Ledger ledger, byte[] entry) throws IOException {
        ledger.apply(ByteBuffer.wrap(entry));
    }

    @Test
    void oneUsersManyRunsPushOutOnlyTheirOwn() {
        RunHistory history = new RunHistory(10_000);
        history.put(RunHistory.row(run(1, "night")));
        for (int id = 2; id < 1000; id++) {
            history.put(RunHistory.row(run(id, "loop")));
        }

        assertThat(history.after("", 1000))
                .hasSizeBetween(10, 40)
                .startsWith(run(1, "night"))
                .endsWith(run(999, "loop"));
    }
}
