package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.content.ChunkStore;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client's side of the protocol, for one run. Only methods that say so may be called off the loop's thread. */
public final class RunEndpoint implements Endpoint {
    static final String CLOSED = "The connection to the cluster has been closed.";

    private static final String OUTDATED = "This connection was lost for so long that its run ended, and meanwhile"
            + " `knotwork forget` freed code and Refs that it may name. Connect again, and repeat its calls.";
    private static final long SECOND = 1_000_000_000;

    /** How long a request waits when the control leader says nothing at all. It covers several elections. */
    static final long GIVE_UP_NANOS = 12 * SECOND;

    private static final long CONNECT_NANOS = 2 * SECOND;
    private static final long BUSY_NOTICE_NANOS = 10 * SECOND;
    private static final long SWEEP_NANOS = SECOND / 4;

    private final Loop loop;
    private final List<Address> seeds;
    private final RunMessage.Open open;
    private final Consumer<String> notices;
    private final Uplink uplink;
    private final Chunks chunks;
    private final Jobs jobs;
    private final SendWindow window = new SendWindow();
    private final Transfers transfers;
    private final Questions questions;
    private final Outage outage;
    private final CompletableFuture<@Nullable Void> connected = new CompletableFuture<>();
    private final CompletableFuture<@Nullable Void> left = new CompletableFuture<>();
    private final CompletableFuture<@Nullable Void> opened = new CompletableFuture<>();
    private final long startedAt;

    /** Callers block until accepted, or come through a {@link SendWindow}, which bounds this. */
    private final Queue<Call> arrivals = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean waking = new AtomicBoolean();
    private final AtomicLong answered = new AtomicLong();
    private final AtomicLong expected = new AtomicLong();

    private int failedLinks;

    /** The cluster hears of the run at its first call or upload, so that a session which only asks questions opens none. */
    private boolean announced;

    private long expectedSent;
    private long nextSweep;
    private long nextBusyNotice;
    private long shardHeardAt;
    private long answeredAt = -1;
    private volatile @Nullable KnotworkException ended;
    private volatile boolean unanswered;
    private volatile boolean cutOff;
    private volatile long longestStall;

    /** @param notices takes lines for the user, on the loop's thread */
    public RunEndpoint(Loop loop, List<Address> seeds, RunMessage.Open open, Consumer<String> notices) {
        this.loop = loop;
        this.seeds = seeds;
        this.open = open;
        this.notices = notices;
        uplink = new Uplink(loop, new Hello(Hello.Role.CLIENT, open.user(), Hello.HUB), seeds, open.run());
        chunks = new Chunks(loop, uplink);
        transfers = new Transfers(loop, chunks, this::opening);
        questions = new Questions(uplink);
        outage = new Outage(notices);
        jobs = new Jobs(open.run());
        startedAt = loop.now();
    }

    /** Any thread. */
    public void submit(Call call) {
        arrivals.add(call);
        KnotworkException why = ended;
        if (why != null) {
            failArrivals(why);
        } else if (!waking.get() && waking.compareAndSet(false, true)) {
            loop.execute(() -> waking.set(false));
        }
    }

    /** Any thread. */
    CallStream stream(boolean patient) {
        return new CallStream(this, window, patient);
    }

    /** Any thread. */
    ChunkStore chunks() {
        return transfers;
    }

    /** Completes at the first link, or fails once every address has been tried. Any thread. */
    CompletableFuture<?> connected() {
        return connected;
    }

    /** Any thread. */
    long answered() {
        return answered.get();
    }

    /** Any thread. */
    boolean hasUnanswered() {
        return unanswered || !arrivals.isEmpty();
    }

    /** Any thread. */
    boolean isCutOff() {
        return cutOff;
    }

    /** The longest time between two answers with calls outstanding. Any thread. */
    long longestStall() {
        return longestStall;
    }

    /** Completes at {@link #leave}. Any thread. */
    CompletableFuture<?> left() {
        return left;
    }

    /** Any thread. */
    void expect(long calls) {
        expected.addAndGet(calls);
    }

    void ask(String verb, List<String> arguments, CompletableFuture<String> reply) {
        questions.ask(verb, arguments, reply, loop.now());
    }

    void cancel(CompletableFuture<String> reply) {
        end(cancelled());
        if (announced) {
            ask("cancel", List.of(id()), reply);
        } else {
            reply.complete("");
        }
    }

    /** Any thread. */
    String id() {
        return HexFormat.of().toHexDigits(open.run());
    }

    /** The loop has stopped, so nobody may be left waiting for it. */
    void abort(Throwable failure) {
        end(new KnotworkException("The client has failed: " + failure, failure));
        connected.completeExceptionally(failure);
        leave();
    }

    /** Fails whatever still waits. The cluster finishes what it has accepted. */
    void leave() {
        end(new KnotworkException(CLOSED + " Accepted calls still finish, and making them again fetches the results."));
        questions.failAskedBy(Long.MAX_VALUE, CLOSED);
        transfers.close(CLOSED + " Read a Ref that a call returned before closing it.");
        if (announced) {
            uplink.send(new RunMessage.Close(open.run()), 0);
        }
        announced = false;
        left.complete(null);
    }

    @Override
    public void opened(Link link) {
        uplink.opened();
        outage.linked();
        chunks.repeat();
        connected.complete(null);
        repeat();
    }

