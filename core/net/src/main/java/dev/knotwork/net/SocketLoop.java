package dev.knotwork.net;

import static java.lang.System.Logger.Level.ERROR;

import com.sun.management.OperatingSystemMXBean;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Certified;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FrameBudget;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Lines;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.LoopLag;
import dev.knotwork.protocol.Pulse;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Loop} on real sockets. One daemon thread owns them and the endpoint. In each turn it serves some of the bulk that waits, reads the sockets, runs
 * the tasks, ticks the endpoint, and sends the frames that are due. A server leaves the reading and writing of sockets to
 * other machines to the {@link SocketThreads}, and what they read comes as tasks.
 *
 * <p>An exception from {@code opened} or {@code received} closes that link. One that no link can be blamed for, and any
 * {@link Error}, ends the loop, because the endpoint's state can no longer be trusted.
 */
public final class SocketLoop implements Loop, AutoCloseable {
    private static final int HALT_STATUS = 70;
    private static final long ORIGIN = System.nanoTime();
    private static final long SWEEP_NANOS = 100_000_000;
    private static final long PEER_CHECK_NANOS = 1_000_000_000;
    private static final long TASK_BUDGET_NANOS = 2_000_000;
    private static final int TASKS_PER_CLOCK_CHECK = 32;
    private static final long LONGEST_ATTENTIVE_STEP = 500_000_000;
    private static final long FAREWELL_NANOS = 1_000_000_000;

    private final Credentials credentials;
    private final SSLContext tls;
    private final Consumer<Throwable> onFailure;
    private final Thread thread;
    private final LoopWatch watch;
    private final ManualIoEventLoop io;

    /** Its producers bound it: they are parked calls, log entries and reads, whose numbers are limited. */
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    private final Set<SocketLink> links = new LinkedHashSet<>();
    private final List<Dialer> dialers = new ArrayList<>();
    private final List<SocketLink> unflushed = new ArrayList<>();
    private final List<Runnable> notices = new ArrayList<>();
    private final Lines lines = new Lines(this::now, Lines.TURN_NANOS);
    private final FrameBudget trunkFrames = FrameBudget.ofTrunks();
    private final FrameBudget otherFrames = FrameBudget.ofOtherLinks();
    private @Nullable Endpoint endpoint;
    private @Nullable Throwable failure;
    private long nextFlush = Long.MAX_VALUE;

    private long lastSweep = now();
    private long attentive;
    private final LoopLag lag = new LoopLag(SWEEP_NANOS);

    /** When it last had no task left. */
    private long caughtUpAt = lastSweep;

    private final AtomicInteger lingering = new AtomicInteger();
    private volatile boolean asleep;
    private volatile boolean stopping;

    private SocketLoop(String name, Credentials credentials, Consumer<Throwable> onFailure) {
        this.credentials = credentials;
        this.tls = credentials.sslContext();
        this.onFailure = onFailure;
        thread = new FastThreadLocalThread(this::run, name);
        thread.setDaemon(true);
        watch = new LoopWatch(thread);
        io = new ManualIoEventLoop(thread, Sockets.poller()) {
            @Override
            protected boolean canBlock() {
                return tasks.isEmpty();
            }
        };
    }

    /** Starts a node's loop. If the loop fails it halts the JVM, so that no half-dead node stays in the cluster. */
    public static SocketLoop start(String name, Credentials credentials, Function<Loop, Endpoint> factory) {
        return start(name, credentials, factory, failure -> {
            try {
                log().log(ERROR, "Halting, because the loop " + name + " failed", failure);
            } finally {
                Runtime.getRuntime().halt(HALT_STATUS);
            }
        });
    }

    /**
     * Starts a loop inside somebody else's program.
     *
     * @param factory called on this thread, before the loop's own starts
     * @param onFailure told what ended the loop, on its thread. Its sockets are then closed, and the endpoint hears no
     *     more.
     */
    public static SocketLoop start(
            String name, Credentials credentials, Function<Loop, Endpoint> factory, Consumer<Throwable> onFailure) {
        SocketLoop loop = new SocketLoop(name, credentials, onFailure);
        try {
            loop.endpoint = factory.apply(loop);
        } finally {
            // Without an endpoint, the thread only gives back the poller.
            loop.thread.start();
        }
        return loop;
    }

    @Override
    public long now() {
        return System.nanoTime() - ORIGIN;
    }

