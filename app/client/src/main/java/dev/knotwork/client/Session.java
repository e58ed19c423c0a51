package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.AnswerDates;
import dev.knotwork.net.Credentials;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunRecord;
import dev.knotwork.values.Parking;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A connection to a cluster, and the one run that its calls belong to. Any thread may use it. */
public final class Session implements AutoCloseable {
    /** Writes a notice to standard error. */
    public static final Consumer<String> STANDARD_ERROR = line -> System.err.println("knotwork: " + line);

    private static final long BRIEF_NANOS = 1_000_000_000;

    /** The line about the workers' heap in its first salts, so that all its calls agree on which full heaps still count. */
    final AtomicReference<@Nullable List<String>> firstHeap = new AtomicReference<>();

    private final SocketLoop loop;
    private final RunEndpoint endpoint;
    private volatile @Nullable CallRecorder recorder;
    private volatile Ending ending = Ending.FAILED;

    private Session(List<Address> addresses, Credentials credentials, RunMessage.Open open, Consumer<String> notices) {
        // A notice may block on a full pipe, or be the user's own code, so it stays off the loop's thread.
        Executor printer = new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(100),
                Thread.ofPlatform().name("knotwork-notices").daemon().factory(),
                new ThreadPoolExecutor.DiscardOldestPolicy());
        CompletableFuture<RunEndpoint> made = new CompletableFuture<>();
        loop = SocketLoop.start(
                "knotwork-client",
                credentials,
                on -> {
                    made.complete(
                            new RunEndpoint(on, addresses, open, line -> printer.execute(() -> notices.accept(line))));
                    return Parking.join(made);
                },
                failure -> Parking.join(made).abort(failure));
        endpoint = Parking.join(made);
    }

    /** Connects, to ask questions. */
    public static Session connect(List<Address> addresses, Credentials credentials) {
        return connect(addresses, credentials, "", STANDARD_ERROR);
    }

    /**
     * Connects, or says within a few seconds why it cannot.
     *
     * @param name shown in the list of runs
     * @param notices takes lines that tell the user why calls are waiting
     */
    public static Session connect(
            List<Address> addresses, Credentials credentials, String name, Consumer<String> notices) {
        RunMessage.Open assigned = AssignedRun.take(name);
        return assigned == null
                ? open(addresses, credentials, AssignedRun.fresh(name), notices)
                : join(addresses, credentials, assigned, notices);
    }

    /** Connects as the client of a run that the cluster has chosen, and says so at once. */
    public static Session join(
            List<Address> addresses, Credentials credentials, RunMessage.Open run, Consumer<String> notices) {
        Session session = open(addresses, credentials, run, notices);
        session.endpoint.announce();
        return session;
    }

    private static Session open(
            List<Address> addresses, Credentials credentials, RunMessage.Open run, Consumer<String> notices) {
        Session session = new Session(addresses, credentials, run, notices);
        try {
            Blocking.get(session.endpoint.connected());
            return session;
        } catch (KnotworkException e) {
            session.close();
            String why = String.valueOf(e.getMessage());
            throw new KnotworkException("Cannot connect to the cluster at "
                    + addresses.stream().map(Address::toString).collect(Collectors.joining(",")) + ": " + why
                    + (why.startsWith(Link.REFUSED) ? "" : ". Check the address, and that the cluster is up."));
        }
    }

    /** The run's id, as queries and commands take it. */
    public String id() {
        return endpoint.id();
    }

    public ChunkStore chunks() {
        return endpoint.chunks();
    }

    public ContainedFailures contained() {
        return endpoint.contained;
    }

    /** Says that all its answers go to one {@code main}, so they must agree with each other. */
    public void feedOneProgram() {
        endpoint.freed.feedsOneProgram = true;
    }

    /** Fails a map whose answers so far have these dates, if a {@code forget} has come between them. */
    public void requireAgreement(AnswerDates ofMap) {
        endpoint.freed.requireAgreement(ofMap);
    }

    /** Says that the program ends before this session, so that content which it has read need not be kept. */
    public void outlastProgram() {
        endpoint.chunks().closesEarly = false;
    }

    /** What keeps the run's calls, for {@code inspect} and {@code diff}. A session that never asks for it keeps none. */
    public synchronized CallRecorder recorder() {
        CallRecorder known = recorder;
        if (known == null) {
            recorder = known = new CallRecorder(id(), chunks(), this::tellOfRecord);
        }
        return known;
    }

    /** Unlike a query, it comes back while the process is ending. */
    private void tellOfRecord(List<String> words) {
        CompletableFuture<String> reply = awaitReply(each -> endpoint.askThroughOutage(RunRecord.WRITE, words, each));
        if (reply.isCompletedExceptionally()) {
            throw Content.explain(reply.exceptionNow());
        }
    }

    long uploadsGivenUp() {
        return endpoint.chunks().failures.get();
    }

    /** Sends one call, which a busy cluster refuses. */
    void submit(TopLevelCall call) {
        endpoint.submit(call);
    }

    /** @param patient whether its calls wait and try again when the cluster is busy */
    public CallStream stream(boolean patient) {
        return endpoint.stream(patient);
    }

    /** Adds to the calls that the run means to make, from which the cluster shows its progress. */
    public void expect(long calls) {
        endpoint.expect(calls);
    }

    /** How many calls have been answered. */
    public long answered() {
        return endpoint.progress().answered.get();
    }

    /** Whether any call is still waiting. */
    public boolean hasUnanswered() {
        return endpoint.hasUnanswered();
    }

    /** Whether the cluster has been unavailable for so long that a new call would fail. */
    public boolean isCutOff() {
        return endpoint.progress().cutOff;
    }

    /** The longest that the run has gone from one answer to the next with calls outstanding. */
    public Duration longestStall() {
        return Duration.ofNanos(endpoint.progress().longestStall);
    }

    /** Asks the control leader, and returns its JSON. */
    public String query(String verb, String... arguments) {
        return ask(reply -> endpoint.ask(verb, List.of(arguments), false, reply));
    }

    /** The same, but once a patient stream has begun, it waits for as long as the cluster is out of reach. */
    String queryPatiently(String verb, String... arguments) {
        return ask(reply -> endpoint.ask(verb, List.of(arguments), true, reply));
    }

    /** Asks like {@link #query}, but again and again while the cluster is unavailable, until this session is closed. */
    public String queryThroughOutage(String verb, String... arguments) {
        return ask(reply -> endpoint.askThroughOutage(verb, List.of(arguments), reply));
    }

    /**
     * A number that changes whenever results that this session has received may have been forgotten. It is at least as
     * new as the last reply to a query.
     */
    public long retirements() {
        return endpoint.retirements();
    }

    private String ask(Consumer<CompletableFuture<String>> question) {
        return Blocking.get(awaitReply(question));
    }

    private CompletableFuture<String> awaitReply(Consumer<CompletableFuture<String>> question) {
        CompletableFuture<String> reply = new CompletableFuture<>();
        loop.execute(() -> question.accept(reply));
        // A loop that has stopped drops its tasks.
        Parking.join(CompletableFuture.anyOf(reply, endpoint.left()).exceptionally(_ -> null));
        reply.completeExceptionally(new KnotworkException(endpoint.whyClosed()));
        return reply;
    }

    /** Fails the run's calls at once, and returns when the cluster has dropped them for good. */
    public void cancel() {
        ask(endpoint::cancel);
    }

    /** Sets what its goodbye will say. A run that is closed without this has failed. */
    public void endAs(Ending how) {
        ending = how;
    }

    /** Sets that by a command's exit status, and returns the status. */
    public int endWith(int status) {
        endAs(status == 0 ? Ending.FINISHED : Ending.FAILED);
        return status;
    }

    /**
     * Fails the calls that are still waiting. The cluster finishes those that it has accepted. It returns when the cluster
     * has recorded how the run ended, or has been unavailable for 12 seconds.
     */
    @Override
    public void close() {
        leave(false, RunEndpoint.GIVE_UP_NANOS);
    }

    /** The same, but it waits for a second at most. */
    public void disconnect() {
        leave(false, BRIEF_NANOS);
    }

    /** Closes it and drops its unfinished calls, without marking the run as cancelled. */
    public void closeAndDrop() {
        if (!leave(true, RunEndpoint.GIVE_UP_NANOS)) {
            throw new KnotworkException("The cluster has not confirmed that the run's unfinished calls are dropped.");
        }
    }

    private boolean leave(boolean dropsCalls, long patienceNanos) {
        long began = System.nanoTime();
        if (recorder != null) {
            recorder.close(Duration.ofNanos(isCutOff() ? 0 : patienceNanos / 3));
        }
        long left = patienceNanos - (patienceNanos == BRIEF_NANOS ? System.nanoTime() - began : 0);
        loop.execute(() -> endpoint.leave(ending, dropsCalls, left));
        boolean heard = Parking.join(endpoint.parted());
        Parking.join(endpoint.left());
        loop.close();
        return heard;
    }
}
