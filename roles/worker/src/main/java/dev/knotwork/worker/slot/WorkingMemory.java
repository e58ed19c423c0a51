package dev.knotwork.worker.slot;

import dev.knotwork.protocol.FullCollections;
import dev.knotwork.values.Pinned;
import dev.knotwork.worker.core.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that calls keep while they compute, and how many more of them fit.
 *
 * <p>What a call allocates says little, since most of it may be garbage. So nothing is held back until the heap has been full.
 * The functions that had allocated much on the slots just then are suspects. The next call of each runs with no other
 * suspect beside it, and shows how much it keeps. From then on each of its calls books so much before it begins.
 */
public final class WorkingMemory {
    /** What calls keep must fit in the old generation, or every collection is a full one. */
    private static final double USABLE_SHARE = 0.95;

    /** If the heap has grown by this share of what a call allocated, it is taken to have kept it all. */
    private static final double KEPT_SHARE = 0.75;

    /** The calls that a due one waits for may be early ones that never end. It waits so long, or as long as a few have taken. */
    private static final long LEAST_PATIENCE_NANOS = 30_000_000_000L;

    private static final int PATIENCE_IN_CALLS = 4;
    private static final long POLL_NANOS = 2_000_000;

    /** One body's share. */
    static final class Booking {
        private enum State {
            /** It is due, and goes before all others. */
            QUEUED,
            RUNNING,
            /** It waits for a call, and counts only for what it has allocated. */
            PARKED
        }

        private final Strand strand;
        private final Need need;
        private final long beganAt = System.nanoTime();
        private State state = State.RUNNING;
        private long bytes;

        /** What its function was thought to need when it last went on. */
        private long admittedWith;

        private long allocatedBefore;

        /** Unless it is being measured, -1. */
        private long usedBefore = -1;

        private long mostSurvivors;
        private boolean hasLostPatience;

        private Booking(Strand strand, Need need) {
            this.strand = strand;
            this.need = need;
        }
    }

    private final HeapGauge heap = new HeapGauge();
    private final Supplier<List<Strand>> carried;

    /** A call that allocates less is no suspect, and one that keeps less books nothing. */
    private final long leastBytes;

    private final List<Booking> bookings = new ArrayList<>();

    /** What the heap held beside the call that was last measured. */
    private long baseBytes;

    private long longestNanos;

    /** @param carried gives the strands that are on slots */
    WorkingMemory(int slots, Supplier<List<Strand>> carried) {
        this.carried = carried;
        leastBytes = Runtime.getRuntime().maxMemory() / Math.max(32, 4 * slots);
    }

    /** How many more calls may begin that need so much each. */
    int admissible(long bytes) {
        return Pinned.get(this, () -> room(bytes, null));
    }

    private int room(long bytes, @Nullable Booking own) {
        long booked = 0;
        boolean isMoving = false;
        for (Booking other : bookings) {
            boolean isBehind = own != null && own.state == Booking.State.QUEUED && other.state == Booking.State.QUEUED;
            if (other != own && !isBehind) {
                booked += other.bytes;
                isMoving |= other.state != Booking.State.PARKED;
            }
        }
        long count = ((long) (USABLE_SHARE * heap.oldLimit()) - baseBytes - booked) / bytes;
        // Only a call that is due, or has begun, may be what the parked ones wait for.
        boolean goesAnyway = booked == 0 || (!isMoving && own != null && own.state == Booking.State.QUEUED);
        return Math.clamp(count, goesAnyway ? 1 : 0, Integer.MAX_VALUE / 2);
    }

    /**
     * For a body's own thread, before it begins or goes on. Returns false if there is no room.
     *
     * @param isDue whether it is to wait for room instead, for as long as some call is likely to make any
     */
    boolean book(Strand strand, Need need, boolean isDue) {
        Booking known = strand.booking;
        Booking booking = known != null ? known : new Booking(strand, need);
        if (!tryToRun(booking, isDue)) {
            if (!isDue) {
                return false;
            }
            long until = System.nanoTime() + Pinned.get(this, this::patienceNanos);
            do {
                LockSupport.parkNanos(this, POLL_NANOS);
                booking.hasLostPatience = System.nanoTime() - until > 0 || strand.frame.isClosed();
            } while (!tryToRun(booking, true));
        }
        if (known == null) {
            booking.allocatedBefore = strand.allocatedSoFar();
        }
        if (booking.admittedWith >= Need.UNKNOWN && booking.usedBefore < 0) {
            FullCollections.request(FullCollections.Reason.MEASURING);
            long used = HeldMemory.usedBytes();
            // What it holds already is its own.
            Pinned.run(this, () -> booking.usedBefore = Math.max(0, used - strand.counted));
        }
        return true;
    }

