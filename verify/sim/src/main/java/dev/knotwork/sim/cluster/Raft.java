package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Level;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupStatus;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLoop;
import dev.knotwork.sim.net.Violation;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Group} promises, without its messages: one committed log that survives everything, and leaders that come
 * and go. A deposed leader goes on believing for a while, and any prefix of its last entries may turn out committed.
 */
public final class Raft {
    private static final long CHECK_NANOS = 20 * MILLIS;

    public final List<byte[]> log = new ArrayList<>();

    private final Network network;
    private final Clock clock;
    private final int service;
    private final List<Machine> machines;
    private final Consumer<byte[]> onCommit;
    private final Predicate<Machine> rests;
    private final Map<Machine, Seat> seats = new LinkedHashMap<>();
    private @Nullable Term current;
    private long terms;
    private long electionAt;

    /** A member in one life of its process. */
    private record Seat(SimLoop loop, Consumer<Term> lead, Runnable follow, List<Term> believed) {
        Machine machine() {
            return loop.node.machine;
        }

        boolean isRunning() {
            return loop.node.isAlive() && !loop.node.isPaused();
        }
    }

    private record Append(byte[] entry, CompletableFuture<@Nullable Void> done) {}

    /** @param rests whether a member leaves the lead to any other that can take it */
    Raft(Network network, int service, List<Machine> machines, Consumer<byte[]> onCommit, Predicate<Machine> rests) {
        // A new control log takes the newest level, which a real member enters as it applies that.
        Level.enter(Level.newest());
        this.rests = rests;
        this.network = network;
        this.service = service;
        this.machines = machines;
        this.onCommit = onCommit;
        clock = network.clock;
        clock.every(CHECK_NANOS, this::check);
    }

    /** Adds the member on a loop's machine, in place of its last life. Both actions are run on that loop. */
    void join(SimLoop loop, Consumer<Term> lead, Runnable follow) {
        seats.put(loop.node.machine, new Seat(loop, lead, follow, new ArrayList<>()));
    }

    public Optional<Machine> leader() {
        return Optional.ofNullable(current).map(term -> term.seat.machine());
    }

    /** The present term, once its member has begun to lead. */
    Optional<Term> begunTerm() {
        return Optional.ofNullable(current).filter(term -> term.begun);
    }

    /** Has the log go on with this entry after only so many. No member may be running. */
    void rollBack(int kept, byte[] next) {
        log.subList(kept, log.size()).clear();
        log.add(next);
        onCommit.accept(next);
    }

    /** Ends the present term, as a missed heartbeat can at any time. */
    public void depose() {
        Term term = current;
        current = null;
        electionAt = clock.now();
        if (term != null) {
            term.end();
        }
    }

    private List<Seat> candidates() {
        return seats.values().stream().filter(this::hasMajority).toList();
    }

    private List<Seat> willing() {
        return candidates().stream().filter(seat -> !rests.test(seat.machine())).toList();
    }

    private void check() {
        if (current != null && rests.test(current.seat.machine()) && !willing().isEmpty()) {
            depose();
        }
        if (current != null && hasMajority(current.seat)) {
            electionAt = clock.now() + clock.random.nextLong(1500 * MILLIS, 2000 * MILLIS);
            current.commit();
        } else if (clock.now() >= electionAt) {
            depose();
            List<Seat> candidates = willing().isEmpty() ? candidates() : willing();
            if (!candidates.isEmpty()) {
                current = new Term(clock.pick(candidates));
            }
        }
    }

    private boolean hasMajority(Seat seat) {
        int votes = 0;
        for (Seat other : seats.values()) {
            if (other.isRunning()
                    && seat.machine().reaches(other.machine())
                    && other.machine().reaches(seat.machine())) {
                votes++;
            }
        }
        return seat.isRunning() && 2 * votes > machines.size();
    }

    /** One member's time as leader. */
    final class Term implements Group {
        final long number = ++terms;

        /** How many entries of the log its member has applied. */
        int applied = log.size();

        /** Runs after each entry that it applies. */
        Runnable onApply = () -> {};

        private final Seat seat;
        private final ArrayDeque<Append> appends = new ArrayDeque<>();

        /** How many of those have had the time to reach a majority's disks. */
        private int written;

        private boolean begun;
        private boolean over;

        private Term(Seat seat) {
            this.seat = seat;
            List.copyOf(seat.believed()).forEach(Term::stepDown);
            seat.believed().add(this);
            seat.loop().execute(() -> {
                seat.lead().accept(this);
                begun = true;
            });
        }

        SimLoop loop() {
            return seat.loop();
        }

        boolean isCurrent() {
            return current == this;
        }

        @Override
        public CompletableFuture<?> append(byte[] entry) {
            Violation.unless(entry.length <= MAX_ENTRY_BYTES, () -> "An entry has " + entry.length + " bytes");
            if (over) {
                return CompletableFuture.failedFuture(new IOException("not the leader"));
            }
            Append append = new Append(entry, new CompletableFuture<>());
            appends.add(append);
            long trip = 2 * network.latency(seat.machine(), clock.pick(machines));
            clock.after(trip + clock.random.nextLong(1300 * MICROS, 2400 * MICROS), () -> {
                written++;
                commit();
            });
            return append.done();
        }

        private void commit() {
            for (; written > 0 && current == this && hasMajority(seat); written--) {
                Append append = appends.remove();
                commit(append);
                applied = log.size();
                onApply.run();
                append.done().complete(null);
            }
        }

        private void commit(Append append) {
            log.add(append.entry());
            onCommit.accept(append.entry());
        }

        private void end() {
            appends.stream().limit(clock.random.nextInt(appends.size() + 1)).forEach(this::commit);
            seat.loop().node.after(clock.spread(MILLIS, 3 * SECONDS), this::stepDown);
        }

        private void stepDown() {
            if (seat.believed().remove(this)) {
                over = true;
                appends.forEach(append -> append.done().completeExceptionally(new IOException("deposed")));
                seat.loop().execute(seat.follow());
            }
        }

        @Override
        public void failed(IOException cause) {
            throw new Violation(Node.nameOf(service) + " could not read its state: " + cause);
        }

        @Override
        public GroupStatus status() {
            List<Address> members =
                    machines.stream().map(machine -> machine.address).toList();
            return new GroupStatus(
                    Node.nameOf(service),
                    seat.machine().address,
                    number,
                    applied,
                    members,
                    false,
                    List.of(),
                    false,
                    null);
        }
    }
}
