package dev.knotwork.worker.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What running attempts ask of their process. In a worker the {@link Scheduler} decides. In a worker's child process
 * the {@link ChildScheduler} passes it all on to the worker. One thread makes every call.
 */
public interface AttemptHost {
    /** An attempt needs this call now. */
    void ask(Request request);

    /** Reads what {@link #ask} will need for the requests among these. */
    default void prefetchToAsk(@Nullable Object[] news) {}

    /** A group exists, and its latest turn made these requests, to be opened when there is room or else lent. */
    void offer(MapItems group, List<? extends Request> requests);

    /** The same for a turn that made rows before those requests. */
    default void offer(MapItems group, ItemRows rows, List<? extends Request> requests) {
        List<Request> all = rows.takeAll();
        all.addAll(requests);
        offer(group, all);
    }

    /** Some of an attempt's requests have been withdrawn. */
    void withdrawn(Attempt attempt);

    /** An attempt has not begun, because there is no room for the bytes that it would hold. */
    void postpone(Attempt attempt, long bytes);

    /** A thread waits for memory. */
    void pause(Pause pause);

    /** An attempt is in a deadlock. Another takes its place, and nothing that its own threads say counts any longer. */
    void startAgain(Attempt attempt);

    /** An attempt has ended. */
    void finish(Attempt attempt, byte[] outcome);

    /** The same for a row's, which has ended in a small value. */
    default void finish(RowResult ended) {
        finish(ended.frame, ended.result);
    }
}
