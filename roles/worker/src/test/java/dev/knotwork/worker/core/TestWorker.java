package dev.knotwork.worker.core;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.values.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The scheduler's parts for one run, between a hub and slots that the test plays by hand. */
final class TestWorker implements Engine, Lane, Callee {
    static final int SLOTS = 4;
    static final long MILLI = 1_000_000;
    static final byte[] VALUE = {0x20, 7};

    /** The attempts that wait for a slot. */
    final ArrayDeque<Attempt> ready = new ArrayDeque<>();

    final WorkerBudget budget = new WorkerBudget(SLOTS);
    final Outbox outbox;
    final Calls calls;
    final Loans loans;
    final WorkerRun run;

    List<Attempt> onSlots = List.of();
    int idleSlots;
    int roomForHolders = Integer.MAX_VALUE;
    int unanswered;
    int longSteps;
    int blocked;
    int stackBytes;
    long steps;
    long claimNanos = MILLI;
    int looksAtRequests;
    int looksAtName;
    boolean isHeapFull;
    boolean isLinkBackedUp;
    boolean isCaching;
    boolean looksAhead;

    @Nullable
    Attempt holder;

    private final Map<Key, Outcome> cache = new HashMap<>();
    private final List<Message> sent = new ArrayList<>();

    TestWorker() {
        this(false);
    }

    /** @param local its cluster is on its own machine */
    TestWorker(boolean local) {
        Hub hub = new Hub();
        Uplink uplink = new Uplink(hub, hub.hello(), List.of(new Address("hub", 1)), 1);
        uplink.tick(0);
        uplink.opened();
        budget.limit = 1 << 30;
        outbox = new Outbox(uplink, 1, local);
        calls = new Calls(outbox, isolation());
        loans = new Loans(calls, outbox);
        run = new WorkerRun(1, this, calls, loans, outbox, budget);
    }

    /** A whole scheduler on the same slots, with no hub. */
    Scheduler newScheduler() {
        Hub hub = new Hub();
        return new Scheduler(hub, new Uplink(hub, hub.hello(), List.of(new Address("hub", 1)), 1), 1, false, _ -> this);
    }

    Link newLink() {
        return new Hub();
    }

    static Key key(int number) {
        return new Key(number, number);
    }

    static Task task() {
        return new Task(key(0), "f", new byte[0], 0, null);
    }

    Attempt parent() {
        return run.frameFor(task());
    }

    Ask ask(Attempt parent, int key) {
        Ask request = new Ask(parent, key);
        request.charge();
        calls.open(request);
        return request;
    }

    /** Queues the calls of a {@code map}, with keys from one on. Each is due once the one before it is answered. */
    List<Ask> map(Attempt parent, int firstKey, int count) {
        List<Ask> items = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Ask item = new Ask(parent, firstKey + i);
            item.waiter = Request.Waiter.NOBODY;
            item.before = items.isEmpty() ? null : items.getLast();
            item.charge();
            items.add(item);
        }
        run.agenda.add(new MapItems.Requested(parent), items);
        return items;
    }

    /** Grants a claim, and takes its attempt as a slot would. */
    Attempt grant(int key) {
        calls.received(new KeyMessage.Granted(key(key), CrashCount.NONE));
        return ready.removeLast();
    }

    /** What the hub has been sent since the last look. */
    List<Message> takeSent() {
        List<Message> taken = List.copyOf(sent);
        sent.clear();
        return taken;
    }

    void audit() {
        new CounterAudit().check(List.of(run), calls, budget, 0);
    }

    final class Ask extends Request {
        final List<Outcome> answers = new ArrayList<>();

        private Waiter waiter = Waiter.BODY;
        private @Nullable Ask before;
        boolean hasLookedAhead;

        private Ask(Attempt parent, int key) {
            super(parent, TestWorker.this, key(key), new byte[0]);
        }

        @Override
        protected Waiter waiter() {
            return waiter;
        }

        @Override
        protected boolean mayFindWork() {
            return looksAhead && !hasLookedAhead;
        }

        @Override
        protected void wakeToFindWork() {
            hasLookedAhead = true;
        }

        @Override
        protected boolean isDue() {
            looksAtRequests++;
            return before == null || !before.answers.isEmpty();
        }

        @Override
        protected void answer(Outcome outcome) {
            answers.add(outcome);
        }
    }

    private final class Hub implements Loop, Link {
        @Override
        public void send(Message message, long patienceNanos) {
            sent.add(message);
        }

        @Override
        public Hello hello() {
            return new Hello(Hello.Role.WORKER, "worker", Hello.HUB);
        }

        @Override
        public long patience() {
            return 0;
        }

        @Override
        public long quietNanos() {
            return 0;
        }

        @Override
        public boolean isBackedUp() {
            return isLinkBackedUp;
        }

        @Override
        public void pace(long nanos) {}

        @Override
        public void close() {}

        @Override
        public long now() {
            return 0;
        }

        @Override
        public Link connect(Address address, Hello hello) {
            return this;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }
    }

    @Override
    public int slots() {
        return SLOTS;
    }

    @Override
    public Isolation isolation() {
        return attempt -> {
            throw new AssertionError("Nothing here crashes");
        };
    }

    @Override
    public Lane lane(long id) {
        return this;
    }

    @Override
    public void catchUp(long now) {}

    @Override
    public void dispatch() {}

    @Override
    public int idleSlots() {
        return idleSlots;
    }

    @Override
    public boolean isStuck() {
        return false;
    }

    @Override
    public long budget(long usedBytes) {
        return budget.limit;
    }

    @Override
    public boolean isFilledBy(long usedBytes, int depth) {
        return isHeapFull;
    }

    @Override
    public void report(boolean everything, int liveCalls, Consumer<Message> hub) {}

    @Override
    public boolean received(KeyMessage message) {
        return false;
    }

    @Override
    public void dropResults() {}

    @Override
    public void repeat() {}

    @Override
    public void start(Attempt frame, boolean awaited) {
        ready.add(frame);
    }

    @Override
    public @Nullable Attempt takeBack() {
        return ready.pollLast();
    }

    @Override
    public Load load() {
        return new Load(ready.size(), ready.size(), longSteps, blocked, steps, 0);
    }

    @Override
    public void pace(long patience, long stepNanos, int steps) {}

    @Override
    public List<Attempt> onSlots() {
        return onSlots;
    }

    @Override
    public int stackBytes() {
        return stackBytes;
    }

    @Override
    public int longSteps() {
        return longSteps;
    }

    @Override
    public @Nullable Attempt deepestHolder() {
        return holder;
    }

    @Override
    public int admissible(long bytesEach, boolean nested) {
        return roomForHolders;
    }

    @Override
    public void close() {}

    @Override
    public Key bundle() {
        return key(0);
    }

    @Override
    public String name() {
        looksAtName++;
        return "f";
    }

    @Override
    public String label() {
        return "f";
    }

    @Override
    public long claimNanos(long now) {
        return claimNanos;
    }

    @Override
    public void sawDuplicate() {}

    @Override
    public void countUnanswered(Lane lane, int change) {
        unanswered += change;
    }

    @Override
    public void remember(Outcome outcome) {
        cache.put(outcome.key(), outcome);
    }

    @Override
    public @Nullable Outcome recall(Key key) {
        return isCaching ? cache.get(key) : null;
    }
}
