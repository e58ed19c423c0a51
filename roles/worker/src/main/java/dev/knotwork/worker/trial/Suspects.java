package dev.knotwork.worker.trial;

import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.Quarantine;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Sends a worker's suspects to their {@link Trials}. A run with a guilty call may have hundreds, each of which ends a
 * child process, so such runs have a child apart from the others.
 */
public final class Suspects implements Quarantine {
    private final ObjIntConsumer<Attempt> countBlocked;
    private final Distrust distrust;
    private final BiConsumer<Attempt, byte[]> finish;
    private final Trials ordinary;
    private final Trials offenders;
    private final Map<Long, Long> offendingUntil = new ConcurrentHashMap<>();

    /** Frames of distrusted functions. They count against their run's window, or the worker would take them all. */
    private final Set<Attempt> diverted = ConcurrentHashMap.newKeySet();

    /**
     * @param findings gives what this worker has found out about the functions of a bundle, from any thread
     * @param finish takes a frame and its outcome to the scheduler, from any thread
     * @param countBlocked changes how many threads count as blocked in a frame's lane
     */
    public Suspects(
            Supplier<ProcessBuilder> command,
            Function<Key, byte[]> findings,
            Distrust distrust,
            BiConsumer<Attempt, byte[]> finish,
            ObjIntConsumer<Attempt> countBlocked) {
        this.countBlocked = countBlocked;
        this.distrust = distrust;
        this.finish = finish;
        offenders = new Trials(command, findings, this::ended, this::convicted);
        ordinary = new Trials(command, findings, this::ended, this::convicted);
    }

    @Override
    public boolean distrusts(Callee callee) {
        return distrust.covers(callee);
    }

    @Override
    public void run(Attempt frame) {
        if (distrust.covers(Distrust.markOf(frame)) && diverted.add(frame)) {
            countBlocked.accept(frame, 1);
        }
        (offendingUntil.containsKey(frame.runId()) ? offenders : ordinary).open(frame);
    }

    /** Call it now and then. */
    public void watch() {
        long now = System.nanoTime();
        distrust.expire(now);
        offendingUntil.values().removeIf(time -> now - time > 0);
        ordinary.watch();
        offenders.watch();
    }

    private void convicted(Trials court, Notebook.Note note) {
        long now = System.nanoTime();
        distrust.add(note.mark(), now);
        offendingUntil.put(note.run(), now + Distrust.NANOS);
        if (court != offenders) {
            court.handOver(note.run(), offenders);
        }
    }

    private void ended(Attempt frame, byte[] outcome) {
        if (diverted.remove(frame)) {
            countBlocked.accept(frame, -1);
        }
        finish.accept(frame, outcome);
    }
}
