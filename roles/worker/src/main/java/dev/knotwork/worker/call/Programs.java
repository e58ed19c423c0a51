package dev.knotwork.worker.call;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.code.Program;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Strand;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The programs that this worker has loaded. One that is dropped lives on while any of its calls does. */
public final class Programs {
    private static final int MOST_PROGRAMS = 128;

    /** Lets many strands wait for one download without holding a lock of the cache. */
    private final class Loading {
        private volatile @Nullable Program program;

        synchronized Program load(Key bundle) {
            Program known = program;
            if (known == null) {
                CallDispatcher dispatcher = new CallDispatcher(results);
                program = known = Program.load(bundle, chunks, dispatcher);
                dispatcher.loader = known.loader();
            }
            byte[] findings = inherited.remove(bundle);
            if (findings != null) {
                known.adopt(findings);
            }
            return known;
        }
    }

    private final ChunkStore chunks;

    /** Bytes are counted three times over, to allow for a decoded copy. */
    private final KeyCache<Outcome> results =
            new KeyCache<>(Heap.RESULT_CACHE_BYTES, outcome -> 80 + 3 * outcome.bytes.length);

    private final Runnable release = results::clear;

    private final Cache<Key, Loading> loaded = Caffeine.newBuilder()
            .maximumSize(MOST_PROGRAMS)
            .expireAfterAccess(Duration.ofMinutes(30))
            .softValues()
            .executor(Runnable::run)
            .build();

    /** In a child process, the findings that its parent has sent and no program has taken yet. */
    private final Map<Key, byte[]> inherited = new ConcurrentHashMap<>();

    /** Tasks come in long rows with the same function. */
    private volatile @Nullable Function last;

    public Programs(ChunkStore chunks) {
        this.chunks = new CachedChunks(chunks);
        HeldNames.onRelease(release);
    }

    /** See {@link Program#findings}. There are none for a program that is not loaded. Any thread may call it. */
    public byte[] findings(Key bundle) {
        Loading loading = loaded.getIfPresent(bundle);
        Program program = loading == null ? null : loading.program;
        return program == null ? new byte[0] : program.findings();
    }

    /** Spares the tasks that follow an analysis which another process has made. Any thread may call it. */
    public void inherit(Key bundle, byte[] findings) {
        inherited.put(bundle, findings);
    }

    /** Makes the strand that starts a task or runs a granted call. */
    public Strand strandFor(RunLane lane, Attempt frame) {
        Task task = frame.task();
        return task == null ? new Body(lane, frame) : new TaskStrand(lane, frame, task, this);
    }

    /** The cluster's content, behind this worker's cache. */
    public ChunkStore chunks() {
        return chunks;
    }

    /** See {@link #functionOf}. Any thread may call it. */
    public Callee calleeOf(Task task) {
        return functionOf(task);
    }

    /** Finds a task's function, and downloads its program first if need be. */
    Function functionOf(Task task) {
        Function function = last;
        if (function == null
                || !function.bundle().equals(task.bundle())
                || !function.name().equals(task.routine())) {
            Program program = loaded.get(task.bundle(), _ -> new Loading()).load(task.bundle());
            function = Function.of(program.routine(task.routine()));
            last = function;
        }
        return function;
    }
}