    @Override
    public void closed(Link closed, String reason) {
        uplink.closed();
        outage.begin("The cluster cannot be reached (" + reason + ").", loop.now());
        boolean hopeless = reason.startsWith(Link.REFUSED) || loop.now() - startedAt >= CONNECT_NANOS;
        if (++failedLinks >= seeds.size() && hopeless) {
            connected.completeExceptionally(new KnotworkException(reason));
        }
    }

    @Override
    public void received(Link from, Message message) {
        switch (message) {
            case WorkMessage.Answer answer when answer.run() == open.run() -> answer(answer);
            case KeyMessage about -> {
                shardHeardAt = loop.now();
                chunks.received(about);
            }
            case RunMessage about when about.run() == open.run() -> received(about);
            case NodeMessage.Outdated _ -> {
                end(new KnotworkException(OUTDATED));
                questions.failAskedBy(Long.MAX_VALUE, OUTDATED);
                transfers.close(OUTDATED);
                leave();
            }
            case NodeMessage.Reply reply -> questions.replied(reply);
            case NodeMessage about -> uplink.received(from, about);
            default -> {}
        }
    }

    private void received(RunMessage message) {
        switch (message) {
            case RunMessage.Opened _ -> {
                uplink.bindToEpoch();
                opened.complete(null);
            }
            case RunMessage.Accepted accepted -> {
                outage.heardLeader(loop.now());
                jobs.accepted(accepted.job());
            }
            case RunMessage.Refused refused -> {
                long now = loop.now();
                outage.heardLeader(now);
                if (jobs.refused(refused.job(), refused.reason(), now) && now >= nextBusyNotice) {
                    nextBusyNotice = now + BUSY_NOTICE_NANOS;
                    notices.accept("The cluster is busy: " + refused.reason() + ". Waiting to try again.");
                }
            }
            case RunMessage.Allowance allowance -> window.allow(allowance.calls(), allowance.bytes());
            case RunMessage.Resync _ -> repeat();
            case RunMessage.Unavailable unavailable -> outage.begin(unavailable.reason(), loop.now());
            case RunMessage.Cancel _ -> end(cancelled());
            default -> {}
        }
    }

    private void answer(WorkMessage.Answer answer) {
        long now = loop.now();
        outage.heardLeader(now);
        Call call = jobs.answered(answer.ticket());
        if (call != null) {
            if (answeredAt >= 0 && now - answeredAt > longestStall) {
                longestStall = now - answeredAt;
            }
            answeredAt = jobs.isEmpty() ? -1 : now;
            answered.incrementAndGet();
            unanswered = !jobs.isEmpty();
            call.answer(answer.outcome());
        }
    }

    @Override
    public long tick(long now) {
        for (Call call; (call = arrivals.poll()) != null; ) {
            call.since = now;
            jobs.add(call);
        }
        KnotworkException why = ended;
        if (why != null) {
            jobs.failAll(why);
        }
        unanswered = !jobs.isEmpty();
        if (left.isDone()) {
            return Long.MAX_VALUE;
        }
        if (!jobs.isEmpty()) {
            announceOnce();
        }
        if (now >= nextSweep) {
            nextSweep = now + SWEEP_NANOS;
            sweep(now);
        }
        for (RunMessage.Submit job; uplink.isOpen() && (job = jobs.next(now)) != null; ) {
            uplink.send(job, 0);
        }
        return Math.min(Math.min(nextSweep, jobs.wakeAt(now)), uplink.tick(now));
    }

    /** Tells those who have waited too long why. */
    private void sweep(long now) {
        long overdue = now - GIVE_UP_NANOS;
        cutOff = outage.beganBy(overdue);
        questions.failAskedBy(overdue, outage.reason());
        questions.repeatStale(now);
        chunks.expire(now);
        jobs.repeatRebuffed();
        if (shardHeardAt <= overdue) {
            transfers.failBegunBy(overdue, outage.reason() + " The call was not accepted.");
        }
        if (announced && expectedSent != expected.get()) {
            expectedSent = expected.get();
            uplink.send(new RunMessage.Expect(open.run(), expectedSent), 0);
        }
        if (!jobs.isEmpty()) {
            outage.notice(now);
        }
        if (outage.isSilentSince(overdue) && !jobs.isEmpty()) {
            jobs.failUnaccepted(
                    call -> call.since <= overdue && !call.outlastsOutage(),
                    new KnotworkException(outage.reason()
                            + " The call was not confirmed as accepted, though it may yet run. It is safe to repeat."));
        }
    }

    private void repeat() {
        if (announced) {
            announce();
        }
        jobs.repeatAll();
        questions.repeatAll(loop.now());
    }

    /** Completes once the control leader knows of the run. Any thread. */
    private CompletableFuture<?> opening() {
        if (!opened.isDone()) {
            loop.execute(this::announceOnce);
        }
        return opened;
    }

    private void announceOnce() {
        if (!announced && !left.isDone()) {
            announced = true;
            announce();
        }
    }

    private void announce() {
        uplink.send(open, 0);
        expectedSent = 0;
    }

    private KnotworkException cancelled() {
        return new KnotworkException("Run " + id() + " was cancelled.");
    }

    private void end(KnotworkException why) {
        if (ended == null) {
            ended = why;
            jobs.failAll(why);
            failArrivals(why);
        }
    }

    private void failArrivals(KnotworkException why) {
        for (Call call; (call = arrivals.poll()) != null; ) {
            call.fail(why);
        }
    }
}
