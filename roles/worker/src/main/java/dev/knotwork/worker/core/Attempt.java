package dev.knotwork.worker.core;

import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.content.Origins;
import dev.knotwork.values.content.Seal;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One attempt at a granted call's body, or at a task from the hub. The engine ends it with {@link Scheduler#finish}. */
public sealed class Attempt extends OpenCalls permits ChildAttempt {
    /** The memory of one that waits in a {@code map}, apart from its thread's stack, by a histogram of the heap. */
    static final int BYTES = 2500;

    private static final VarHandle CLOSED;

    static {
        try {
            CLOSED = MethodHandles.lookup().findVarHandle(Attempt.class, "closed", boolean.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Attempt has no such field", e);
        }
    }

    final int depth;

    /** What it counts for in the budget. */
    final int bytes;

    /** It is null for a task, and for a row until that is expanded. */
    private @Nullable Call call;

    private final @Nullable Task task;

    /** Where its call was a row when it began, if it was. */
    final @Nullable Rows rows;

    final int row;

    /** The call's, kept here too so that a slot never reads the call, which the scheduler keeps changing. */
    private final @Nullable Callee callee;

    private final long keyHigh;
    private final long keyLow;
    private final byte[] arguments;
    private final boolean isAhead;
    private final ResultRoom resultRoom;

    /** It descends from a top-level call on this worker, by calls that were reached and not only foreseen. */
    boolean certain;

    /** The attempt on whose thread it runs, if it has none of its own. */
    @Nullable
    Attempt outer;

    /** Its end has been dealt with. A thread that was left behind in it may yet tell of another. */
    boolean ended;

    /** {@link CallCopies#timesSetAside} when it began. */
    int timesSetAside;

    /** Its body has returned. It may yet leave its slot to store a large result, which also publishes this. */
    public boolean hasReturned;

    /** Its groups that are in the agenda. */
    Set<MapItems> groups = Set.of();

    /** When it last opened a request or had one answered. */
    long activeAt;

    /** It has ended, or nobody wants it any more, so it is to make no more requests. */
    volatile boolean closed;

    /** One of its calls went too deep or round a cycle. Its later ones get the same failure, or a body that catches it
     * would meet it again on every path through the graph. */
    @Nullable
    Outcome endless;

    /** One of its threads has waited with much memory in hand. */
    private volatile boolean holdsMemory;

    /** It was started for an attempt that holds much memory, or for a descendant of one. */
    boolean nested;

    /** It is to begin however short memory is. */
    boolean forced;

    /** It is a {@link Series}, or a call of one. It and its news then go ahead of its run's other work. */
    volatile boolean hurried;

    private volatile boolean mustStop;

    /** Its code has used a cache, and so may have left something there that other attempts see. */
    public volatile boolean usesCaches;

    /** The copy of its program in which its code has met something that plain Java would not have, if any. */
    public volatile @Nullable Object disturbedIn;

    /** Whether that copy was already spoiled then, which may be the reason. */
    public volatile boolean wasSpoiledFirst;

    /** Knotwork has begun its code again, so its time so far is not to count against a limit. */
    public volatile boolean hasStartedOver;

    private volatile boolean outOfMemory;
    private volatile boolean isCrowdedOut;

    private volatile @Nullable Set<Seal> seals;

    private volatile @Nullable CallInputs inputs;

    /** This and the rank begin as zeros, since a volatile write would stall the making of each attempt. */
    private volatile @Nullable Origins origins;

    private volatile @Nullable AttemptTiming timing;

    /** It takes the place of one that ran out of memory. */
    private boolean retry;

    private boolean allowedInWorker;

    /** Its place among lost work. Only the scheduler's thread changes these. See {@link Task#rank}. */
    private volatile int rankPastNew;

    @Nullable
    Lineage lineage;

    Attempt(WorkerRun run, int depth, int bytes, @Nullable Call call, @Nullable Task task) {
        this(run, run.budget.resultRoom, depth, bytes, call, task);
    }

    private Attempt(
            WorkerRun run, ResultRoom resultRoom, int depth, int bytes, @Nullable Call call, @Nullable Task task) {
        super(run);
        this.resultRoom = resultRoom;
        this.bytes = bytes;
        this.depth = depth;
        this.call = call;
        this.task = task;
        certain = task != null && task.ticket() != null;
        callee = call == null ? null : call.callee;
        isAhead = call == null ? Task.isAhead(Objects.requireNonNull(task).routine()) : call.isAhead();
        arguments = call == null ? Objects.requireNonNull(task).arguments() : call.arguments;
        keyHigh = call == null ? 0 : call.key().high();
        keyLow = call == null ? 0 : call.key().low();
        rows = null;
        row = 0;
    }

    /** @param flags those of its row */
    Attempt(Grants grants, Rows rows, int row, int flags, Callee callee, Key key, byte[] arguments) {
        super(grants.run);
        this.rows = rows;
        this.row = row;
        this.callee = callee;
        this.arguments = arguments;
        resultRoom = grants.resultRoom;
        bytes = grants.bodyBytes;
        timesSetAside = grants.timesSetAside;
        depth = flags & Rows.DEPTH_BITS;
        nested = (flags & Rows.NESTED) != 0;
        certain = (flags & Rows.CERTAIN) != 0;
        isAhead = (flags & Rows.AHEAD) != 0;
        task = null;
        keyHigh = key.high();
        keyLow = key.low();
    }

    /** For a {@link ChildAttempt}, which overrides all that would read its run. */
    @SuppressWarnings("NullAway")
    Attempt(Task task) {
        this(null, null, task.depth(), 0, null, task);
    }

    /** Its call, which is expanded if it is a row. It is null for a task, and for a row that has ended as one. */
    @Nullable
    Call call() {
        return call == null && rows != null && rows.state(row) == Call.State.HELD
                ? run.calls.rows.expand(rows, row)
                : call;
    }

    void belongTo(Call expanded) {
        call = expanded;
    }

    /** Its body, or a branch of it, has read this content of a {@code Ref}. Any thread may call it. */
    public void watch(Seal seal) {
        Set<Seal> known = seals;
        if (known == null) {
            known = Pinned.get(this, () -> seals = Objects.requireNonNullElseGet(seals, PinnedMap::newSet));
        }
        if (!known.contains(seal)) {
            known.add(seal);
        }
    }

    public Set<Seal> seals() {
        return Objects.requireNonNullElse(seals, Collections.emptySet());
    }

    /** Its code is about to read a setting or to use the outside. Any thread may call it. */
    public CallInputs inputs() {
        return Pinned.get(this, () -> {
            CallInputs known = Objects.requireNonNullElseGet(inputs, CallInputs::new);
            inputs = known;
            return known;
        });
    }

    public @Nullable CallInputs inputsIfAny() {
        return inputs;
    }

    /** Any thread may call it. Two that race for the first lose one figure. */
    public AttemptTiming timing() {
        AttemptTiming known = timing;
        if (known == null) {
            timing = known = new AttemptTiming();
        }
        return known;
    }

    public @Nullable AttemptTiming timingIfAny() {
        return timing;
    }

    /** Those of the results that it has been given. */
    public Origins origins() {
        return Objects.requireNonNullElse(origins, Origins.NONE);
    }

    public void cameOf(Origins more) {
        if (!origins().and(more).equals(origins())) {
            Pinned.run(this, () -> origins = origins().and(more));
        }
    }

    public Lane lane() {
        return run.lane;
    }

    /** Whether it was begun for callers that were all ahead of their turns. Its own calls then are too. */
    public boolean isAhead() {
        return isAhead;
    }

    /** How many calls are on the chain that led here, this one included. */
    public int depth() {
        return depth;
    }

    /** Whether it takes up work that another worker had, or leads to some. That goes before all new work. */
    public boolean isLost() {
        return rankPastNew != 0;
    }

    public boolean isHurried() {
        return hurried;
    }

    /**
     * Whether it leads down to work that is many hops from the top. It then takes its turn with the work that has begun, or
     * it would not get there until that had ended. Only the scheduler's thread may ask.
     */
    public boolean descends() {
        return depth > Budget.SHALLOW && run.keepsDescending();
    }

    public int rank() {
        return Task.NEW + rankPastNew;
    }

    void setRank(int rank) {
        rankPastNew = rank - Task.NEW;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Whether it is closed, and no other attempt of its bundle waits for its call. Only the scheduler's thread may ask. */
    public boolean isUnwanted() {
        return closed && (call == null || call.frame != this || !call.isWantedInItsBundle());
    }

    /** Whether it is another attempt, or runs on that one's thread. */
    boolean isInside(Attempt other) {
        Attempt frame = this;
        while (frame != null && frame != other) {
            frame = frame.outer;
        }
        return frame != null;
    }

    /** The calls that it has reached and waits for. Only the scheduler's thread may ask. */
    public List<Key> awaitedCalls() {
        List<Key> keys = new ArrayList<>();
        for (Request request = requests(); request != null; request = request.nextOfFrame) {
            if (!request.isEarly()) {
                keys.add(request.key);
            }
        }
        return keys;
    }

    /** Has its code throw at the next check. */
    public void stop() {
        mustStop = true;
    }

    public boolean mustStop() {
        return mustStop;
    }

    /** Any thread may call it. */
    public void noteHeldMemory() {
        holdsMemory = true;
    }

    /** Whether it holds much memory, or was started for an attempt that does. */
    boolean leadsToHolder() {
        return nested || holdsMemory;
    }

    /**
     * Whether it may begin, if it is going to hold so many bytes while it waits. Otherwise it is to be given back, as it also is
     * while too many results are unsaved.
     */
    public boolean mayHold(long bytes) {
        boolean waitsForSaves = task == null && !resultRoom.isLeft() && rank() > Task.RUNNING;
        return forced || closed || (!waitsForSaves && (bytes == 0 || run.lane.admissible(bytes, nested) > 0));
    }

    /** Its body has ended in an outcome of so many bytes. Any thread may call it. */
    public void madeResult(int bytes) {
        resultRoom.take(bytes);
    }

    /** How many more of its lambdas may begin that hold so many bytes each while they wait. Any thread may ask. */
    public int admissible(long bytesEach) {
        return bytesEach == 0 ? Integer.MAX_VALUE : lane().admissible(bytesEach, nested);
    }

    /** How many of its threads may go on that hold so many bytes, and will hold so many more. Any thread may ask. */
    public int roomToGrow(long held, long growth) {
        // One that has grown already may be about to end, so it goes on when others could not begin.
        return closed ? Integer.MAX_VALUE : lane().admissible(growth, nested || held >= growth / 2);
    }

    /** The task, or null if this is a call's body, which the methods below describe. */
    public @Nullable Task task() {
        return task;
    }

    public Callee callee() {
        return Objects.requireNonNull(callee);
    }

    public Key key() {
        if (task != null) {
            throw new IllegalStateException("A task has no key");
        }
        return new Key(keyHigh, keyLow);
    }

    public byte[] arguments() {
        return arguments;
    }

    /** Reads what beginning it will need, and returns any number made from that. */
    public long prefetchToBegin() {
        return arguments.length == 0 ? 0 : arguments[arguments.length - 1];
    }

    /** Reads both its ends, which may be on two cache lines. */
    public long prefetchWhole() {
        return activeAt + (endless == null ? 0 : 1);
    }

    /** Reads what ending it will need. */
    public long prefetchToEnd() {
        return call != null ? call.prefetchWhole() : depth;
    }

    /** Other threads take it as a hint, so the scheduler does not wait for them to see it. */
    void markClosed() {
        CLOSED.setRelease(this, true);
    }

    /** Notes that it ran out of memory beside other calls. If it fails, it is tried again, here or in {@link Isolation}. */
    public void ranOutOfMemory() {
        if (!outOfMemory) {
            outOfMemory = true;
            isCrowdedOut = task == null && outer == null && lane().isCrowdedOut(this);
        }
    }

    /** Whether a failure is to be followed by another attempt here, with fewer calls beside it. */
    public boolean isCrowdedOut() {
        return isCrowdedOut;
    }

    /** Whether it is to begin however short memory is. */
    public boolean isForced() {
        return forced || closed;
    }

    /** The same for another failure that counts only if it happens again alone. */
    public final void retryAloneIfItFails() {
        outOfMemory = true;
    }

    /** Whether the attempt before this one ran out of memory. */
    public boolean hasRunOutOfMemory() {
        return retry;
    }

    /** Whether a failure is to be followed by another attempt, in {@link Isolation}. */
    boolean needsRetryAlone() {
        return outOfMemory && !isCrowdedOut && !closed;
    }

    boolean hasWaited() {
        return activeAt != 0;
    }

    Attempt retrying() {
        retry = true;
        return this;
    }

    public long runId() {
        return run.id;
    }

    /** The crash that it was isolated for has turned out to be another call's. */
    public void allowInWorker() {
        allowedInWorker = true;
    }

    public boolean isAllowedInWorker() {
        return allowedInWorker;
    }

    void add(MapItems group) {
        if (groups.isEmpty()) {
            groups = new LinkedHashSet<>(2);
        }
        groups.add(group);
    }
}
