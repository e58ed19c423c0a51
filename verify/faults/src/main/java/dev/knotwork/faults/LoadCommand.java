package dev.knotwork.faults;

import dev.knotwork.faults.load.Load;
import dev.knotwork.faults.load.Reread;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        header = "Loads a running cluster and records the calls, while you inject faults.",
        description = "It overloads the cluster now and then. At the end it waits for accepted calls, and reads"
                + " everything again, so heal the cluster by then.")
final class LoadCommand implements Callable<Integer> {
    @Mixin
    RecordOptions options = new RecordOptions();

    @Option(names = "--seed", paramLabel = "N", description = "Decides the calls. Default: a new one.")
    long seed = new Random().nextInt(1_000_000);

    @Option(names = "--seconds", paramLabel = "N", description = "How long to go on. Default: ${DEFAULT-VALUE}.")
    int seconds = 120;

    @Option(
            names = "--scale",
            description = "Adds trees twelve deep that fill every slot, 22,000 requests for one key, and then 70,000"
                    + " for another. Kill the worker that it names. The load lasts at least until those have ended.")
    boolean scale;

    @Option(
            names = "--content",
            description = "Adds parents that pass new Refs to children on many workers, about 5 MB a second, so that"
                    + " workers serve content to each other.")
    boolean content;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Load load = Load.start(options.target(), options.dir, seed)) {
            System.out.println("The load has begun, with seed " + seed + ".");
            load.addTokens();
            if (content) {
                load.addSharedContent();
            }
            Duration needed = scale ? load.addScale() : Duration.ZERO;
            Thread.sleep(Duration.ofSeconds(Math.max(seconds, needed.toSeconds())));
        }
        Reread.all(options.target(), options.dir);
        System.out.println("The load has ended.");
        return 0;
    }
}
