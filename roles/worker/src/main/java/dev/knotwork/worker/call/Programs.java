package dev.knotwork.worker.call;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.knotwork.code.branch.Lessons;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Strand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The programs that this worker has loaded. Those of open runs stay unless they are spoiled or outdated. The rest are kept, most
 * recently used first, for as long as their static fields and their classes each fit in {@link
 * Heap#IDLE_PROGRAM_BYTES}.
 */
public final class Programs {
    private static final int MOST_IDLE = 64;
    private static final long IDLE_NANOS = 30 * 60_000_000_000L;

    private final ChunkStore chunks;
    private final Unloader unloader = new Unloader();

    /** Bytes are counted three times over, to allow for a decoded copy. */
    private final KeyCache<Outcome> results =
            new KeyCache<>(Heap.RESULT_CACHE_BYTES, outcome -> 80 + 3 * outcome.bytes.length);

    private final Runnable release = results::clear;

    /** What calls begin in. */
    private final Map<LoadedProgram.Name, LoadedProgram> current = new PinnedMap<>();

    /** Those, and any that has been replaced but is still in use. */
    private final Set<LoadedProgram> all = PinnedMap.newSet();

    /** By bundle, for as long as any copy of it lives. */
    private final LoadingCache<Key, Lessons> lessons =
            Caffeine.newBuilder().weakValues().build(_ -> new Lessons());

    /** Tasks come in long rows with the same function. */
    private volatile @Nullable Named last;

    /** @param name with its fingerprint, if it was sent with one */
    private record Named(String name, Function function) {}

    public Programs(ChunkStore chunks) {
        this.chunks = new CachedChunks(chunks);
        HeldNames.onRelease(release);
    }

    /** Makes the strand that starts a task or runs a granted call. */
    public Strand strandFor(RunLane lane, Attempt frame) {
        Task task = frame.task();
        if (task == null) {
            return new Body(lane, frame);
        }
        RunLane owner = claimSound(LoadedProgram.Name.shared(task.bundle()), lane, frame)
                .ownerFor(lane);
        if (owner != null) {
            claimSound(new LoadedProgram.Name(task.bundle(), 0, owner), lane, frame);
        }
        return new TaskStrand(lane, frame, task, this);
    }

    /** Claims a copy, which is a new one if the last is outdated or due for a {@link Reload}. */
    private LoadedProgram claimSound(LoadedProgram.Name name, RunLane lane, Attempt frame) {
        LoadedProgram loaded = find(name);
        if (loaded.dispatcher.reload.isDue(frame.runId()) || loaded.isOutdatedFor(lane)) {
            current.remove(name, loaded);
        } else if (loaded.claim(lane)) {
            return loaded;
        }
        return claim(name, lane);
    }

    public void dropResults() {
        results.clear();
    }

    /** The cluster's content, behind this worker's cache. */
    public ChunkStore chunks() {
        return chunks;
    }

    /** See {@link #functionFor}. Any thread may call it. */
    public Callee calleeOf(Task task, RunLane run) {
        return functionFor(task, run);
    }

    /** A task's function, in the copy for a run's new calls. */
    Function functionFor(Task task, RunLane run) {
        Function shared = functionOf(task);
        return shared.dispatcher.program.claim(shared, run);
    }

    /** Finds a task's function, and downloads its program first if need be. */
    Function functionOf(Task task) {
        LoadedProgram loaded = find(LoadedProgram.Name.shared(task.bundle()));
        String name = task.plainRoutine();
        Named known = last;
        if (known == null || known.function.dispatcher != loaded.dispatcher || !known.name.equals(name)) {
            last = known = new Named(name, functionIn(loaded, name));
        }
        return known.function;
    }

    /** It blocks while any parts that the client left out are fetched. */
    byte[] argumentsOf(Task task) {
        return Abridged.restore(task.arguments(), chunks);
    }

    /** The same function in another copy of its program. */
    Function again(Function function, int tier, RunLane run) {
        RunLane owner = function.dispatcher.program.ownerFor(run);
        return functionIn(claim(new LoadedProgram.Name(function.bundle(), tier, owner), run), function.name());
    }

    private Function functionIn(LoadedProgram loaded, String routine) {
        return Function.of(loaded.load(chunks).routine(routine));
    }

    private LoadedProgram find(LoadedProgram.Name name) {
        LoadedProgram loaded = current.get(name);
        return loaded != null && !loaded.isSpoiled()
                ? loaded
                : current.compute(name, (_, known) -> {
                    if (known != null && !known.isSpoiled()) {
                        return known;
                    }
                    return spareOrNew(name);
                });
    }

    private LoadedProgram spareOrNew(LoadedProgram.Name name) {
        RunLane owner = name.owner();
        if (owner != null && name.tier() == 0) {
            for (LoadedProgram spare : all) {
                if (spare.passTo(name, owner)) {
                    return spare;
                }
            }
        }
        LoadedProgram made = new LoadedProgram(name, this, results, lessons.get(name.bundle()));
        all.add(made);
        return made;
    }

    private LoadedProgram claim(LoadedProgram.Name name, RunLane run) {
        LoadedProgram loaded = find(name);
        while (!loaded.claim(run)) {
            loaded = find(name);
        }
        return loaded;
    }

    /** Unloads the programs that are no longer worth their memory. The scheduler's thread calls it now and then. */
    public void tidy(Set<RunLane> lanes, List<Lane> finished, Predicate<Key> hasWork, long now) {
        Set<RunLane> open = new HashSet<>(lanes);
        finished.forEach(open::remove);
        List<LoadedProgram> idle = new ArrayList<>();
        for (LoadedProgram loaded : all) {
            LoadedProgram.Name name = loaded.name;
            RunLane owner = name.owner();
            loaded.dropOutdatedClaims(all, hasWork);
            if (!loaded.isIdle(open) && !loaded.isSpoiled()) {
                loaded.usedAt = now;
                loaded.weighed = false;
            } else {
                idle.add(loaded);
                if (owner != null && !open.contains(owner)) {
                    current.remove(name, loaded);
                }
                loaded.stopOrphans();
                if (!loaded.weighed) {
                    loaded.usedAt = now;
                    loaded.weighed = true;
                    unloader.weigh(loaded);
                }
            }
        }
        idle.sort(Comparator.comparingLong(loaded -> now - loaded.usedAt));
        long heapBytes = 0;
        long classBytes = 0;
        boolean any = false;
        for (int i = 0; i < idle.size(); i++) {
            LoadedProgram loaded = idle.get(i);
            long bytes = Math.max(heapBytes + loaded.heapBytes, classBytes + loaded.classBytes());
            // The latest stays whatever its size while nothing else runs, since it is likely to be run again.
            boolean fits = bytes <= Heap.IDLE_PROGRAM_BYTES
                    || (i == 0 && idle.size() == all.size() && loaded.name.owner() == null);
            if (fits && i < MOST_IDLE && now - loaded.usedAt < IDLE_NANOS && mayServeAgain(loaded)) {
                heapBytes += loaded.heapBytes;
                classBytes += loaded.classBytes();
            } else if (loaded.tryUnload()) {
                current.remove(loaded.name, loaded);
                all.remove(loaded);
                unloader.unload(loaded);
                any = true;
            }
        }
        if (any) {
            last = null;
            results.removeIf(Function::isDecodedByUnloaded);
        }
    }

    private boolean mayServeAgain(LoadedProgram idle) {
        return idle.name.owner() == null
                ? !idle.isSpoiled() && idle.name.tier() == 0 && current.get(idle.name) == idle
                : idle.isAsGoodAsNew() && !idle.hasThreads();
    }
}
