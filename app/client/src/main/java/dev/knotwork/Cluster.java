package dev.knotwork;

import dev.knotwork.client.Futures;
import dev.knotwork.client.LambdaCalls;
import dev.knotwork.client.LastChecks;
import dev.knotwork.client.MainFailure;
import dev.knotwork.client.OwnCluster;
import dev.knotwork.client.Session;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.client.Unwinding;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.RunMessage.Ending;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster, through which any Java program makes top-level calls. Its calls form one run, and any
 * number of threads may share it. The run counts as failed if any of them throws or an exception closes it, and as
 * abandoned if it is never closed.
 *
 * {@snippet :
 * try (Cluster cluster = Cluster.connect("risk1:7400,risk2:7400")) {
 *     double one = cluster.call(() -> value(portfolio, scenario));
 *     List<Double> all = cluster.map(portfolios, p -> value(p, scenario));
 * }
 * }
 *
 * <p>A lambda runs on a worker, with the program's class path, which is uploaded at the first call. It may capture
 * supported values only, and not {@code this}. What it throws is thrown here.
 */
@NullMarked
public final class Cluster implements AutoCloseable {
    /** A lambda to run on the cluster. */
    @FunctionalInterface
    public interface Work<R extends @Nullable Object, E extends Exception> extends Serializable {
        R get() throws E;
    }

    /** A lambda, or a reference to a static method, to run on the cluster for each item. */
    @FunctionalInterface
    public interface ItemWork<T extends @Nullable Object, R extends @Nullable Object, E extends Exception>
            extends Serializable {
        R apply(T item) throws E;
    }

    // Both are null in a worker's copy of a field that holds a local cluster.
    private final @Nullable Session session;
    private final @Nullable LambdaCalls caller;
    private final Futures futures = new Futures();
    private final boolean patient;
    private final Consumer<String> notices;
    private final Runnable afterLeaving;
    private final AtomicInteger underWay = new AtomicInteger();
    private final boolean beganAfterMain = MainFailure.hasHappened();
    private final Runnable lastCheck = this::checkIfInReach;
    private volatile boolean anyThrew;

    private Cluster(
            @Nullable Session session,
            boolean patient,
            Duration callLimit,
            Consumer<String> notices,
            Runnable afterLeaving) {
        this.afterLeaving = afterLeaving;
        this.notices = notices;
        this.session = session;
        this.caller = session == null ? null : new LambdaCalls(session, callLimit, notices);
        this.patient = patient;
        if (session != null) {
            MainFailure.watch();
            LastChecks.owe(lastCheck);
        }
    }

    /**
     * Connects with the credentials that {@code KNOTWORK_CREDENTIALS} names, if it is set.
     *
     * @param addresses {@code host:port[,host:port...]}
     * @throws KnotworkException within a few seconds, if the cluster is out of reach or refuses the credentials
     */
    public static Cluster connect(String addresses) {
        return at(addresses).connect();
    }

    /** Connects to any of these addresses, or with none, to those in {@code KNOTWORK_CLUSTER}. */
    public static Cluster connect(String... addresses) {
        return connect(List.of(addresses));
    }

    /** Connects to any of these addresses, or with none, to those in {@code KNOTWORK_CLUSTER}. */
    public static Cluster connect(List<String> addresses) {
        String all = addresses.isEmpty() ? System.getenv("KNOTWORK_CLUSTER") : String.join(",", addresses);
        if (all == null) {
            throw new KnotworkException("No cluster is named. Give host:port[,host:port...], or set KNOTWORK_CLUSTER.");
        }
        return connect(all);
    }

    /** Connects with the credentials in a folder. */
    public static Cluster connect(String addresses, Path credentials) {
        return at(addresses).credentials(credentials).connect();
    }

    /**
     * Starts an empty cluster on this machine, for a test or an IDE. Its processes and files go when it is closed, or when
     * this JVM ends in any way. With {@code -Dknotwork.debugPort=PORT}, its worker first waits there for a debugger.
     *
     * @throws KnotworkException if {@code dev.knotwork:knotwork-local} is not on the class path, or the cluster cannot start
     */
    public static Cluster local() {
        if (OwnCluster.isAskedOnWorker()) {
            return new Cluster(null, false, Duration.ZERO, _ -> {}, () -> {});
        }
        OwnCluster own = OwnCluster.start();
        try {
            Builder builder = at(own.awaitAddress()).credentials(own.credentials());
            builder.afterLeaving = own::close;
            return builder.connect();
        } catch (RuntimeException e) {
            own.close();
            throw e;
        }
    }

