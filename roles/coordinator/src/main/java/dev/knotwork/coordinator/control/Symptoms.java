package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.Hung;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.Status.Role;
import dev.knotwork.protocol.Status.Symptom;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The evidence against a node, from its own reports and its peers'. No call's length is any, since arguments differ.
 *
 * <p>A node's best moment is held against its usual peer's worst, so a fault that all share is nobody's.
 */
final class Symptoms {
    /** A node falls sick below this share of what its peers get. Machines that differ by a factor of two are normal. */
    static final double SICK = 0.3;

    /** It has not recovered while its worst moment is below this one. */
    static final double WELL = 0.4;

    private static final int MANY_CALLS = 3;
    private static final long MANY_HUNG_NANOS = 2_000_000_000L;

    /** Calls that hang count once they have taken this many times as long as their like. */
    private static final int TIMES_THEIR_LIKE = 10;

    /** No sound file system takes so long to find a file, whatever the call and however few hang. */
    private static final long OPENING_NANOS = 8_000_000_000L;

    /** @param kind workers can stand in for each other only if this is the same */
    record Patient(Role role, String name, String kind, Pulse pulse, List<Hung> hung, boolean drained) {}

    record Finding(Symptom symptom, String reason) {}

    interface Timings {
        /** How long a function's calls take on the other workers, if enough have ended there. */
        OptionalLong usualNanos(long run, String function, String worker);
    }

    private final List<Patient> all;
    private final Timings timings;
    private final int fastest;

    Symptoms(List<Patient> all, Timings timings) {
        this.all = all;
        this.timings = timings;
        fastest = all.stream()
                .mapToInt(node -> node.pulse().speed().worst())
                .max()
                .orElse(0);
    }

    /** @param wasSick it then needs more to count as well, so that a node near the limit does not come and go */
    Optional<Finding> of(Patient node, boolean wasSick) {
        if (node.drained()) {
            return Optional.of(new Finding(Symptom.DRAINED, "has been drained by an operator"));
        }
        // Work gains nothing by moving between processes that share their cores.
        Predicate<Patient> onOtherCores =
                peer -> peer.pulse().cores() != node.pulse().cores();
        return lacking(node, Pulse::awake, _ -> true, wasSick)
                .map(share -> new Finding(Symptom.STOPPED, "runs for only " + share + "% of the time"))
                .or(() -> lacking(node, Pulse::served, onOtherCores, wasSick)
                        .map(share ->
                                new Finding(Symptom.STARVED, "gets only " + share + "% of the CPU that it needs")))
                .or(() -> slowness(node, wasSick)
                        .map(share -> new Finding(Symptom.SLOW, "computes at only " + share + "% of its peers' speed")))
                .or(() -> hanging(node).map(reason -> new Finding(Symptom.HUNG, reason)));
    }

    /** The node's percentage, if that is far below its peers'. */
    private Optional<Integer> lacking(
            Patient node, Function<Pulse, Pulse.Range> measure, Predicate<Patient> comparable, boolean wasSick) {
        Pulse.Range own = measure.apply(node.pulse());
        int share = wasSick ? own.worst() : own.best();
        double limit = wasSick ? WELL : SICK;
        if (share >= 100 * limit) {
            return Optional.empty();
        }
        OptionalInt usual = median(comparable.and(peersOf(node)), measure);
        return share < usual.orElse(0) * limit ? Optional.of(share) : Optional.empty();
    }

    /** Its speed as a percentage of its peers', if that is low. */
    private Optional<Long> slowness(Patient node, boolean wasSick) {
        int speed = node.pulse().speed().best();
        double limit = wasSick ? WELL : SICK;
        // The first test spares a large and sound cluster a median for each node.
        int usual =
                speed < fastest * limit ? median(peersOf(node), Pulse::speed).orElse(0) : 0;
        return speed < usual * limit ? Optional.of(100L * speed / usual) : Optional.empty();
    }

    /** The others of its role, or all others if it is alone in that. */
    private Predicate<Patient> peersOf(Patient node) {
        Predicate<Patient> other = peer -> !peer.equals(node);
        Predicate<Patient> inRole = other.and(peer -> peer.role() == node.role());
        return all.stream().anyMatch(inRole) ? inRole : other;
    }

    private OptionalInt median(Predicate<Patient> among, Function<Pulse, Pulse.Range> measure) {
        int[] shares = all.stream()
                .filter(among)
                .mapToInt(peer -> measure.apply(peer.pulse()).worst())
                .sorted()
                .toArray();
        return shares.length == 0 ? OptionalInt.empty() : OptionalInt.of(shares[shares.length / 2]);
    }

    private Optional<String> hanging(Patient node) {
        if (node.hung().isEmpty() || mostPeersHangToo(node)) {
            return Optional.empty();
        }
        List<Hung> overdue = node.hung().stream()
                .filter(call -> call.nanos() >= MANY_HUNG_NANOS)
                .filter(call -> timings.usualNanos(call.run(), call.function(), node.name()).stream()
                        .anyMatch(usual -> call.nanos() / TIMES_THEIR_LIKE > usual))
                .toList();
        if (overdue.size() >= MANY_CALLS) {
            return Optional.of("has calls of " + overdue.getFirst().function()
                    + " that hang in the system, while their like end elsewhere. Check its mounts and disks");
        }
        return node.hung().stream()
                .filter(call -> call.opening() && call.nanos() >= OPENING_NANOS)
                .findFirst()
                .map(call -> "has a call" + (call.function().isEmpty() ? "" : " of " + call.function())
                        + " that hangs on a file. Check its mounts and disks");
    }

    private boolean mostPeersHangToo(Patient node) {
        List<Patient> peers = all.stream()
                .filter(peer -> peer.role() == node.role() && !peer.equals(node))
                .toList();
        return 2 * peers.stream().filter(peer -> !peer.hung().isEmpty()).count() > peers.size();
    }
}
