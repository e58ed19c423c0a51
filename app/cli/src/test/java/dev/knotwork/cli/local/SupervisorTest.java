package dev.knotwork.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The real supervisor, over a shell that stands in for the JVM. */
@Timeout(60)
class SupervisorTest {
    /** Asks to be replaced, as a worker does once it has started, and prints its process id. */
    private static final String WORKER = "printf 1 1<>/proc/self/fd/3; echo $$; exec sleep 100";

    private Process supervisor;
    private BufferedReader output;

    @AfterEach
    void stop() {
        supervisor.destroyForcibly();
    }

    @Test
    void aWorkerThatCrashesIsReplaced() throws Exception {
        start(WORKER);
        long first = nextWorker();
        signal("USR1", first);
        assertThat(nextWorker()).isNotEqualTo(first);
    }

    @Test
    void soIsOneThatTheKernelKillsForMemoryButNotTheNextThatSomebodyElseKills(@TempDir Path dir) throws Exception {
        Path counts = Files.writeString(dir.resolve("vmstat"), "pgfault 9\noom_kill 3\n");
        start(
                Jvm.supervisor().stream()
                        .map(word -> word.replace("/proc/vmstat", "" + counts))
                        .toList(),
                WORKER);
        long first = nextWorker();
        Files.writeString(counts, "pgfault 10\noom_kill 4\n");
        signal("KILL", first);

        signal("KILL", nextWorker());
        assertThat(supervisor.waitFor()).isEqualTo(128 + 9);
    }

    @Test
    void aWorkerThatFailsBeforeItHasStartedIsNot() throws Exception {
        start("exit 2");
        assertThat(supervisor.waitFor()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"KILL, false", "KILL, true", "TERM, true"})
    void aSignalToStopEndsBoth(String signal, boolean toSupervisor) throws Exception {
        start(WORKER);
        long worker = nextWorker();
        signal(signal, toSupervisor ? supervisor.pid() : worker);
        supervisor.waitFor();
        awaitState(worker, "Z");
    }

    @Test
    void freezingTheSupervisorFreezesTheWorker() throws Exception {
        start(WORKER);
        long worker = nextWorker();
        signal("STOP", supervisor.pid());
        awaitState(worker, "T");
        signal("CONT", supervisor.pid());
        awaitState(worker, "S");
    }

    private void start(String worker) throws IOException {
        start(Jvm.supervisor(), worker);
    }

    private void start(List<String> script, String worker) throws IOException {
        List<String> command = new ArrayList<>(script);
        command.addAll(List.of("bash", "-c", worker));
        supervisor = new ProcessBuilder(command).start();
        output = supervisor.inputReader();
    }

    private long nextWorker() throws IOException {
        return Long.parseLong(output.readLine());
    }

    private static void signal(String signal, long pid) throws Exception {
        assertThat(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid)
                        .start()
                        .waitFor())
                .isZero();
    }

    private static void awaitState(long pid, String state) {
        assertThat(Polling.until(Duration.ofSeconds(30), () -> stateOf(pid).equals(state)))
                .isTrue();
    }

    /** A process that has gone counts as a zombie. */
    private static String stateOf(long pid) {
        try {
            return Files.readString(Path.of("/proc/" + pid + "/stat")).split(" ", -1)[2];
        } catch (IOException _) {
            return "Z";
        }
    }
}
