package dev.knotwork.coordinator.forget;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.control.CensusResult;
import dev.knotwork.coordinator.control.ForgetJobs;
import dev.knotwork.coordinator.control.Hold;
import dev.knotwork.coordinator.control.Json;
import dev.knotwork.coordinator.control.Relocation;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes orders, such as those of a {@link Forgetting}, to whichever coordinators lead. It belongs to one thread, apart from
 * what that {@linkplain #repeat repeats}, and to one command. An order's {@code words} are what the audit record shows of it.
 */
public final class Leaders implements Forgetting.Cluster, Mending.Cluster {
    // The verbs of the control leader's part in a mending.
    public static final String EPOCHS = "epochs";
    public static final String BEGIN_EPOCH = "begin-epoch";
    public static final String TICKETS_GIVEN = "tickets-given";
    public static final String CITED = "cited";
    public static final String LOST = "lost";

    public static final String DRAIN = "drain";
    public static final String FORGET = "forget";
    public static final String OWE = "owe";
    public static final String ADD_JOB = "add-job";
    public static final String JOB_REPORT = "job-report";

    private static final ObjectMapper JSON = Json.MAPPER;

    /** Covers several elections. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Covers an election, and the wait for a lost process after it. */
    private static final Duration CENSUS_PATIENCE = Duration.ofSeconds(20);

    private static final String CONTROL = "the control group";
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** Each has a thread meanwhile. A machine takes one step at a time, so more would only queue. */
    private static final int MOST_SHARDS_AT_ONCE = 32;

    /** Whoever a forgetting is for. Several threads may call it at once. */
    public interface Watcher {
        /** Takes a line for the operator. */
        void say(String line);

        default void stepped(int shard, ShardOrder.Step step) {}

        /** How much longer than usual to try for a census. */
        default Duration extraWait() {
            return Duration.ZERO;
        }
    }

    private final Supplier<Stripes> stripes;
    private final Credentials credentials;
    private final Watcher watcher;
    private final Supplier<List<Address>> controlMembers;
    private final BooleanSupplier isWanted;

    /** Which coordinator last answered for each group. */
    private final Map<String, Integer> latest = new ConcurrentHashMap<>();

    private final String id = UUID.randomUUID().toString();
    private String obstacle = "";
    private boolean takesCensus = true;

    /** Null unless it is in the middle of many orders. */
    private volatile @Nullable Order links;

    private interface Work<T> {
        T carryOut() throws IOException;
    }

    public Leaders(Stripes stripes, Credentials credentials) {
        this(() -> stripes, credentials);
    }

    /** It follows the machines when they move. */
    public Leaders(Supplier<Stripes> stripes, Credentials credentials) {
        this(stripes, credentials, _ -> {}, () -> stripes.get().controlMembers(), () -> true);
    }

    private Leaders(
            Supplier<Stripes> stripes,
            Credentials credentials,
            Watcher watcher,
            Supplier<List<Address>> controlMembers,
            BooleanSupplier isWanted) {
        this.stripes = stripes;
        this.credentials = credentials;
        this.watcher = watcher;
        this.controlMembers = controlMembers;
        this.isWanted = isWanted;
    }

    /** For a control leader's own work, which its successor does afresh. No order reaches that one's ledger. */
    public Leaders forWorkOf(Address controlLeader, BooleanSupplier isStillWanted, Watcher workWatcher) {
        return new Leaders(stripes, credentials, workWatcher, () -> List.of(controlLeader), isStillWanted);
    }

    /** Sets the standing rule, where zero is none, and returns once that is durable. */
    public void retain(Duration age, String words) throws IOException {
        ask(CONTROL, controlMembers.get(), "retain", List.of("" + age.toSeconds(), id, words));
    }

    /** Puts a forgetting that is about to begin on the audit record. */
    public void recordForgetting(String words) throws IOException {
        ask(CONTROL, controlMembers.get(), FORGET, List.of(id, words));
    }

    /** A time that a majority of the clocks in every stripe have reached. */
    public long now() throws IOException {
        for (long start = System.nanoTime(); since(start).compareTo(PATIENCE) < 0; ) {
            long now = Forgetting.now(keepingLinks(() -> giveAll(new ShardOrder.Look())));
            if (now > 0) {
                return now;
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        throw new IOException(Forgetting.NO_TIME);
    }

    /** Leaves a forgetting to a cluster that is under a {@link Hold}, and returns once that is durable. */
    public void owe(Hold.Owed order) throws IOException {
        order(OWE, List.of(JSON.writeValueAsString(order)));
    }

    /** Leaves a forgetting to the cluster, and returns once that is durable. A command can order only one. */
    public void orderForgetting(Hold.Owed order, Duration censusWait) throws IOException {
        ForgetJobs.Job job = ForgetJobs.Job.of(id, order, censusWait);
        ask(CONTROL, controlMembers.get(), ADD_JOB, List.of(JSON.writeValueAsString(job)));
    }

    /** See {@link ForgetJobs#report}. */
    public ForgetJobs.Report reportOnForgetting(String fromLeader, int linesHad) throws IOException {
        String reply = ask(CONTROL, controlMembers.get(), JOB_REPORT, List.of(id, fromLeader, "" + linesHad));
        return JSON.readValue(reply, ForgetJobs.Report.class);
    }

    /** Carries out a forgetting that is owed. It frees no content, since a census needs shards that serve. */
    public void carryOutUncounted(Hold.Owed order) throws IOException {
        Leaders uncounted = new Leaders(stripes, credentials, watcher, controlMembers, isWanted);
        uncounted.takesCensus = false;
        uncounted.carryOut(order);
    }

    public Forgetting.Outcome carryOut(Hold.Owed order) throws IOException {
        Forgetting.Outcome outcome =
                keepingLinks(() -> Forgetting.run(this, order.before(), order.firstAnswers(), new SecureRandom()));
        if (order.everything()) {
            drop(Recomputable.UPGRADED, Recomputable.NONE_LEFT, ""); // No result of an earlier release is left.
        }
        return outcome;
    }

    /** One pass of the standing rule. */
    public Forgetting.Outcome forgetOlderThan(Duration age) throws IOException {
        return keepingLinks(() -> Forgetting.run(this, age, Forgetting.FirstAnswers.KEEP, new SecureRandom()));
    }

    private <T> T keepingLinks(Work<T> work) throws IOException {
        try (Order kept = new Order(credentials)) {
            links = kept;
            return work.carryOut();
        } finally {
            links = null;
        }
    }

    /** Gives a function a salt, and returns once that is durable. The same salt again drops nothing more. */
    public void drop(String function, long salt, String words) throws IOException {
        order("drop", List.of(function, "" + salt, id, words));
    }

    /** Has a node emptied, or takes that back. It returns once the order is on its way. */
    public void drain(String node, boolean undo) throws IOException {
        order(DRAIN, List.of(node, "" + undo, id, node + (undo ? " --undo" : "")));
    }

    /** Gives a machine's place to another address, and returns once that is durable. */
    public void move(Address from, Address to) throws IOException {
        order(Relocation.MOVE, List.of("" + from, "" + to, id, from + " " + to));
    }

    /** For an order to the control leader whose answer is the reason for a refusal, or no text. */
    private void order(String verb, List<String> arguments) throws IOException {
        String reply = ask(CONTROL, controlMembers.get(), verb, arguments);
        String refusal = JSON.readValue(reply, String.class);
        if (!refusal.isEmpty()) {
            throw new KnotworkException(refusal);
        }
    }

    @Override
    public void dropWhatCameOfFirstAnswers() throws IOException {
        drop(Recomputable.FROM_FIRST_ANSWERS, new SecureRandom().nextLong(), "");
    }

    @Override
    public void cutting(long before, Forgetting.FirstAnswers firstAnswers) throws IOException {
        drop(Recomputable.FORGOTTEN, before, "");
        if (firstAnswers == Forgetting.FirstAnswers.FREE) {
            drop(Recomputable.FREED, before, "");
        }
    }

    @Override
    public void mending(long past) throws IOException {
        drop(Recomputable.MENDED, past, "");
    }

    @Override
    public List<Key> cited() throws IOException {
        return List.of(askControl(CITED, Key[].class));
    }

    @Override
    public void lost(Set<Key> content) throws IOException {
        ask(CONTROL, controlMembers.get(), LOST, List.of(JSON.writeValueAsString(content)));
    }

    /** Why the last census that failed did so. */
    public String obstacle() {
        return obstacle;
    }

    @Override
    public int shards() {
        return stripes().shards();
    }

    @Override
    public <A> A give(int shard, ShardOrder<A> order) throws IOException {
        return askShard(shard, order.getClass().getSimpleName(), order, order.answerType());
    }

    /** The first failure stops the other shards at their next steps. */
    @Override
    public void repeat(List<Integer> shards, Forgetting.ShardJob job) throws IOException {
        List<Integer> spread = new ArrayList<>(shards);
        Collections.shuffle(spread);
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(
                MOST_SHARDS_AT_ONCE, Thread.ofPlatform().name("orders").daemon().factory())) {
            for (int shard : spread) {
                threads.execute(() -> {
                    try {
                        for (boolean more = true; more && failure.get() == null; ) {
                            more = job.step(shard);
                        }
                    } catch (IOException | RuntimeException | Error e) {
                        failure.compareAndSet(null, e);
                    }
                });
            }
        }
        Throwable first = failure.get();
        if (first != null) {
            throw first instanceof IOException known ? known : new IOException(first);
        } else if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException(); // Closing the pool has then dropped the shards that had not begun.
        }
    }

    @Override
    public Forgetting.Epochs epochs() throws IOException {
        return askControl(EPOCHS, Forgetting.Epochs.class);
    }

    @Override
    public void beginEpoch(long ticket) throws IOException {
        ask(CONTROL, controlMembers.get(), BEGIN_EPOCH, List.of("" + ticket));
    }

    public Stripes stripes() {
        return stripes.get();
    }

    public <A> A askShard(int shard, String verb, Object order, Class<A> type) throws IOException {
        List<String> arguments = List.of("" + shard, "" + stripes().shards(), JSON.writeValueAsString(order));
        return JSON.readValue(ask("shard " + shard, stripes().membersOf(shard), verb, arguments), type);
    }

    /** Asks the leader of one of a stripe's stores, whatever its number as a shard. */
    public <A> A askStripe(int stripe, int store, String verb, Object order, Class<A> type) throws IOException {
        String group = "store " + store + " of stripe " + (stripe + 1);
        return JSON.readValue(
                ask(group, stripes().machinesOf(stripe), verb, List.of(JSON.writeValueAsString(order))), type);
    }

    public <A> A askControl(String verb, Class<A> type) throws IOException {
        return JSON.readValue(ask(CONTROL, controlMembers.get(), verb, List.of()), type);
    }

    @Override
    public Optional<List<Key>> takeCensus(long ticket) throws IOException {
        if (!takesCensus) {
            return Optional.empty();
        }
        List<Key> names = new ArrayList<>();
        while (true) {
            String reply = ask(CONTROL, controlMembers.get(), "census", List.of("" + ticket, "" + names.size()));
            CensusResult page = JSON.readValue(reply, CensusResult.class);
            if (page.obstacle() != null) {
                if (!page.obstacle().equals(obstacle)) {
                    obstacle = page.obstacle();
                    watcher.say("Waiting to learn which content is in use, because " + obstacle + ".");
                }
                return Optional.empty();
            } else if (page.names().isEmpty()) {
                return Optional.of(names);
            }
            names.addAll(page.names());
        }
    }

    @Override
    public boolean pauseToRetry(Duration tried) {
        LockSupport.parkNanos(PAUSE.toNanos());
        return takesCensus && tried.compareTo(watcher.extraWait().plus(CENSUS_PATIENCE)) < 0;
    }

    @Override
    public void stepped(int shard, ShardOrder.Step step) {
        watcher.stepped(shard, step);
    }

    /** Asks each coordinator in turn, until the one that leads the group has answered. */
    private String ask(String group, List<Address> coordinators, String verb, List<String> arguments)
            throws IOException {
        Map<Address, String> refusals = new LinkedHashMap<>();
        int first = latest.getOrDefault(group, 0);
        for (long start = System.nanoTime();
                since(start).compareTo(PATIENCE) < 0 && !Thread.currentThread().isInterrupted(); ) {
            for (int i = first; i < first + coordinators.size(); i++) {
                if (!isWanted.getAsBoolean()) {
                    throw new IOException("the control leader has changed");
                }
                Address coordinator = coordinators.get(i % coordinators.size());
                Order kept = links;
                Reply reply = kept == null
                        ? Order.give(coordinator, credentials, verb, arguments)
                        : kept.give(coordinator, verb, arguments);
                if (reply.ok()) {
                    latest.put(group, i % coordinators.size());
                    return reply.text();
                } else if (reply.text().equals(Forget.OVERTAKEN)) {
                    throw new IOException(Forget.OVERTAKEN);
                }
                refusals.put(coordinator, reply.text());
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        throw new IOException("No coordinator could act for " + group + ": " + refusals);
    }

    private static Duration since(long start) {
        return Duration.ofNanos(System.nanoTime() - start);
    }
}
