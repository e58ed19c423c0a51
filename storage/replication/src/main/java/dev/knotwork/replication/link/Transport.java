package dev.knotwork.replication.link;

import dev.knotwork.KnotworkException;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Level;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.Connection.RefusedException;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Links to the other coordinators, for all groups: mutual TLS, nodes only, and a thread for each incoming link. */
public final class Transport implements Closeable {
    /** Answers the requests of one incoming link. */
    public interface Service {
        /** Reads the rest of a request and writes the reply, or reads the rest and throws a RefusedException. */
        void serve(Connection link, int from, Op op, String group, long cluster) throws IOException;

        void closed(Connection link);
    }

    /** Writes a request and reads its reply. */
    public interface Exchange<T> {
        T run(Connection link) throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);

    /** That of the greeting. Raising it ends rolling upgrades, so what follows the greeting changes by {@link Level}. */
    private static final int PROTOCOL = 12;

    /** "KNR" and the version of the protocol. */
    private static final int MAGIC = 0x4b4e5200 | PROTOCOL;

    private static final int CONNECT_MILLIS = 2000;
    private static final int STALL_MILLIS = 6000;
    private static final int IDLE_MILLIS = 120_000;
    private static final long ACCEPT_PAUSE_NANOS = 10_000_000;
    private static final int MAX_LINKS = 512;
    private static final int MAX_STRANGERS = 256;
    private static final int SPARE_LINKS = 8;

    private final Membership seats;
    private final String groups;
    private final String formats;
    private final ThreadFactory threads;
    private final Credentials credentials;
    private final SSLContext tls;
    private final BatchingSocket.Listener listener;
    private final Thread acceptor;
    private final ScheduledExecutorService reaper;
    private final Set<Connection> links = ConcurrentHashMap.newKeySet();

    /** Incoming links that have not proved who they are. The oldest gives way, so they cannot shut out a peer. */
    private final Queue<Connection> strangers = new ArrayBlockingQueue<>(MAX_STRANGERS);

    /** Those of them that have no thread yet. */
    private final BlockingDeque<Connection> unserved = new LinkedBlockingDeque<>();

    private final List<Queue<Connection>> spare;
    private final Set<String> complaints = ConcurrentHashMap.newKeySet();

    /** The groups of the seats that were last found to have other groups than these. */
    private final Map<Integer, String> dissenters = new ConcurrentHashMap<>();

    /** The seats whose last greeting said that they have joined a cluster. */
    private final Set<Integer> joinedPeers = ConcurrentHashMap.newKeySet();

    private volatile boolean joined;

    /** What a member of a larger cluster took this lone coordinator for. */
    private volatile @Nullable String claimed;

    /** @param formats whatever must be the same, beside the {@link Level}, for coordinators to copy from each other */
    public Transport(
            Address listen,
            Membership seats,
            List<String> groups,
            String formats,
            Credentials credentials,
            ThreadFactory threads)
            throws IOException {
        credentials.checkMayListen(listen);
        this.seats = seats;
        this.groups = groups.toString();
        this.formats = formats;
        this.threads = threads;
        this.credentials = credentials;
        tls = credentials.sslContextOfNodes();
        spare = seats.addresses().stream()
                .<Queue<Connection>>map(address -> new ArrayBlockingQueue<>(SPARE_LINKS))
                .toList();
        listener = new BatchingSocket.Listener();
        try {
            listener.bind(raftPort(listen), MAX_LINKS);
        } catch (IOException | IllegalArgumentException e) {
            listener.close();
            throw new KnotworkException(
                    "Cannot listen on the port after " + listen + ", which a coordinator also needs: " + e.getMessage(),
                    e);
        }
        acceptor = threads.newThread(this::accept);
        reaper = Executors.newSingleThreadScheduledExecutor(threads);
        var unused = reaper.scheduleWithFixedDelay(this::reap, 1, 1, TimeUnit.SECONDS);
    }

    public void serve(Service service) {
        acceptor.start();
        threads.newThread(() -> startThreads(service)).start();
    }

    /** From now on it tells its peers that their cluster exists, and is not just a list that somebody has tried. */
    public void noteJoined() {
        joined = true;
    }