    /** Starts to describe a connection that needs more than an address. */
    public static Builder at(String addresses) {
        return new Builder(Address.parseAll(addresses));
    }

    /**
     * Makes one call, and waits for its result.
     *
     * @throws BusyException if the cluster is overloaded, and did not accept it
     */
    @SuppressWarnings({"unchecked", "NullAway"}) // The result is null only if R allows it.
    public <R extends @Nullable Object, E extends Exception> R call(Work<R, E> work) throws E {
        return (R) track(() -> caller().submit(work).result());
    }

    /**
     * Makes one call, and returns once the cluster has accepted it. It then finishes even if this program dies.
     * If decoding the result may use a static format with no lock, this waits for the result and decodes it itself.
     *
     * @throws BusyException if the cluster is overloaded, and did not accept it
     */
    @SuppressWarnings("unchecked")
    public <R extends @Nullable Object> CompletableFuture<R> submit(Work<R, ?> work) {
        return (CompletableFuture<R>) track(() -> {
            TopLevelCall call = caller().submit(work);
            call.awaitAcceptance();
            return caller().decodesSafely(work) ? futures.of(call) : futures.completed(call);
        });
    }

    /**
     * Makes a call for each item, in batches and at the cluster's pace. If several throw, the first in order is thrown.
     *
     * @return a new mutable list of the results, in the order of the items
     */
    @SuppressWarnings("unchecked")
    public <T extends @Nullable Object, R extends @Nullable Object, E extends Exception> List<R> map(
            Collection<? extends T> items, ItemWork<? super T, ? extends R, E> work) throws E {
        List<R> results = new ArrayList<>(items.size());
        return track(() -> {
            caller().<T>stream(items, work, patient, (_, result) -> results.add((R) result), true);
            return results;
        });
    }

    /**
     * Makes a call for each of any number of items, in bounded memory. A collection is read as there is room for its items.
     * A concurrent collection, and whatever is no collection, is mapped one call at a time.
     *
     * @param results is given each item and its result, in order, on this thread
     */
    @SuppressWarnings("unchecked")
    public <T extends @Nullable Object, R extends @Nullable Object, E extends Exception> void map(
            Iterable<? extends T> items,
            ItemWork<? super T, ? extends R, E> work,
            BiConsumer<? super T, ? super R> results)
            throws E {
        track(() -> {
            caller().<T>stream(items, work, patient, (item, result) -> results.accept(item, (R) result), false);
            return items;
        });
    }

    /**
     * Maps each index from {@code from} up to, but not including, {@code to}. The workers make the items, so this is the
     * quickest way to make very many calls.
     *
     * @return a new mutable list of the results, in order. It is empty unless {@code from} is less than {@code to}.
     */
    @SuppressWarnings("unchecked")
    public <R extends @Nullable Object, E extends Exception> List<R> mapRange(
            int from, int to, ItemWork<Integer, ? extends R, E> work) throws E {
        List<R> results = new ArrayList<>();
        return track(() -> {
            caller().stream(from, to, work, patient, (_, result) -> results.add((R) result), true);
            return results;
        });
    }

    /**
     * The same in bounded memory.
     *
     * @param results is given each index and its result, in order, on this thread
     */
    @SuppressWarnings("unchecked")
    public <R extends @Nullable Object, E extends Exception> void mapRange(
            int from, int to, ItemWork<Integer, ? extends R, E> work, BiConsumer<? super Integer, ? super R> results)
            throws E {
        track(() -> {
            caller().stream(from, to, work, patient, (index, result) -> results.accept(index, (R) result), false);
            return results;
        });
    }

    private <V extends @Nullable Object> V track(Supplier<V> calls) {
        underWay.incrementAndGet();
        try {
            return calls.get();
        } catch (Throwable thrown) {
            anyThrew = true;
            throw thrown;
        } finally {
            underWay.decrementAndGet();
        }
    }

    private Session session() {
        return connected(session);
    }

    private LambdaCalls caller() {
        return connected(caller);
    }

    private static <T> T connected(@Nullable T part) {
        if (part == null) {
            throw new KnotworkException("Code that runs on a worker cannot use Cluster.local(). That includes the"
                    + " initializer of a lambda's class. Call the function directly, or move that use into a test.");
        }
        return part;
    }

