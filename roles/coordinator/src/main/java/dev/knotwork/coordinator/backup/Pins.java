package dev.knotwork.coordinator.backup;

import dev.knotwork.coordinator.control.Outlook;
import dev.knotwork.coordinator.growth.Repeater;
import dev.knotwork.protocol.Address;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupStatus;
import dev.knotwork.replication.GroupType;
import dev.knotwork.replication.driver.Pin;
import dev.knotwork.replication.folder.RestoredFolder;
import dev.knotwork.replication.member.Replication;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers a backup's {@link Request}s, on any number of threads, and holds the checkpoints that it is reading. */
public final class Pins implements AutoCloseable {
    /** A pin keeps forgotten files on the disk, so one whose reader has gone must not last. */
    private static final Duration LEASE = Duration.ofMinutes(2);

    private static final Duration CATCHING_UP = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(10);

    private static final class Lease {
        final Pin pin;
        final Group group;
        final Map<Path, FileCheck> checks = new HashMap<>();
        volatile long usedAt = System.nanoTime();

        Lease(Pin pin, Group group) {
            this.pin = pin;
            this.group = group;
        }
    }

    private final Address own;
    private final Map<String, GroupType> types;
    private final Map<String, Lease> leases = new ConcurrentHashMap<>();
    private volatile @Nullable Replication replication;
    private volatile @Nullable Supplier<Outlook> outlook;
    private @Nullable Repeater sweeper;

    public Pins(Address own, Map<String, GroupType> types) {
        this.own = own;
        this.types = types;
    }

    /** It refuses every request until this is called. */
    public void serve(Replication started) {
        replication = started;
        sweeper = new Repeater("pins", "A backup's hold on old files cannot be ended", this::sweep);
    }

    public void lookOutWith(Supplier<Outlook> control) {
        outlook = control;
    }

    /** Empty if only a leader may answer, and this is none. */
    public Optional<?> answer(Request request) throws IOException {
        return switch (request) {
            case Request.LookOut _ ->
                Optional.ofNullable(progress(GroupNames.CONTROL).leads() ? outlook : null)
                        .map(Supplier::get);
            case Request.Ask ask -> Optional.of(progress(ask.group()));
            case Request.Open open -> Optional.of(open(open));
            case Request.Check check -> Optional.of(check(check));
            case Request.Read read -> Optional.of(read(read));
            case Request.Close close -> Optional.of(end(close.pin()));
        };
    }

    private Replication started() throws IOException {
        return Optional.ofNullable(replication).orElseThrow(() -> new IOException("it is starting"));
    }

    private Request.Progress progress(String group) throws IOException {
        GroupStatus status = started().group(group).status();
        return new Request.Progress(status.term(), status.applied(), own.equals(status.leader()));
    }

    private Request.Opened open(Request.Open request) throws IOException {
        GroupType type = Optional.ofNullable(types.get(request.group()))
                .orElseThrow(() -> new IOException("it has no group " + request.group()));
        for (long start = System.nanoTime();
                progress(request.group()).applied() < request.index()
                        && System.nanoTime() - start < CATCHING_UP.toNanos(); ) {
            LockSupport.parkNanos(POLL.toNanos());
        }
        Pin pin = started().pin(request.group());
        Lease lease = new Lease(pin, started().group(request.group()));
        String id = UUID.randomUUID().toString();
        leases.put(id, lease);
        type.checks().of(pin.dir()).forEach(check -> lease.checks.put(check.file(), check));
        return new Request.Opened(
                id,
                RestoredFolder.FORMAT,
                pin.cluster(),
                pin.at().term(),
                pin.at().index(),
                pin.files());
    }

    private boolean check(Request.Check request) throws IOException {
        Lease lease = renew(request.pin());
        FileCheck check = lease.checks.get(lease.pin.dir().resolve(request.file()));
        if (check == null) {
            throw new IOException(request.file() + " cannot be checked");
        }
        Rate rate = new Rate(request.bytesPerSecond());
        try {
            check.reading().run(bytes -> {
                renew(request.pin());
                rate.passed(bytes);
            });
        } catch (DamagedDataException e) {
            // The pin's files also go when it ends, or when the member's folder is replaced.
            if (Files.exists(check.file())) {
                lease.group.failed(e);
            }
            throw e;
        }
        return true;
    }

    private byte[] read(Request.Read request) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Math.min(request.length(), Request.PAGE_BYTES));
        try (FileChannel channel = renew(request.pin()).pin.open(request.file())) {
            Pin.read(channel, request.from(), bytes);
        }
        return bytes.array();
    }

    private Lease renew(String id) throws IOException {
        Lease lease = leases.get(id);
        if (lease == null) {
            throw new IOException("it no longer holds that checkpoint");
        }
        lease.usedAt = System.nanoTime();
        return lease;
    }

    private boolean end(String id) throws IOException {
        Lease lease = leases.remove(id);
        if (lease != null) {
            lease.pin.close();
        }
        return true;
    }

    /** Ends the pins that have lapsed, or that take the room which calls need. A backup then goes on from a later checkpoint. */
    public Repeater.Next sweep() throws IOException {
        for (var lease : leases.entrySet()) {
            if (System.nanoTime() - lease.getValue().usedAt > LEASE.toNanos()
                    || lease.getValue().pin.crowdsDisk()) {
                end(lease.getKey());
            }
        }
        return Repeater.Next.SOON;
    }

    /** The next start removes what is still pinned. */
    @Override
    public void close() {
        Optional.ofNullable(sweeper).ifPresent(Repeater::close);
    }
}
