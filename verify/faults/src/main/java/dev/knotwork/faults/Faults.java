package dev.knotwork.faults;

import static java.util.Objects.requireNonNullElse;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.faults.inject.Disks;
import dev.knotwork.faults.inject.Fault;
import dev.knotwork.faults.inject.Injector;
import dev.knotwork.faults.inject.Nodes;
import dev.knotwork.faults.inject.Upkeep;
import dev.knotwork.faults.load.Load;
import dev.knotwork.faults.load.Reread;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        header = "Checks the promises on a cluster of real processes, while its nodes fail under load.",
        description = "Starts five coordinators, two hubs and three workers, records a load while it injects faults,"
                + " reads everything again before and after a restart of all nodes, and gives a verdict on each promise."
                + " It exits 0 only if all held. The subcommands do the same for a cluster that is already running.",
        subcommands = {
            LoadCommand.class,
            RereadCommand.class,
            NoteCommand.class,
            CheckCommand.class,
            LostCallsCommand.class,
            CancelsCommand.class
        })
public final class Faults implements Callable<Integer> {
    private static final int SLOTS = 12;

    /** What {@code --upkeep} meets by default. */
    private static final List<Fault> UPKEEP_FAULTS = List.of(
            Fault.CHURN,
            Fault.BELATED_VALUE,
            Fault.KILL_LEADER,
            Fault.FREEZE_CHAIN,
            Fault.LOSE_DISKS,
            Fault.CORRUPT_FILES,
            Fault.KILL_ALL);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Shows this.")
    boolean help;

    @Option(names = "--seed", paramLabel = "N", description = "Decides the faults and the calls. Default: a new one.")
    long seed = new Random().nextInt(1_000_000);

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to go on. Default: until each fault has come once.")
    @Nullable
    Integer seconds;

    @Option(
            names = "--faults",
            paramLabel = "NAME",
            split = ",",
            description = "Any of: ${COMPLETION-CANDIDATES}. Default: all that fit --drives and --stripes.")
    List<Fault> faults = new ArrayList<>();

    @Option(
            names = "--drives",
            description = "Gives each coordinator a loop-mounted disk, and injects the faults from power-two on."
                    + " It needs root.")
    boolean drives;

    @Option(
            names = "--users",
            description =
                    "Adds three users to the load, with long ranges, plain loops, submitted runs and a slow client.")
    boolean users;

