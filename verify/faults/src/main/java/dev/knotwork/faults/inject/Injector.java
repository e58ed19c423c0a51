package dev.knotwork.faults.inject;

import static dev.knotwork.faults.record.Event.Type.FAULT;
import static dev.knotwork.faults.record.Event.Type.FORGOT;
import static dev.knotwork.faults.record.Event.Type.HEALED;
import static dev.knotwork.faults.record.Event.Type.OUTAGE;
import static dev.knotwork.faults.record.Event.Type.PAUSED;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.faults.load.Load;
import dev.knotwork.faults.load.Reread;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.workload.Quarry;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Injects one fault at a time, and undoes it. */
public final class Injector {
    /** Each stripe is five more processes on this machine. */
    private static final int MOST_STRIPES = 16;

    /** Longer than P4 allows, so that neither a thaw nor a restart can stand in for reassignment. */
    static final Duration LOST = Duration.ofSeconds(11);

    static final Duration LONG_OUTAGE = Duration.ofSeconds(16);
    private static final Duration BRIEF = Duration.ofSeconds(3);

    /** Enough for a quarry to see that it is released, and too little for its worker to leave a silent hub. */
    private static final Duration TIME_TO_END = Duration.ofMillis(500);

    private static final int CHURN_KILLS = 10;
    private static final Duration CHURN_PERIOD = Duration.ofSeconds(2);

    /** {@code forget} cuts at the start of an open run, unless the command takes longer to start than the age that it is given. */
    private static final Duration LEAST_AGE = Duration.ofSeconds(30);

    private static final String FIRST_ANSWERS = "--first-answers";
    private static final Pattern CUT = Pattern.compile("saved before (\\S+Z)");

    /** What the next {@code forget} is asked to spare. */
    private Instant sparedSince = Instant.now();

    private boolean hasForgotten;

    private final Nodes nodes;
    private final Load load;
    private final Random random;
    private final BiConsumer<Event.Type, String> notes;

    public Injector(Nodes nodes, Load load, Random random, BiConsumer<Event.Type, String> notes) {
        this.nodes = nodes;
        this.load = load;
        this.random = random;
        this.notes = notes;
    }

    public void inject(Fault fault) throws IOException, InterruptedException {
        Thread.sleep(1000 + random.nextInt(2000));
        nodes.requireRunning();
        Status status = nodes.target().status();
        List<LocalNode> coordinators = leaderFirst(status);
        List<LocalNode> workers = shuffled("worker");
        LocalNode leader = coordinators.getFirst();
        LocalNode worker = workers.getFirst();
        LocalNode hub = hubOf(worker, status);
        List<LocalNode> chain = Stream.of(worker, hub, leader).distinct().toList();
        switch (fault) {
            case KILL_WORKER -> kill(fault, List.of(worker), LOST);
            case FREEZE_WORKER -> freeze(fault, List.of(worker), LOST);
            case PAUSE_WORKER -> pause(fault, List.of(worker));
            case PAUSE_HUB -> pause(fault, List.of(hub));
            case LIMP_WORKER, STARVE_WORKER -> sicken(fault, worker);
            case LIMP_HUB -> sicken(fault, hub);
            case LIMP_LEADER, STARVE_LEADER -> sicken(fault, leader);
            case HALTING_CALL -> {
                note(FAULT, fault, List.of());
                load.callHalting();
            }
            case KILL_HOLDER -> new Hunt(nodes, load.startQuarry(), notes).run();
            case KILL_HUB -> kill(fault, List.of(hub), LOST);
            case FREEZE_HUB -> freeze(fault, List.of(hub), LOST);
            case KILL_LEADER -> kill(fault, List.of(leader), LOST);
            case FREEZE_LEADER -> freeze(fault, List.of(leader), LOST);
            case KILL_CHAIN -> kill(fault, chain, LOST);
            case FREEZE_CHAIN -> freeze(fault, chain, LOST);
            case STOP_GENTLY -> {
                note(FAULT, fault, chain.subList(1, chain.size()));
                nodes.end("TERM", chain.subList(1, chain.size()));
            }
            case LEAVE_MINIMUM ->
                kill(
                        fault,
                        Stream.of(
                                        wholeOf(coordinators.subList(0, 2), status),
                                        shuffled("hub"),
                                        workers.subList(1, workers.size()))
                                .flatMap(List::stream)
                                .toList(),
                        LOST);
            case LOSE_DISKS, CORRUPT_FILES, TEAR_FILES -> damage(fault, coordinators.subList(0, 2));
            case OLD_DISK, OLD_DISK_TRIMMED, ROLL_BACK_DISK -> turnBack(fault, leader, coordinators.getLast());
            case LOSE_LOG_END, OLD_IMAGE -> harmInBareMajority(fault, coordinators);
            case DAMAGE_IN_COPY -> damageInCopy(fault, stripes(status).getFirst());
            case KILL_ALL -> {
                note(OUTAGE, fault, List.of());
                nodes.end("KILL", nodes.all());
                nodes.restart();
                note(HEALED, fault, List.of());
            }
            case NO_MAJORITY -> removeMajority(fault, coordinators.subList(0, 3));
            case LOSE_HOLDERS -> loseHolders(fault, status);
            case FORGET -> forgetUnderLoad(leader, status);
            case BELATED_VALUE -> withholdValue(fault);
            case CHURN -> churn(fault);
            case GAIN_STRIPES -> {
                note(OUTAGE, fault, List.of());
                nodes.gainStripes(Math.min(2 * status.stripes(), MOST_STRIPES));
                note(HEALED, fault, List.of());
            }
            case KILL_COORDINATORS -> kill(fault, wholeOf(coordinators.subList(0, 2), status), LOST);
            case FREEZE_COORDINATORS -> freeze(fault, wholeOf(coordinators.subList(0, 2), status), LOST);
            case WIPE_COORDINATORS -> damage(fault, wholeOf(coordinators.subList(0, 2), status));
            case TWO_IN_EACH_STRIPE -> wipeAndFreezeInEachStripe(fault, status);
            default -> new DriveFaults(nodes, load, random, notes).inject(fault, coordinators, status);
        }
        nodes.restart();
    }

