package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/** A run that makes round after round of new nested calls, until it is told to end. */
final class LongRun {
    private final UserProgram program;
    private final int seed;
    private final Command command;

    /** How it ended. */
    record Ended(int rounds, Duration longestStall) {}

    /** Returns once it has finished a round. */
    LongRun(HandCluster cluster, UnaryOperator<List<String>> build, UserProgram program, int seed) throws IOException {
        this.program = program;
        this.seed = seed;
        command = cluster.knotwork(build, "client", "run", program.jar(), seed, Integer.MAX_VALUE);
        awaitProgress();
    }

    static UserProgram program() throws IOException {
        return UserProgram.named("Rounds");
    }

    /** Waits for a round that began after this call. */
    void awaitProgress() {
        long before = command.outSoFar().lines().count();
        await().atMost(Command.LIMIT)
                .until(() -> !command.process().isAlive()
                        || command.outSoFar().lines().count() > before + 1);
        assertThat(command.process().isAlive()).as(command.errSoFar()).isTrue();
    }

    /** Ends it, and checks each round's digest against plain Java's. */
    Ended end() throws IOException, InterruptedException {
        command.process().getOutputStream().write('\n');
        command.process().getOutputStream().flush();
        Command.Result result = command.await();
        int rounds = (int) result.output().lines().count();
        assertThat(result.output()).isEqualTo(program.plainOutput(seed, rounds));
        long stall = Long.parseLong(result.err().replaceAll("(?s).*Longest round: (\\d+) ms.*", "$1"));
        System.out.println("Run " + seed + " had " + rounds + " rounds, and the longest took " + stall + " ms.");
        return new Ended(rounds, Duration.ofMillis(stall));
    }
}
