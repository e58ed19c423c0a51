package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.BackupReport.State;
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackupSchedulesTest {
    private static final long MINUTE = TimeUnit.MINUTES.toNanos(1);

    private final Ledger ledger = new Ledger();
    private final BackupSchedules schedules = newLeaders();

    private BackupSchedules newLeaders() {
        return new BackupSchedules(ledger, this::write, 0);
    }

    private CompletableFuture<Boolean> write(Change change) {
        try {
            ledger.apply(ByteBuffer.wrap(Change.toEntry(List.of(change))));
            return CompletableFuture.completedFuture(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void hear(State state, String trouble, long now) {
        var _ = schedules.heard(new BackupReport("/mnt/backups", state, trouble), now);
    }

    @Test
    void silenceAndFailuresAreToldUntilTheScheduleIsEnded() {
        hear(State.STARTING, "", 0);
        assertThat(schedules.troubles(MINUTE)).isEmpty();
        String orders = Outlook.of(ledger).orders();

        hear(State.RUNNING, "", 0);
        assertThat(Outlook.of(ledger).orders()).isEqualTo(orders);
        assertThat(schedules.troubles(MINUTE / 4)).isEmpty();
        hear(State.STARTING, "", MINUTE);
        assertThat(schedules.troubles(MINUTE)).singleElement().asString().contains("/mnt/backups", "--every 0s");
        assertThat(newLeaders().troubles(MINUTE)).hasSize(1);

        hear(State.RUNNING, "It is full.", MINUTE);
        assertThat(schedules.troubles(MINUTE)).singleElement().asString().endsWith("It is full.");

        hear(State.ENDED, "", MINUTE);
        assertThat(schedules.troubles(2 * MINUTE)).isEmpty();
        assertThat(newLeaders().troubles(MINUTE)).isEmpty();
    }

    @Test
    void aRestoredClusterHasNoSchedule() {
        hear(State.RUNNING, "", 0);

        var _ = write(SaltBook.of(Recomputable.MENDED, 7));

        assertThat(newLeaders().troubles(MINUTE)).isEmpty();
    }
}