    private long patienceNanos() {
        return Math.max(LEAST_PATIENCE_NANOS, PATIENCE_IN_CALLS * longestNanos);
    }

    private boolean tryToRun(Booking booking, boolean isDue) {
        return Pinned.get(this, () -> {
            long bytes = Math.max(1, booking.need.bytes());
            Booking.State before = booking.state;
            booking.state = isDue ? Booking.State.QUEUED : before;
            boolean runs = booking.hasLostPatience || room(bytes, booking) > 0;
            if (runs || isDue) {
                booking.state = runs ? Booking.State.RUNNING : Booking.State.QUEUED;
                booking.bytes = bytes;
                booking.admittedWith = bytes;
                add(booking);
            }
            return runs;
        });
    }

    private void add(Booking booking) {
        if (!bookings.contains(booking)) {
            bookings.add(booking);
            booking.strand.booking = booking;
        }
    }

    /** Its strand is about to wait for a call. */
    void park(Booking booking, long allocated) {
        Pinned.run(this, () -> {
            booking.state = Booking.State.PARKED;
            booking.bytes = Math.min(booking.bytes, allocated - booking.allocatedBefore);
            if (booking.bytes < leastBytes) {
                // A parent that only waits says nothing of what its function's leaves need.
                remove(booking);
            }
        });
    }

    private void remove(Booking booking) {
        bookings.remove(booking);
        booking.strand.booking = null;
    }

    /** For its own thread. */
    void end(Booking booking) {
        long allocated = booking.strand.allocatedSoFar() - booking.allocatedBefore;
        long used = HeldMemory.usedBytes();
        long survivors = heap.survivors();
        Pinned.run(this, () -> {
            remove(booking);
            if (booking.strand.frame.isClosed() || booking.strand.frame.isCrowdedOut()) {
                return;
            }
            longestNanos = Math.max(longestNanos, System.nanoTime() - booking.beganAt);
            if (booking.usedBefore < 0) {
                booking.need.ended(allocated, leastBytes);
                return;
            }
            baseBytes = Math.min(booking.usedBefore, heap.oldLimit());
            long kept = used - booking.usedBefore >= KEPT_SHARE * allocated
                    ? allocated
                    : Math.clamp(Math.max(survivors, booking.mostSurvivors) - booking.usedBefore, 0, allocated);
            booking.need.measured(allocated, kept, leastBytes);
        });
    }

    /** Call it ten times a second. */
    public void look() {
        boolean hasOverflowed = heap.hasOverflowed();
        Pinned.run(this, () -> {
            for (Booking booking : List.copyOf(bookings)) {
                if (booking.strand.isOver()) {
                    remove(booking); // It became a suspect just as it ended, or will never go on.
                } else if (booking.usedBefore >= 0) {
                    booking.mostSurvivors = Math.max(booking.mostSurvivors, heap.survivors());
                }
            }
            if (hasOverflowed) {
                List<Strand> large = large();
                large.removeIf(strand -> strand.need != null && strand.need.isAcquitted);
                if (large.size() > 1
                        && large.stream().mapToLong(Strand::allocatedByNow).sum() > heap.oldLimit() / 2) {
                    large.forEach(this::suspect);
                }
            }
        });
    }

    /** An attempt has run out of memory. Returns whether it may do better here, now that more is known. */
    boolean isCrowdedOut(Attempt frame) {
        return Pinned.get(this, () -> {
            List<Strand> large = large();
            Booking own = bookings.stream()
                    .filter(booking -> booking.strand.frame == frame)
                    .findAny()
                    .orElse(null);
            // Those beside it may have failed a moment ago.
            boolean isLearnt = own != null && own.admittedWith < own.need.bytes() && own.need.bytes() >= Need.UNKNOWN;
            boolean isNews = large.size() > 1 && large.stream().anyMatch(WorkingMemory::mayHaveHadCompany);
            if (isNews) {
                large.forEach(this::suspect);
            }
            return (isNews || isLearnt) && (own == null || !own.hasLostPatience);
        });
    }

    private static boolean mayHaveHadCompany(Strand strand) {
        Booking booking = strand.booking;
        return booking == null || booking.admittedWith < Need.UNKNOWN;
    }

    private List<Strand> large() {
        List<Strand> large = new ArrayList<>(carried.get());
        large.removeIf(strand -> strand.need == null || strand.allocatedByNow() < leastBytes);
        return large;
    }

    /** Nothing else that needs much begins until it has ended. */
    private void suspect(Strand strand) {
        Need need = strand.need;
        if (need != null) {
            Booking known = strand.booking;
            Booking booking = known != null ? known : new Booking(strand, need);
            need.suspect(booking.admittedWith);
            booking.bytes = Need.UNKNOWN;
            booking.usedBefore = -1;
            add(booking);
        }
    }
}
