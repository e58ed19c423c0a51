package dev.knotwork.replication.member;

import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.Connection.RefusedException;
import dev.knotwork.replication.raft.Timing;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Finds the members whose disks could record a vote in time, by having each write as much now. Their last appends
 * prove nothing, since a leader that is stuck sends no more.
 */
final class DiskProbe {
    private static final long WAIT_MILLIS = 2L * Timing.HEARTBEAT_MILLIS;

    private final MemberContext context;
    private final Semaphore writing = new Semaphore(1);

    DiskProbe(MemberContext context) {
        this.context = context;
    }

    /** Returns the seats that were quick, in the same order. */
    List<Integer> quickAmong(List<Integer> seats) {
        List<CompletableFuture<Boolean>> answers = seats.stream().map(this::ask).toList();
        return seats.stream()
                .filter(seat -> answers.get(seats.indexOf(seat)).join())
                .toList();
    }

    private CompletableFuture<Boolean> ask(int seat) {
        CompletableFuture<Boolean> quick = new CompletableFuture<>();
        context.spawn("probe", () -> {
            try {
                if (seat == context.seats().own()) {
                    write();
                    quick.complete(true);
                } else {
                    quick.complete(context.succeeds(seat, Op.PROBE));
                }
            } catch (IOException e) {
                quick.complete(false);
            }
        });
        return quick.completeOnTimeout(false, WAIT_MILLIS, TimeUnit.MILLISECONDS);
    }

    void answer(Connection link) throws IOException {
        write();
        link.sayOk();
    }

    private void write() throws IOException {
        if (!writing.tryAcquire()) {
            throw new RefusedException("The last probe is still waiting for the disk");
        }
        try {
            context.folder().probe();
        } finally {
            writing.release();
        }
    }
}