    private void kill(Fault fault, List<LocalNode> victims, Duration time) throws IOException, InterruptedException {
        note(FAULT, fault, victims);
        nodes.end("KILL", victims);
        Thread.sleep(time);
    }

    private void churn(Fault fault) throws IOException, InterruptedException {
        for (int i = 0; i < CHURN_KILLS; i++) {
            Instant next = Instant.now().plus(CHURN_PERIOD);
            kill(fault, shuffled("worker").subList(0, 1), Duration.ZERO);
            nodes.restart();
            Thread.sleep(Duration.between(Instant.now(), next));
        }
    }

    private void withholdValue(Fault fault) throws IOException, InterruptedException {
        Quarry quarry = load.startBelated();
        List<LocalNode> worker = List.of(new Hunt(nodes, quarry, notes).awaitHolder());
        List<LocalNode> hub = List.of(hubOf(worker.getFirst(), nodes.target().status()));
        note(FAULT, fault, hub);
        nodes.signal("STOP", hub);
        quarry.release();
        Thread.sleep(TIME_TO_END);
        note(FAULT, fault, worker);
        nodes.signal("STOP", worker);
        // A hub that thawed would read the winning value from its old link, and tell the worker before it could offer
        // its own.
        kill(fault, hub, LOST);
        nodes.signal("CONT", worker);
    }

    /**
     * Reads while each two coordinators in turn are frozen, so that every shard's followers answer. None is restarted, since one that
     * replays its log decides again which values have lost. The other nodes are, to empty their caches.
     */
    public void readFromFollowers(Path record) throws IOException, InterruptedException {
        for (List<LocalNode> pair : stripes(nodes.target().status()).stream()
                .flatMap(stripe -> stripe.stream().gather(Gatherers.windowFixed(2)))
                .toList()) {
            nodes.end(
                    "KILL",
                    Stream.concat(nodes.running("worker").stream(), nodes.running("hub").stream())
                            .toList());
            nodes.restart();
            nodes.signal("STOP", pair);
            try {
                Reread.all(nodes.target(), record);
            } finally {
                nodes.signal("CONT", pair);
            }
            nodes.restart();
        }
    }

    private void freeze(Fault fault, List<LocalNode> victims, Duration time) throws IOException, InterruptedException {
        note(FAULT, fault, victims);
        suspend(victims, time);
    }

    private void pause(Fault fault, List<LocalNode> victims) throws IOException, InterruptedException {
        note(PAUSED, fault, victims);
        suspend(victims, Duration.ofMillis(2500 + random.nextInt(450)));
    }

    private void sicken(Fault fault, LocalNode victim) throws IOException, InterruptedException {
        note(FAULT, fault, List.of(victim));
        long pid = victim.process().orElseThrow().pid();
        if (fault == Fault.STARVE_WORKER || fault == Fault.STARVE_LEADER) {
            Sickness.starve(pid, LONG_OUTAGE, random);
        } else {
            Sickness.limp(pid, LONG_OUTAGE);
        }
        nodes.target().status().sick().forEach(node -> notes.accept(FAULT, node.sentence()));
    }

    private void suspend(List<LocalNode> victims, Duration time) throws IOException, InterruptedException {
        nodes.signal("STOP", victims);
        Thread.sleep(time);
        nodes.signal("CONT", victims);
    }