    @Option(
            names = "--upkeep",
            description =
                    "Takes backups and forgets results throughout, and restores the last backup. Without --faults,"
                            + " --seconds, --drives or this, such a run follows the first, on a new cluster.")
    boolean upkeep;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description =
                    "A new folder for the cluster and the record. Default: a temporary one, kept only on failure.")
    @Nullable
    Path dir;

    @Option(
            names = "--stripes",
            paramLabel = "N",
            description = "Processes that each coordinator spans. Default: ${DEFAULT-VALUE}.")
    int stripes = 1;

    @Option(names = "--hubs", paramLabel = "N", description = "Separate hubs. Default: ${DEFAULT-VALUE}.")
    int hubs = 2;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Workers, which share " + SLOTS + " slots or have one each. Default: ${DEFAULT-VALUE}.")
    int workers = 3;

    @Option(names = "--base-port", paramLabel = "P", description = "The first port, as for `up`. Default: free ones.")
    @Nullable
    Integer basePort;

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Faults()).setExecutionExceptionHandler((error, command, _) -> {
            if (!(error instanceof KnotworkException || error instanceof IOException)) {
                throw error;
            }
            command.getErr().println("faults: " + error.getMessage());
            return 1;
        });
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (dir != null && Files.exists(dir)) {
            throw new KnotworkException(dir + " exists. Name a new folder, since the harness damages what is in it.");
        }
        ClusterShape.requireRange("--workers", workers, 2, 100);
        boolean isWhole = faults.isEmpty() && seconds == null && !drives && !upkeep;
        if (upkeep && faults.contains(Fault.FORGET)) {
            throw new KnotworkException(
                    "forget cannot go with --upkeep, whose own cuts are later than the one that it needs.");
        }
        if (upkeep && !drives && faults.isEmpty()) {
            faults.addAll(UPKEEP_FAULTS);
        }
        if (drives && stripes > 1) {
            List<Fault> possible = List.of(Fault.POWER_TWO, Fault.POWER_ALL);
            if (!possible.containsAll(faults)) {
                throw new KnotworkException("With --stripes, --drives has only these faults: " + possible);
            }
            if (faults.isEmpty()) {
                faults.addAll(possible);
            }
        }
        if (faults.isEmpty()) {
            Stream.of(Fault.values())
                    .filter(it -> it != Fault.GAIN_STRIPES && it != Fault.CHURN && it != Fault.BELATED_VALUE)
                    .filter(it -> it.needsDrives() == drives && (stripes > 1 || !it.needsStripes()))
                    .forEach(faults::add);
        }
        for (Fault fault : faults) {
            if (fault.needsDrives() != drives) {
                throw new KnotworkException(fault + (drives ? " cannot go with --drives." : " needs --drives."));
            }
        }
        Path home = dir != null ? dir : Files.createTempDirectory("knotwork-faults-");
        int status = play(home, faults, upkeep);
        if (isWhole) {
            status = Math.max(status, play(home.resolve("upkeep"), UPKEEP_FAULTS, true));
        }
        if (status == 0 && dir == null) {
            Disks.delete(home);
        }
        return status;
    }

    /** One cluster, one load and one record. Returns the exit status. */
    private int play(Path home, List<Fault> round, boolean withUpkeep) throws IOException, InterruptedException {
        Path record = home.resolve("record");
        System.out.println("Seed " + seed + ". The nodes' logs and the record are in " + home);
        boolean complete;
        try (Nodes nodes = Nodes.start(home.resolve("cluster"), shape())) {
            if (drives) {
                nodes.moveToDrives(home.resolve("drives"));
            }
            complete = exercise(nodes, record, round, withUpkeep);
        }
        return Math.max(CheckCommand.report(record), complete ? 0 : 1);
    }

    /** Returns false if the cluster did not come back from a fault. The record then shows what was lost. */
    private boolean exercise(Nodes nodes, Path record, List<Fault> round, boolean withUpkeep)
            throws IOException, InterruptedException {
        if (round.contains(Fault.FORGET)) {
            Load.saveUnwanted(nodes.target());
        }
        Load load = Load.start(nodes.target(), record, seed);
        Instant began = Instant.now();
        Random random = new Random(seed);
        Injector injector = new Injector(nodes, load, random, (type, text) -> {
            new Recorder(record).note(type, text);
            if (type != Event.Type.LED) {
                System.out.printf(
                        "%4d s  %-6s  %s%n",
                        Duration.between(began, Instant.now()).toSeconds(), type, text);
            }
        });
        Upkeep chores = new Upkeep(nodes, record);
        try {
            try (load;
                    chores) {
                if (withUpkeep) {
                    chores.start();
                } else if (seconds == null || !round.contains(Fault.FORGET)) {
                    load.addTokens();
                }
                if (users) {
                    load.addUsers(nodes.newUser("analyst"), nodes.newUser("night"), nodes.newUser("dawdler"));
                }
                inject(injector, new ArrayList<>(round), random);
            }
            nodes.requireRunning();
            System.out.println("Reading everything again, and once more after a restart of all nodes.");
            Reread.all(nodes.target(), record);
            if (round.contains(Fault.BELATED_VALUE) && !withUpkeep) {
                System.out.println("Before that restart, the followers answer too.");
                injector.readFromFollowers(record);
            }
            nodes.killAll();
            nodes.restart();
            Reread.all(nodes.target(), record);
            if (round.contains(Fault.FORGET)) {
                injector.forgetWhileIdle();
                nodes.killAll();
                nodes.restart();
                Reread.large(nodes.target(), record);
            }
        } catch (KnotworkException e) {
            System.out.println("The run cannot go on. " + e.getMessage());
            Reread.all(nodes.target(), record);
            return false;
        }
        return !withUpkeep || restore(chores);
    }

    private static boolean restore(Upkeep chores) throws IOException, InterruptedException {
        System.out.println("Restoring the last backup, and reading again what is older.");
        try {
            chores.restoreAndReread();
            return true;
        } catch (KnotworkException e) {
            System.out.println("The restore has failed. " + e.getMessage());
            return false;
        }
    }

    private ClusterShape shape() {
        List<String> options = new ArrayList<>(List.of(
                "--stripes=" + stripes,
                "--shards=" + Math.ceilDiv(5, Math.max(1, stripes)),
                "--hubs=" + hubs,
                "--workers=" + workers,
                "--slots=" + Math.max(1, SLOTS / workers),
                "--worker-heap=1g"));
        if (basePort != null) {
            options.add("--base-port=" + basePort);
        }
        return ClusterShape.of(options.toArray(String[]::new));
    }

    private void inject(Injector injector, List<Fault> round, Random random) throws IOException, InterruptedException {
        Instant end = Instant.now().plusSeconds(requireNonNullElse(seconds, 0));
        for (int i = 0; seconds == null ? i < round.size() : Instant.now().isBefore(end); i++) {
            if (i % round.size() == 0) {
                Collections.shuffle(round, random);
            }
            injector.inject(round.get(i % round.size()));
        }
    }
}
