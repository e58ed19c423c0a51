package dev.knotwork.faults;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.faults.inject.Cancels;
import dev.knotwork.faults.inject.Nodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cancels",
        header = "Cancels runs that share calls while workers are killed, and checks every answer against plain Java.",
        description = "The functions catch exceptions and interrupts, and share caches and a slow class initializer.")
final class CancelsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NEW_DIR", description = "A new folder for the cluster.")
    Path dir = Path.of("");

    @Option(names = "--seed", paramLabel = "N", description = "Decides the calls and the moments. Default: a new one.")
    long seed = new Random().nextInt(1_000_000);

    @Option(names = "--rounds", paramLabel = "N", description = "Rounds of six runs. Default: ${DEFAULT-VALUE}.")
    int rounds = 12;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Files.exists(dir)) {
            throw new KnotworkException(dir + " exists. Name a new folder.");
        }
        System.out.println("Seed " + seed);
        ClusterShape shape = ClusterShape.of("--coordinators=1", "--workers=2", "--slots=16", "--worker-heap=1g");
        try (Nodes nodes = Nodes.start(dir, shape)) {
            Cancels cancels = new Cancels(nodes, new Random(seed));
            List<String> violations = cancels.inject(rounds);
            violations.forEach(System.out::println);
            System.out.printf(
                    "%s: %d answers checked, %d violations%n",
                    violations.isEmpty() ? "HELD" : "BROKEN", cancels.answersChecked(), violations.size());
            return violations.isEmpty() ? 0 : 1;
        }
    }
}
