package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLink;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Breaks things, and mends each after a while. */
public final class Faults {
    public enum Kind {
        /** The process dies and its connections close. */
        KILL,
        /** The process dies and nobody is told. */
        POWER_LOSS,
        /** A worker is told to drain, and stops when it has. Any other process is killed. */
        STOP,
        PAUSE,
        /** The machines reach only each other. */
        PARTITION,
        /** The machines lose touch with one coordinator, which the others still reach. */
        CUT,
        MUTE,
        DEAF,
        DELAY,
        /** One connection is reset. */
        RESET,
        /** Some group elects a new leader for no reason. */
        ELECTION,
        /** The process runs for a tenth of the time or less, in pauses that are too short for a silence. */
        LIMP,
        /** The machine gets a tenth of its cores or less. */
        STARVE,
        /** A tenth of its packets are lost, and sent again. */
        LOSSY,
        /** Its packets take up to a few hundred milliseconds. */
        LAG,
        /** Its cores have a tenth of their speed. */
        SLOW
    }

    /** Those after which a node is slow, but never silent for long. */
    public static final List<Kind> CREEPING = List.of(Kind.LIMP, Kind.STARVE, Kind.LOSSY, Kind.LAG, Kind.SLOW);

    public static final List<Kind> ABRUPT =
            Stream.of(Kind.values()).filter(kind -> !CREEPING.contains(kind)).toList();

    private static final List<Kind> LASTING =
            List.of(Kind.KILL, Kind.POWER_LOSS, Kind.PAUSE, Kind.PARTITION, Kind.CUT, Kind.MUTE, Kind.DEAF);

    private final World world;
    private final Clock clock;
    private final Consumer<String> log;
    private long mendedAt;
    private int count;

    public Faults(World world, Consumer<String> log) {
        this.world = world;
        this.log = log;
        clock = world.clock;
    }

    /** When the last fault so far ends. */
    public long mendedAt() {
        return mendedAt;
    }

    public int count() {
        return count;
    }

    /** Strikes one machine or several, of any role. */
    public void strikeAtRandom(List<Kind> kinds) {
        List<Machine> all = Stream.concat(world.servers().stream(), world.workerMachines.stream())
                .toList();
        List<Machine> role = switch (clock.random.nextInt(8)) {
            case 0, 1, 2 -> world.workerMachines;
            case 3, 4 -> world.servers();
            case 5 -> clock.pick(world.groups).leader().map(List::of).orElse(all);
            case 6 -> world.clients.stream().map(client -> client.machine).toList();
            default -> all;
        };
        Set<Machine> victims = new LinkedHashSet<>();
        for (long i = clock.oneIn(3) ? clock.spread(1, 2L * role.size()) : 1; i > 0; i--) {
            victims.add(clock.pick(role));
        }
        strike(clock.pick(kinds), List.copyOf(victims), clock.spread(20 * MILLIS, 15 * SECONDS));
    }

    /** Takes away as much as the cluster must be able to do without. Returns what mends it. */
    public Runnable strikeForGood() {
        Kind kind = clock.pick(LASTING);
        Set<Machine> victims = new LinkedHashSet<>();
        int coordinators = world.stripes.coordinators();
        int[] lost = clock.random.ints(2, 0, coordinators).toArray();
        for (int stripe = 0; stripe < world.stripes.count(); stripe++) {
            // Mostly two whole coordinators, but each stripe can do without any two.
            if (stripe > 0 && clock.oneIn(4)) {
                lost = clock.random.ints(2, 0, coordinators).toArray();
            }
            for (int i : lost) {
                victims.add(world.stripe(stripe).get(i));
            }
        }
        world.hubs.stream().filter(_ -> clock.oneIn(2)).forEach(victims::add);
        world.workerMachines.stream().skip(1).filter(_ -> clock.oneIn(2)).forEach(victims::add);
        return strike(kind, List.copyOf(victims));
    }

