package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.function.Consumer;

/** Whatever runs frames for a {@link Scheduler}: slots and user code in a worker, a script in the simulator. */
public interface Engine {
    int slots();

    Isolation isolation();

    /** Makes the queue for a new run's work. */
    Lane lane(long run);

    /** Passes on to the scheduler all that frames have done since the last time. Begins each of its turns. */
    void catchUp(long now);

    /** Wakes slots for what the scheduler has queued. Ends each of its turns. */
    void dispatch();

    /** The same amid a turn, which may last for milliseconds. It wakes a slot only for a full share of work. */
    default void dispatchEarly() {}

    int idleSlots();

    /** Whether every slot is in the middle of something long. */
    boolean isStuck();

    /** How much memory calls in flight may use, given how much they are thought to use now. */
    long budget(long usedBytes);

    /** Whether the heap is full, and calls that are thought to use so much are the main cause. */
    default boolean isFilledBy(long usedBytes, int depth) {
        return false;
    }

    /** Says how this worker is doing, with a Report and anything else that it has to tell. */
    void report(boolean everything, int liveCalls, Consumer<Message> hub);

    /** Takes a message about a key that is no call's. Returns whether it knew the key. */
    boolean received(KeyMessage message);

    /** The control leader has found that these calls, for which holders of locks wait here, need blocked ones. */
    default void deadlocked(List<Key> calls) {}

    /** Empties its cache of saved results, some of which may have been forgotten. */
    void dropResults();

    /** Repeats what it is waiting for, on a new link. */
    void repeat();
}