    @Override
    public Lines lines() {
        return lines;
    }

    @Override
    public Pulse pulse() {
        return PulseThread.latest();
    }

    @Override
    public Certified certified() {
        return credentials.certified();
    }

    @Override
    public long lagNanos() {
        return lag.nanos(now() - lastSweep) + PulseThread.recentCollectionNanos();
    }

    @Override
    public long cpuNanos() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
    }

    /** Runs a task in this turn or the next. Once the loop has stopped, it drops it. */
    @Override
    public void execute(Runnable task) {
        if (!stopping) {
            tasks.add(task);
            if (asleep) {
                io.wakeup();
            }
        }
    }

    @Override
    public Link connect(Address address, Hello hello) {
        SocketLink link = new SocketLink(this, hello, address.toString());
        links.add(link);
        Dialer dialer = new Dialer(this, link, address);
        dialers.add(dialer);
        dialer.start();
        return link;
    }

    /** Call it on the loop's thread. */
    public boolean hasOpenLink(Hello.Role opener, int service) {
        return links.stream()
                .anyMatch(link -> link.isOpen()
                        && link.hello().role() == opener
                        && link.hello().service() == service);
    }

    /** Runs the tasks given so far, closes every link, and waits for the thread to end, unless called on it. */
    @Override
    public void close() {
        execute(() -> stopping = true);
        if (Thread.currentThread() != thread) {
            try {
                thread.join(TimeUnit.NANOSECONDS.toMillis(5 * FAREWELL_NANOS));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void run() {
        try {
            if (endpoint != null) {
                watch.begin();
                for (long next = 0; !stopping; ) {
                    next = turn(next);
                }
                sayFarewell();
            }
        } catch (Throwable e) {
            fail(e);
        }
        try {
            if (failure != null) {
                onFailure.accept(failure);
            }
        } finally {
            stopping = true;
            watch.end();
            tasks.clear();
            List.copyOf(links).forEach(SocketLink::abandon);
            var unused = io.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            while (!io.isTerminated()) {
                io.runNow();
            }
        }
    }

    /** Takes one turn, sleeping no later than {@code wakeBy}, and returns when the next is needed. */
    private long turn(long wakeBy) {
        boolean isBehind = lines.areWaiting();
        lines.serve();
        long wait = deliverNotices() || isBehind ? 0 : wakeBy - now();
        if (wait > 0) {
            asleep = true;
            io.run(wait);
            asleep = false;
        } else {
            io.runNow();
        }
        long now = runTasks();
        caughtUpAt = tasks.isEmpty() ? now : caughtUpAt;
        if (failure != null) {
            return now;
        }
        long next = endpoint().tick(now);
        now = now();
        if (now >= nextFlush) {
            flush(now);
        }
        if (now - lastSweep >= SWEEP_NANOS) {
            sweep(now);
        }
        return Math.max(0, Math.min(next, Math.min(nextFlush, lastSweep + SWEEP_NANOS)));
    }

    private boolean deliverNotices() {
        if (notices.isEmpty()) {
            return false;
        }
        List<Runnable> due = List.copyOf(notices);
        notices.clear();
        due.forEach(Runnable::run);
        return true;
    }

    /** Stops after a while, so that a flood of tasks cannot keep the loop from its sockets. Returns the time. */
    private long runTasks() {
        long start = now();
        int count = 0;
        for (Runnable task; !stopping && (task = tasks.poll()) != null; ) {
            task.run();
            if (++count % TASKS_PER_CLOCK_CHECK == 0 && now() - start > TASK_BUDGET_NANOS) {
                break;
            }
        }
        return count == 0 ? start : now();
    }

    private void flush(long now) {
        nextFlush = Long.MAX_VALUE;
        int kept = 0;
        for (int i = 0; i < unflushed.size(); i++) {
            SocketLink link = unflushed.get(i);
            long due = link.flushIfDue(now);
            link.listed = due != Long.MAX_VALUE;
            if (link.listed) {
                unflushed.set(kept++, link);
                nextFlush = Math.min(nextFlush, due);
            }
        }
        unflushed.subList(kept, unflushed.size()).clear();
    }

    private void sweep(long now) {
        attentive += Math.min(now - lastSweep, LONGEST_ATTENTIVE_STEP);
        lag.swept(now - lastSweep, now - caughtUpAt);
        boolean checksPeers = now / PEER_CHECK_NANOS != lastSweep / PEER_CHECK_NANOS;
        lastSweep = now;
        watch.turned();
        credentials.follow();
        for (SocketLink link : List.copyOf(links)) {
            link.sweep(now);
            if (checksPeers) {
                link.checkPeer();
            }
        }
        dialers.removeIf(Dialer::sweep);
    }

    private void sayFarewell() {
        if (failure == null) {
            List.copyOf(links).forEach(SocketLink::close);
            deliverNotices();
            for (long end = now() + FAREWELL_NANOS; lingering.get() > 0 && now() < end; ) {
                io.run(SWEEP_NANOS / 10);
            }
        }
    }

    /**
     * A clock for judging others by. It stands still, after half a second, while this loop is paused or starved, so
     * the loop reads its sockets many times before it calls anyone silent.
     */
    long attentive() {
        return attentive;
    }

    /** The poller has returned, so other threads need not wake it. */
    void awake() {
        if (asleep) {
            asleep = false;
        }
    }

    void flushBy(SocketLink link, long due) {
        nextFlush = Math.min(nextFlush, due);
        if (!link.listed) {
            link.listed = true;
            unflushed.add(link);
        }
    }

    FrameBudget budgetOf(Hello hello, Channel channel) {
        boolean apart = !channel.eventLoop().inEventLoop();
        if (hello.service() != Hello.TRUNK) {
            return apart ? otherFrames : FrameBudget.unlimited();
        }
        boolean remote = channel.remoteAddress() instanceof InetSocketAddress peer
                && !peer.getAddress().isLoopbackAddress();
        return apart || remote ? trunkFrames : FrameBudget.unlimited();
    }

    boolean isOnThread() {
        return Thread.currentThread() == thread;
    }

    /** Runs a task at once if this is the loop's thread, and otherwise soon. */
    void onThread(Runnable task) {
        if (isOnThread()) {
            task.run();
        } else {
            execute(task);
        }
    }

    void ended(SocketLink link, String reason) {
        links.remove(link);
        notices.add(() -> endpoint().closed(link, reason));
    }

    /** Keeps a stopping loop alive for a moment, while a socket sends its last bytes. */
    void linger(ChannelFuture closing) {
        lingering.incrementAndGet();
        closing.addListener(done -> lingering.decrementAndGet());
    }

    void fail(Throwable cause) {
        failure = failure == null ? cause : failure;
        stopping = true;
    }

    /** From a listener's thread: takes over a socket that has said Hello and belongs to no loop, and welcomes it. */
    void adopt(Channel channel, Hello hello) {
        // A loop that answers trunks does little else, so it serves their sockets itself.
        EventLoop apart = hello.service() != Hello.TRUNK && channel.remoteAddress() instanceof InetSocketAddress peer
                ? SocketThreads.forPeer(peer.getAddress())
                : null;
        EventLoop owner = Objects.requireNonNullElse(apart, io);
        // The pipeline is completed in the same step as the socket registers, so that the link misses no event.
        ChannelPromise registration = new DefaultChannelPromise(channel, owner);
        var unused = owner.register(registration.addListener(registered -> {
            if (!registered.isSuccess() || stopping) {
                Sockets.abort(channel);
                return;
            }
            Handoff handoff = new Handoff(this, channel);
            channel.pipeline().addLast(handoff);
            onThread(() -> {
                SocketLink link = new SocketLink(this, hello, hello.name() + " at " + channel.remoteAddress());
                links.add(link);
                link.welcome(channel, handoff);
            });
        }));
    }

    /** @param apart the thread that serves the socket, or null for the loop's own */
    ChannelFuture register(Channel channel, @Nullable EventLoop apart) {
        EventLoop owner = Objects.requireNonNullElse(apart, io);
        return owner.register(new DefaultChannelPromise(channel, owner));
    }

    boolean hasFailed() {
        return failure != null;
    }

    boolean isStopping() {
        return stopping;
    }

    EventLoop io() {
        return io;
    }

    Endpoint endpoint() {
        return Objects.requireNonNull(endpoint);
    }

    Credentials credentials() {
        return credentials;
    }

    SSLContext tls() {
        return tls;
    }

    /** The platform's logger, since SLF4J would warn in a client program that has no provider for it. */
    static System.Logger log() {
        return System.getLogger(SocketLoop.class.getName());
    }
}