    /** Every link is greeted anew, which shuts out a machine whose seat has gone to another address. */
    public void relocate(List<Address> addresses) {
        if (!addresses.equals(seats.addresses())) {
            seats.relocate(addresses);
            links.forEach(Connection::close);
        }
    }

    /** Runs an exchange that is safe to repeat. A spare link may have died unseen, so then a new one is tried. */
    public <T> T call(int seat, Exchange<T> exchange) throws IOException {
        Connection link = spare.get(seat).poll();
        if (link != null) {
            try {
                return run(seat, link, exchange);
            } catch (RefusedException e) {
                throw e;
            } catch (IOException e) {
                LOG.debug("A spare link to {} had failed", seats.address(seat), e);
            }
        }
        return run(seat, connect(seat), exchange);
    }

    private <T> T run(int seat, Connection link, Exchange<T> exchange) throws IOException {
        try {
            T result = exchange.run(link);
            release(seat, link);
            return result;
        } catch (RefusedException e) {
            release(seat, link);
            throw e;
        } catch (IOException | RuntimeException e) {
            link.close();
            throw e;
        }
    }

    private void release(int seat, Connection link) {
        link.rest();
        if (!spare.get(seat).offer(link)) {
            link.close();
        }
    }

    /** Opens a link for the caller alone. A ConnectException means that nothing listens there. */
    public Connection connect(int seat) throws IOException {
        BatchingSocket socket = new BatchingSocket();
        try {
            socket.connect(raftPort(seats.address(seat)), CONNECT_MILLIS);
            Connection link = secure(socket, true);
            link.out.writeInt(MAGIC);
            link.out.writeInt(seats.own());
            link.out.writeUTF(introduction(seats.own(), seat));
            link.out.writeUTF(groups);
            link.out.writeUTF(formats);
            link.out.writeBoolean(joined);
            link.out.writeByte(Level.inForce());
            link.out.writeByte(Level.newest());
            link.awaitReply();
            link.admit(credentials);
            agree(seat, link.in.readUTF());
            return link;
        } catch (IOException e) {
            socket.close();
            if (e instanceof RefusedException && complaints.add(String.valueOf(e.getMessage()))) {
                LOG.warn("{} refuses this coordinator: {}", seats.address(seat), e.getMessage());
            }
            throw e;
        }
    }

    /** Coordinators with different groups would keep a key in different places, so they never speak. */
    private void agree(int seat, String theirs) throws RefusedException {
        if (groups.equals(theirs)) {
            dissenters.remove(seat);
        } else {
            dissenters.put(seat, theirs);
            throw new RefusedException(mismatch("it has", theirs));
        }
    }

