package dev.knotwork.sim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code bin/simulate}. */
@Command(name = "simulate", description = "Plays scenarios on a simulated cluster, and checks the promises.")
public final class Simulate implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "Any of: ${COMPLETION-CANDIDATES}. Default: all.")
    private List<Scenario> scenarios = List.copyOf(EnumSet.complementOf(
            EnumSet.of(Scenario.NIGHT, Scenario.ROUGH_NIGHT, Scenario.FULL_NIGHT, Scenario.CUT_NIGHT)));

    @Option(names = "--seed", description = "The first seed. Default: 1.")
    private long seed = 1;

    @Option(names = "--seeds", description = "How many seeds to play. Default: 1.")
    private int seeds = 1;

    @Option(names = "--workers", description = "How many workers. Default: the scenario's own choice.")
    private int workers;

    @Option(names = "--trace", paramLabel = "REGEX", description = "Prints the faults, and the messages that match.")
    private @Nullable Pattern trace;

    @Option(names = "--help", usageHelp = true, description = "Shows this help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Simulate()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (seeds < 1 || workers < 0) {
            System.err.println("simulate: --seeds and --workers must be at least 1.");
            return 2;
        }
        return scenarios.stream().mapToInt(this::play).sum() == 0 ? 0 : 1;
    }

    /** Returns how many seeds failed. */
    private int play(Scenario scenario) {
        Map<String, List<Number>> figures = new LinkedHashMap<>();
        int failures = 0;
        long digest = 0;
        for (int i = 0; i < seeds; i++) {
            try {
                Trial trial = new Trial(scenario, seed + i, workers, trace).run();
                trial.figures.forEach((name, figure) ->
                        figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(figure));
                digest = 31 * digest + trial.digest();
            } catch (AssertionError failure) {
                failures++;
                System.out.println(failure.getMessage());
                if (failure.getCause() instanceof RuntimeException bug) {
                    bug.printStackTrace(System.out);
                }
            }
        }
        System.out.printf("%s: %d of %d seeds passed, history %016x%n", scenario, seeds - failures, seeds, digest);
        figures.forEach((name, values) -> System.out.printf("  %-56s %s%n", name, summary(values)));
        return failures;
    }

    private static String summary(List<Number> values) {
        values.sort(Comparator.comparingDouble(Number::doubleValue));
        return values.size() == 1
                ? values.getFirst().toString()
                : "median " + values.get(values.size() / 2) + ", " + values.getFirst() + " to " + values.getLast();
    }
}