    /** Parts some machines from the rest for good. Each machine drops the other side's packets from its own moment. */
    public void spread(List<Machine> few, ToLongFunction<Machine> delay) {
        world.oracle.allowReruns();
        announce("A partition begins to spread around " + few, true);
        List<Machine> servers = world.servers();
        List<Machine> all = Stream.of(
                        servers.stream(),
                        world.workerMachines.stream(),
                        world.clients.stream().map(client -> client.machine))
                .flatMap(machines -> machines)
                .toList();
        for (Machine machine : all) {
            clock.after(delay.applyAsLong(machine), () -> {
                log.accept("The partition reaches " + machine);
                for (Machine other : servers.contains(machine) ? all : servers) {
                    if (few.contains(machine) != few.contains(other)) {
                        machine.cutFrom.add(other);
                        other.cutFrom.add(machine);
                    }
                }
            });
        }
    }

    public void strike(Kind kind, List<Machine> victims, long nanos) {
        mendedAt = Math.max(mendedAt, clock.now() + nanos);
        clock.after(nanos, strike(kind, victims));
    }

    private Runnable strike(Kind kind, List<Machine> victims) {
        world.oracle.allowReruns();
        count++;
        long side = 1L << (count % Long.SIZE);
        Machine other = clock.pick(world.coordinators);
        String what = kind + " " + victims + (kind == Kind.CUT ? " from " + other : "");
        boolean ofServers = kind == Kind.ELECTION || kind == Kind.CUT || !world.workerMachines.containsAll(victims);
        announce(what, ofServers);
        List<Runnable> mends = victims.stream()
                .map(victim -> strike(kind, victim, side, other))
                .toList();
        return () -> {
            announce("End of " + what, ofServers);
            mends.forEach(Runnable::run);
        };
    }

    private void announce(String what, boolean ofServers) {
        log.accept(what);
        if (ofServers) {
            world.orphans.startOver();
        }
    }

    /** Returns what mends it. */
    private Runnable strike(Kind kind, Machine victim, long side, Machine other) {
        return switch (kind) {
            case KILL, POWER_LOSS -> {
                victim.powered &= kind == Kind.KILL;
                victim.kill();
                yield victim::restart;
            }
            case STOP -> {
                ScriptedWorker worker = victim.nodes.isEmpty() ? null : world.workers.get(victim.nodes.getFirst());
                if (worker == null) {
                    victim.kill();
                } else {
                    worker.drain(clock.spread(10 * MILLIS, 10 * SECONDS));
                }
                yield () -> {
                    if (worker != null && worker.node.isAlive()) {
                        victim.kill();
                    }
                    victim.restart();
                };
            }
            case PAUSE -> {
                List<Node> nodes = List.copyOf(victim.nodes);
                nodes.forEach(Node::pause);
                yield () -> nodes.forEach(Node::resume);
            }
            case PARTITION -> {
                victim.sides ^= side;
                yield () -> victim.sides ^= side;
            }
            case CUT -> {
                victim.cutFrom.add(other);
                other.cutFrom.add(victim);
                yield () -> {
                    victim.cutFrom.remove(other);
                    other.cutFrom.remove(victim);
                };
            }
            case MUTE -> {
                victim.mute++;
                yield () -> victim.mute--;
            }
            case DEAF -> {
                victim.deaf++;
                yield () -> victim.deaf--;
            }
            case DELAY, LAG -> {
                long delay = kind == Kind.LAG
                        ? clock.spread(100 * MILLIS, 300 * MILLIS)
                        : clock.spread(5 * MILLIS, 2 * SECONDS);
                victim.delay += delay;
                yield () -> victim.delay -= delay;
            }
            case LIMP -> new Limp(clock, victim)::end;
            case STARVE -> {
                int more = (int) clock.spread(9, 30);
                victim.starvation += more;
                yield () -> victim.starvation -= more;
            }
            case SLOW -> {
                victim.slowCores++;
                yield () -> victim.slowCores--;
            }
            case LOSSY -> {
                victim.lossy++;
                yield () -> victim.lossy--;
            }
            case RESET -> {
                List<SimLink> links = victim.nodes.stream()
                        .flatMap(node -> node.links().stream())
                        .toList();
                if (!links.isEmpty()) {
                    clock.pick(links).abort("reset");
                }
                yield () -> {};
            }
            case ELECTION -> {
                clock.pick(world.groups).depose();
                yield () -> {};
            }
        };
    }
}