    /** Throws if a majority has other groups, since this coordinator can then never take part. Empty ones do not outvote one that has joined. */
    public void checkGroups() {
        List<String> theirs = dissenters.entrySet().stream()
                .filter(seat -> !joined || joinedPeers.contains(seat.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        for (String other : theirs) {
            if (Collections.frequency(theirs, other) >= seats.majority()) {
                throw new OutvotedException(mismatch("Most of the coordinators have", other));
            }
        }
    }

    /** Throws if this is a cluster of one at the address of another's member, whose hubs and clients it would answer. */
    public void checkUnclaimed() {
        if (claimed != null) {
            throw new KnotworkException("This coordinator was started as a cluster by itself, but a running cluster"
                    + " counts it as a member: " + claimed + ". Give it that cluster's list in --cluster or"
                    + " KNOTWORK_CLUSTER, and an empty folder.");
        }
    }

    private String mismatch(String who, String theirs) {
        return who + " the groups " + theirs + ", but this one has " + groups
                + ". Give every coordinator the same --shards.";
    }

    /** Both ends must agree on this, or two coordinators could sit in one seat. */
    private String introduction(int from, int to) {
        return "%s is coordinator %d of %d and %s is coordinator %d"
                .formatted(seats.address(from), from + 1, seats.count(), seats.address(to), to + 1);
    }

    private Connection secure(BatchingSocket socket, boolean client) throws IOException {
        socket.setTcpNoDelay(true);
        SSLSocket secured = (SSLSocket) tls.getSocketFactory()
                .createSocket(socket, socket.getInetAddress().getHostAddress(), socket.getPort(), true);
        secured.setUseClientMode(client);
        secured.setNeedClientAuth(true);
        secured.setEnabledProtocols(new String[] {"TLSv1.3"});
        secured.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
        Connection link = new Connection(socket, secured);
        links.add(link);
        if (listener.isClosed()) {
            link.close();
        }
        return link;
    }

    private void accept() {
        while (!listener.isClosed()) {
            try {
                Connection link = secure(listener.accept(), false);
                while (!strangers.offer(link)) {
                    Optional.ofNullable(strangers.poll()).ifPresent(this::drop);
                }
                if (links.size() > MAX_LINKS) {
                    drop(link);
                } else {
                    unserved.addLast(link);
                }
            } catch (IOException e) {
                LOG.debug("Could not accept a link", e);
                LockSupport.parkNanos(ACCEPT_PAUSE_NANOS);
            }
        }
    }

    /** Starting a thread can take tens of milliseconds on a busy machine, so the newest link goes first. */
    private void startThreads(Service service) {
        try {
            while (!listener.isClosed()) {
                Connection link = unserved.pollLast(1, TimeUnit.SECONDS);
                if (link != null && !link.isClosed()) {
                    threads.newThread(() -> converse(link, service)).start();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void drop(Connection link) {
        link.close();
        unserved.remove(link);
        strangers.remove(link);
        links.remove(link);
    }

    private void converse(Connection link, Service service) {
        try {
            int from = greet(link);
            strangers.remove(link);
            while (true) {
                link.flush();
                link.rest();
                int op = link.in.readUnsignedByte();
                link.touch();
                if (op >= Op.values().length) {
                    throw new IOException("Unknown request " + op);
                }
                try {
                    service.serve(link, from, Op.values()[op], link.in.readUTF(), link.in.readLong());
                } catch (RefusedException e) {
                    link.refuse(String.valueOf(e.getMessage()));
                }
            }
        } catch (IOException e) {
            LOG.debug("A link ended", e);
        } finally {
            drop(link);
            service.closed(link);
        }
    }

    private int greet(Connection link) throws IOException {
        int magic = link.in.readInt();
        link.admit(credentials);
        String problem = differs("protocol " + PROTOCOL, "protocol " + (magic & 0xff));
        if (magic == MAGIC) {
            int from = link.in.readInt();
            String claim = link.in.readUTF();
            String theirs = link.in.readUTF();
            String theirFormats = link.in.readUTF();
            boolean hasJoined = link.in.readBoolean();
            List<Integer> levels = IntStream.rangeClosed(link.in.readUnsignedByte(), link.in.readUnsignedByte())
                    .boxed()
                    .toList();
            if (hasJoined && seats.count() == 1) {
                claimed = claim;
                problem = "it was started as a cluster by itself.";
            } else if (Collections.disjoint(levels, Level.offered())) {
                problem = Level.mismatch(levels) + ".";
            } else if (!formats.equals(theirFormats)) {
                problem = differs(formats, theirFormats);
            } else if (seats.others().contains(from) && claim.equals(introduction(from, seats.own()))) {
                var _ = hasJoined ? joinedPeers.add(from) : joinedPeers.remove(from);
                link.sayOk();
                link.out.writeUTF(groups);
                link.flush();
                agree(from, theirs);
                return from;
            } else {
                problem = "its list is " + seats.addresses()
                        + ". Give every coordinator the same list in the same order.";
            }
        }
        link.refuse(problem);
        link.flush();
        throw new IOException(problem);
    }

    private static String differs(String ours, String theirs) {
        return "it has " + ours + ", but the caller has " + theirs + ". Run the same version on every coordinator.";
    }

    private void reap() {
        for (Connection link : links) {
            if (link.quietMillis() > (link.isIdle() ? IDLE_MILLIS : STALL_MILLIS) || !link.isTrustedBy(credentials)) {
                link.close();
            }
        }
        links.removeIf(Connection::isClosed);
    }

    private static InetSocketAddress raftPort(Address address) {
        return new InetSocketAddress(address.host(), address.port() + 1);
    }

    @Override
    public void close() throws IOException {
        reaper.shutdownNow();
        listener.close();
        links.forEach(Connection::close);
        try {
            // The system keeps the port for as long as a thread is inside accept.
            acceptor.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
