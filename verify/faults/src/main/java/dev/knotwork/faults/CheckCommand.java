package dev.knotwork.faults;

import dev.knotwork.faults.check.Checker;
import dev.knotwork.faults.check.Verdict;
import dev.knotwork.faults.record.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        header = "Checks a record against each promise.",
        description = "First copy the record's folder from each worker's machine to anywhere under DIR.")
final class CheckCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The record's folder.")
    Path dir = Path.of("");

    @Override
    public Integer call() throws IOException {
        return report(dir);
    }

    /** Prints the verdicts, and returns the exit status. */
    static int report(Path dir) throws IOException {
        List<Verdict> verdicts = Checker.check(History.read(dir));
        verdicts.forEach(verdict -> System.out.println(verdict.report()));
        return verdicts.stream().allMatch(verdict -> verdict.result() == Verdict.Result.HELD) ? 0 : 1;
    }
}