    private void damage(Fault fault, List<LocalNode> victims) throws IOException, InterruptedException {
        kill(fault, victims, BRIEF);
        for (LocalNode victim : victims) {
            switch (fault) {
                case CORRUPT_FILES -> notes.accept(FAULT, victim.name() + ": " + Disks.corrupt(victim, random));
                case TEAR_FILES -> notes.accept(FAULT, victim.name() + ": " + Disks.tear(victim, random));
                default -> Disks.wipe(victim);
            }
        }
    }

    private void loseHolders(Fault fault, Status status) throws IOException, InterruptedException {
        List<LocalNode> stripe = stripes(status).get(random.nextInt(status.stripes()));
        // The holders of a stripe's shard n are its machine n and the next two.
        int shard = random.nextInt(status.shards().size() / status.stripes());
        List<LocalNode> holders = new ArrayList<>(IntStream.range(shard, shard + 3)
                .mapToObj(place -> stripe.get(place % stripe.size()))
                .toList());
        Collections.shuffle(holders, random);
        List<LocalNode> frozen = holders.subList(0, 1);
        note(OUTAGE, fault, frozen);
        nodes.signal("STOP", frozen);
        damage(fault, holders.subList(1, 3));
        restartAndThaw(fault, frozen);
    }

    private void harmInBareMajority(Fault fault, List<LocalNode> coordinators)
            throws IOException, InterruptedException {
        LocalNode victim = coordinators.getFirst();
        List<LocalNode> frozen = coordinators.subList(1, 3);
        Path image = fault == Fault.OLD_IMAGE ? snapshot(victim) : null;
        kill(fault, coordinators.subList(3, coordinators.size()), LOST);
        note(OUTAGE, fault, frozen);
        nodes.signal("STOP", frozen);
        kill(fault, List.of(victim), Duration.ZERO);
        if (image != null) {
            Disks.rollBack(victim, image);
        } else {
            notes.accept(FAULT, victim.name() + ": " + Disks.loseLogEnds(victim, random));
        }
        restartAndThaw(fault, frozen);
    }

    /** The first shard is led by the first machine, and held by the next two as well. */
    private void damageInCopy(Fault fault, List<LocalNode> stripe) throws IOException, InterruptedException {
        LocalNode leader = stripe.getFirst();
        Ballast.saveUntilTrimmed(load, leader);
        notes.accept(FAULT, leader.name() + ": " + Disks.corruptOldResults(leader, random));
        for (LocalNode holder : stripe.subList(1, 3)) {
            damage(fault, List.of(holder));
            nodes.restart();
        }
    }

    /** A restart returns only once all have caught up, which they cannot before the thaw. */
    private void restartAndThaw(Fault fault, List<LocalNode> frozen) throws IOException, InterruptedException {
        FutureTask<Void> thaw = new FutureTask<>(() -> {
            Thread.sleep(LONG_OUTAGE);
            nodes.signal("CONT", frozen);
            note(HEALED, fault, List.of());
            return null;
        });
        Thread.ofPlatform().start(thaw);
        nodes.restart();
        try {
            thaw.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        }
    }

    private void wipeAndFreezeInEachStripe(Fault fault, Status status) throws IOException, InterruptedException {
        List<LocalNode> wiped = new ArrayList<>();
        List<LocalNode> frozen = new ArrayList<>();
        for (List<LocalNode> stripe : stripes(status)) {
            int first = random.nextInt(stripe.size());
            wiped.add(stripe.get(first));
            frozen.add(stripe.get((first + random.nextInt(1, stripe.size())) % stripe.size()));
        }
        note(FAULT, fault, frozen);
        nodes.signal("STOP", frozen);
        damage(fault, wiped);
        Thread.sleep(LOST);
        nodes.signal("CONT", frozen);
    }

    /** The copy is taken while the node is frozen, as a snapshot of its disk would be. */
    private Path snapshot(LocalNode node) throws IOException, InterruptedException {
        nodes.signal("STOP", List.of(node));
        Path copy = Disks.copy(node);
        nodes.signal("CONT", List.of(node));
        return copy;
    }

    private void turnBack(Fault fault, LocalNode victim, LocalNode peer) throws IOException, InterruptedException {
        Path copy = snapshot(victim);
        Thread.sleep(BRIEF);
        if (fault == Fault.OLD_DISK_TRIMMED) {
            Ballast.saveUntilTrimmed(load, peer);
        }
        kill(fault, List.of(victim), Duration.ZERO);
        if (fault == Fault.ROLL_BACK_DISK) {
            Disks.rollBack(victim, copy);
        } else {
            Disks.restore(victim, copy);
        }
    }

    /** Frozen nodes are back the moment that they thaw, whereas killed ones must start first. */
    private void removeMajority(Fault fault, List<LocalNode> victims) throws IOException, InterruptedException {
        note(OUTAGE, fault, List.of());
        if (random.nextBoolean()) {
            freeze(fault, victims, LONG_OUTAGE);
        } else {
            kill(fault, victims, LONG_OUTAGE);
            nodes.restart();
        }
        note(HEALED, fault, List.of());
    }

