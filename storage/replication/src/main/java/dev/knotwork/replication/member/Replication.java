package dev.knotwork.replication.member;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupType;
import dev.knotwork.replication.driver.LogSizes;
import dev.knotwork.replication.driver.Pin;
import dev.knotwork.replication.folder.DataFolder;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Transport;
import dev.knotwork.replication.raft.Timing;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** One coordinator's members of all the Raft groups. An error that nothing expected halts the process. */
public final class Replication implements Closeable {
    private final DataFolder folder;
    private final Transport transport;
    private final Map<String, GroupMember> members = new LinkedHashMap<>();
    private final List<Thread> running;
    private volatile boolean closed;

    /** What all the members of one coordinator use. */
    record Shared(
            Membership seats,
            LogSizes settings,
            Transport transport,
            ThreadGroup threads,
            Semaphore copying,
            Arrears arrears) {}

    /**
     * Locks the folder, listens, and returns. The groups open their replicas and join their peers in the background.
     * Raft uses the port after the one in each address.
     *
     * @param advertised this coordinator's entry in {@code coordinators}
     * @param coordinators the same list, in the same order, on every coordinator
     * @param groups by name, the same on every coordinator. Group n is led by coordinator n, counting round the list,
     *     whenever that one is fit.
     * @param formats what they must agree on, beside their level. Coordinators that differ refuse each other.
     * @param outvoted runs before this coordinator is halted because most others have other groups
     */
    public static Replication start(
            Address listen,
            Address advertised,
            List<Address> coordinators,
            Path dir,
            Credentials credentials,
            SequencedMap<String, GroupType> groups,
            String formats,
            Runnable outvoted)
            throws IOException {
        return new Replication(
                listen,
                Membership.of(coordinators, advertised),
                dir,
                credentials,
                groups,
                formats,
                LogSizes.DEFAULT.whenOutvoted(outvoted));
    }

    Replication(
            Address listen,
            Membership seats,
            Path dir,
            Credentials credentials,
            SequencedMap<String, GroupType> groups,
            String formats,
            LogSizes settings)
            throws IOException {
        ThreadGroup threads = new ThreadGroup("replication") {
            @Override
            public void uncaughtException(Thread thread, Throwable error) {
                settings.fatal().uncaughtException(thread, error);
            }
        };
        ThreadFactory linkThreads = Thread.ofPlatform()
                .group(threads)
                .name("raft-link-", 0)
                .daemon()
                .factory();
        Path root = dir.toAbsolutePath().normalize();
        folder = new DataFolder(root, seats, groups.keySet());
        try {
            transport = new Transport(listen, seats, List.copyOf(groups.keySet()), formats, credentials, linkThreads);
        } catch (IOException | RuntimeException e) {
            folder.close();
            throw e;
        }

        Shared shared = new Shared(seats, settings, transport, threads, new Semaphore(1, true), new Arrears());
        groups.forEach((name, type) ->
                members.put(name, new GroupMember(name, members.size() % seats.count(), type, root, shared)));
        transport.serve(new Dispatch());
        running = members.values().stream().map(GroupMember::start).toList();
        Thread.ofPlatform().group(threads).name("raft-clock").daemon().start(this::keepTime);
    }

    /** One thread serves all the groups, since a tick never waits for a disk or a peer. */
    private void keepTime() {
        while (!closed) {
            members.values().forEach(GroupMember::tick);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Timing.TICK_MILLIS));
        }
    }

    /** The other coordinators are at these addresses from now on, in the same order. */
    public void relocate(List<Address> coordinators) {
        transport.relocate(coordinators);
    }

    public Group group(String name) {
        return Objects.requireNonNull(members.get(name), name);
    }

    /** Takes a checkpoint of a group for a reader that is no member. It throws if this member has no state, or is stopped. */
    public Pin pin(String group) throws IOException {
        return Objects.requireNonNull(members.get(group), group).pin();
    }

    /** Takes a last checkpoint of each replica, and closes it. */
    @Override
    public void close() throws IOException {
        closed = true;
        members.values().forEach(GroupMember::stop);
        try (folder) {
            transport.close();
            for (Thread thread : running) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private final class Dispatch implements Transport.Service {
        @Override
        public void serve(Connection link, int from, Op op, String group, long cluster) throws IOException {
            GroupMember member = members.get(group);
            if (member != null) {
                member.serve(link, from, op, cluster);
            } else {
                throw new IOException("There is no group " + group);
            }
        }

        @Override
        public void closed(Connection link) {
            members.values().forEach(member -> member.closed(link));
        }
    }
}