    private Ending ending(boolean givesUp) {
        boolean early = givesUp || underWay.get() > 0;
        boolean failed = anyThrew
                || futures.anyFailed()
                || (MainFailure.hasHappened() && !beganAfterMain)
                || Unwinding.closes(Cluster.class);
        return failed ? Ending.FAILED : early ? Ending.ABANDONED : Ending.FINISHED;
    }

    /** The id by which {@code knotwork runs}, {@code attach}, {@code logs} and {@code cancel} know this run. */
    public String runId() {
        return session().id();
    }

    /** How many calls have been answered so far, in any order. */
    public long answered() {
        return session().answered();
    }

    /** The longest that the run has gone from one answer to the next with calls outstanding. */
    public Duration longestStall() {
        return session().longestStall();
    }

    /**
     * Drops the run's unfinished calls, which fail here at once, as does any later one. Saved results stay.
     *
     * @throws KnotworkException if the cluster does not confirm it
     */
    public void cancel() {
        session().cancel();
    }

    /**
     * Waits for the futures that {@link #submit} has returned, and their callbacks, and then for the cluster to record
     * how the run ended. It stops waiting if this thread is interrupted, or the cluster has been unavailable for 12 seconds.
     *
     * @throws KnotworkException once it is closed, if the program has changed the content of a {@link Ref} that it received
     */
    @Override
    public void close() {
        LastChecks.settle(lastCheck);
        try {
            futures.await(session()::isCutOff, notices);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        try {
            if (!session().isCutOff()) {
                track(() -> {
                    session().contained().list(session().chunks(), notices);
                    caller().checkBeforeClosing();
                    return this;
                });
            }
        } finally {
            session().endAs(ending(futures.anyWanted()));
            session().close();
            afterLeaving.run();
        }
    }

    /**
     * Leaves within a second. Calls that are still waiting fail here at once, but the cluster finishes those that it has accepted.
     *
     * @throws KnotworkException once it has left, as {@link #close} does
     */
    public void disconnect() {
        LastChecks.settle(lastCheck);
        try {
            checkIfInReach();
        } finally {
            session().endAs(ending(false));
            session().disconnect();
            afterLeaving.run();
        }
    }

    private void checkIfInReach() {
        if (!session().isCutOff()) {
            track(() -> {
                caller().checkBeforeClosing();
                return this;
            });
        }
    }

    /** How to connect. */
    public static final class Builder {
        private final List<Address> addresses;
        private @Nullable Path credentials;
        private String name = System.getProperty("sun.java.command", "").split(" ", 2)[0];
        private boolean waitWhenBusy = true;
        private Duration callLimit = Duration.ZERO;
        private Consumer<String> notices = Session.STANDARD_ERROR;
        private Runnable afterLeaving = () -> {};

        private Builder(List<Address> addresses) {
            this.addresses = addresses;
        }

        /** The folder of credentials. By default it is the one that {@code KNOTWORK_CREDENTIALS} names. */
        public Builder credentials(Path folder) {
            credentials = folder;
            return this;
        }

        /** What the list of runs calls this one. By default it is the program's main class or jar. */
        public Builder name(String runName) {
            name = runName;
            return this;
        }

        /** Whether {@code map} waits and tries again when the cluster is busy, as by default, or else throws. */
        public Builder waitWhenBusy(boolean wait) {
            waitWhenBusy = wait;
            return this;
        }

        /**
         * Ends any call whose own code has run for longer, with a {@link KnotworkException} that names its function and
         * arguments. Waits for other calls do not count. By default there is no limit.
         *
         * @throws IllegalArgumentException unless it is from a millisecond to a year
         */
        public Builder callLimit(Duration limit) {
            if (limit.compareTo(Duration.ofMillis(1)) < 0 || limit.compareTo(Duration.ofDays(365)) > 0) {
                throw new IllegalArgumentException("A call limit must be from a millisecond to a year, not " + limit);
            }
            callLimit = limit;
            return this;
        }

        /** Takes the lines that say why calls are waiting. By default they go to standard error. */
        public Builder notices(Consumer<String> listener) {
            notices = listener;
            return this;
        }

        public Cluster connect() {
            Credentials found = credentials == null ? Credentials.findExisting() : Credentials.load(credentials);
            return new Cluster(
                    Session.connect(addresses, found, name, notices), waitWhenBusy, callLimit, notices, afterLeaving);
        }
    }
}