    /** Only with no run open does {@code forget} free content too. */
    public void forgetWhileIdle() throws IOException, InterruptedException {
        forget(leaderFirst(nodes.target().status()).getFirst(), "--wait=2m", FIRST_ANSWERS);
        nodes.restart();
    }

    /** A cut among the load's first answers would rightly have later ones refused, so only the first, which is before them, frees any. */
    private void forgetUnderLoad(LocalNode leader, Status status) throws IOException, InterruptedException {
        if (hasForgotten) {
            forget(leader);
            return;
        }
        hasForgotten = true;
        Instant opened = Instant.ofEpochMilli(status.runs().stream()
                .mapToLong(Status.Run::startedMillis)
                .reduce(sparedSince.toEpochMilli(), Math::min));
        sparedSince = opened;
        Thread.sleep(Duration.between(Instant.now(), opened.plus(LEAST_AGE)));
        Instant cut = forget(leader, FIRST_ANSWERS);
        if (cut.isAfter(opened)) {
            throw new KnotworkException("forget cut at " + cut + ", through a run that is open since " + opened + ".");
        }
    }

    /** The kill comes once it has printed a line. Returns the cut. */
    private Instant forget(LocalNode leader, String... options) throws IOException, InterruptedException {
        Instant began = Instant.now();
        long age = Duration.between(sparedSince, began).toSeconds();
        List<String> command = new ArrayList<>(List.of("forget", "--older-than=" + age + "s"));
        command.addAll(List.of(options));
        Process forget = nodes.command(command.toArray(String[]::new));
        List<String> output =
                new ArrayList<>(forget.inputReader().lines().limit(1).toList());
        kill(Fault.FORGET, List.of(leader), BRIEF);
        forget.inputReader().lines().forEach(output::add);
        Matcher cut = CUT.matcher(output.toString());
        if (forget.waitFor() != 0 || !cut.find()) {
            throw new KnotworkException("forget failed: " + output);
        }
        if (command.contains(FIRST_ANSWERS)) {
            notes.accept(FORGOT, cut.group(1) + " " + began);
        }
        // Content that was kept counts as newly saved, so the next cut must be later to free any.
        sparedSince = Instant.now();
        notes.accept(
                FAULT,
                String.join(
                        " ",
                        output.stream().filter(line -> line.startsWith("F")).toList()));
        return Instant.parse(cut.group(1));
    }

    /** The machines of one stripe in a random order, but for the first, which leads control or a shard. */
    private List<LocalNode> leaderFirst(Status status) {
        Status.Shard shard = status.shards().get(random.nextInt(status.shards().size()));
        String leader = random.nextBoolean() ? status.controlLeader() : shard.leader();
        List<LocalNode> coordinators = shuffled("coordinator");
        stripes(status).stream()
                .filter(stripe -> stripe.stream().anyMatch(node -> node.name().equals(leader)))
                .findFirst()
                .ifPresentOrElse(
                        coordinators::retainAll,
                        () -> coordinators.retainAll(stripes(status).getFirst()));
        coordinators.sort(
                (a, b) -> Boolean.compare(b.name().equals(leader), a.name().equals(leader)));
        return coordinators;
    }

    private List<List<LocalNode>> stripes(Status status) {
        int machines = status.coordinators().size();
        return nodes.all().stream()
                .limit(machines)
                .gather(Gatherers.windowFixed(machines / status.stripes()))
                .toList();
    }

    /** All the machines of the coordinators that these belong to. */
    private List<LocalNode> wholeOf(List<LocalNode> some, Status status) {
        List<List<LocalNode>> stripes = stripes(status);
        return some.stream()
                .map(node -> nodes.all().indexOf(node) % stripes.getFirst().size())
                .flatMap(place -> stripes.stream().map(stripe -> stripe.get(place)))
                .toList();
    }

    private LocalNode hubOf(LocalNode worker, Status status) {
        List<LocalNode> separate = shuffled("hub");
        List<LocalNode> hubs = separate.isEmpty() ? shuffled("coordinator") : separate;
        return hubs.stream()
                .filter(hub -> status.workers().stream()
                        .anyMatch(it ->
                                it.name().equals(worker.name()) && it.hub().equals(hub.name())))
                .findFirst()
                .orElse(hubs.getFirst());
    }

    private List<LocalNode> shuffled(String role) {
        List<LocalNode> some = new ArrayList<>(nodes.running(role));
        Collections.shuffle(some, random);
        return some;
    }

    private void note(Event.Type type, Fault fault, List<LocalNode> victims) {
        notes.accept(type, fault.on(victims));
    }
}
