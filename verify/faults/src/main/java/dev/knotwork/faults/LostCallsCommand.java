package dev.knotwork.faults;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.faults.check.Restarts;
import dev.knotwork.faults.check.Verdict;
import dev.knotwork.faults.inject.LostCalls;
import dev.knotwork.faults.inject.Nodes;
import dev.knotwork.faults.load.FullStream;
import dev.knotwork.faults.record.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "lost-calls",
        header = "Times each lost call's restart, while a client keeps the cluster full of calls of 1.5 s.",
        description = "It kills workers one by one, then one with its hub and the control leader, and then freezes"
                + " four of the five in turn.")
final class LostCallsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NEW_DIR", description = "A new folder for the cluster and the record.")
    Path dir = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Files.exists(dir)) {
            throw new KnotworkException(dir + " exists. Name a new folder.");
        }
        Path record = Files.createDirectories(dir.resolve("record"));
        ClusterShape shape = ClusterShape.of("--hubs=2", "--workers=5", "--slots=8", "--worker-heap=1g");
        List<Restarts.Loss> losses;
        try (Nodes nodes = Nodes.start(dir.resolve("cluster"), shape);
                var _ = new FullStream(nodes.target(), record)) {
            losses = new LostCalls(nodes).inject();
        }
        Verdict verdict = Restarts.verdict(History.read(record).calls(), losses);
        System.out.println(verdict.report());
        return verdict.result() == Verdict.Result.HELD ? 0 : 1;
    }
}
