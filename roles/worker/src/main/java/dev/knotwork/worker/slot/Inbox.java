package dev.knotwork.worker.slot;

import dev.knotwork.values.Prefetch;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.AttemptHost;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.core.RowResult;
import dev.knotwork.worker.restart.Restart;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jctools.queues.SpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * What other threads have to tell the scheduler. Each slot has a queue of its own, since one that all shared would pass
 * between their caches for every call. So news from two slots may arrive in either order. The window bounds the queues.
 */
public final class Inbox {
    public interface News {
        void tell(AttemptHost scheduler);
    }

    public record Finished(Attempt frame, byte[] outcome) implements News {
        @Override
        public void tell(AttemptHost scheduler) {
            scheduler.finish(frame, outcome);
        }
    }

    public static final class RowEnded extends RowResult implements News {
        public RowEnded(Attempt frame, byte[] result, Outcome outcome, boolean hasWaited) {
            super(frame, result, outcome, hasWaited);
        }

        @Override
        public void tell(AttemptHost scheduler) {
            scheduler.finish(this);
        }
    }

    /** Stands for the slot of a thread that has none. */
    public static final int NO_SLOT = -1;

    private static final int QUEUE_CHUNK = 1024;
    private static final int LOOK_AHEAD = 64;

    private final List<Queue<News>> queues;
    private final Runnable wakeScheduler;
    private final @Nullable Object[] ahead = new Object[LOOK_AHEAD];

    public Inbox(int slots, Runnable wakeScheduler) {
        this.wakeScheduler = wakeScheduler;
        queues = Stream.<Queue<News>>iterate(
                        new MpscUnboundedArrayQueue<>(QUEUE_CHUNK), _ -> new SpscUnboundedArrayQueue<>(QUEUE_CHUNK))
                .limit(slots + 1L)
                .toList();
    }

    /** Waking the scheduler costs more than a short call, so news waits for its next turn unless it is urgent. */
    @SuppressWarnings("StaticAssignmentOfThrowable") // There may be no stack left for a call.
    public void post(int slot, News news, boolean urgent) {
        try {
            queues.get(slot - NO_SLOT).add(news);
            if (urgent) {
                // A scheduler that is seen to have been woken already must find the news.
                VarHandle.fullFence();
                wakeScheduler.run();
            }
        } catch (Error halfDone) {
            Restart.cause = halfDone;
            throw halfDone;
        }
    }

    /** The queue of the threads without a slot is last, because telling the others' news can add to it. */
    public void tellAll(AttemptHost scheduler, int usedSlots) {
        for (int slot = usedSlots - 1; slot >= NO_SLOT; slot--) {
            Queue<News> queue = queues.get(slot - NO_SLOT);
            for (int count; (count = take(queue)) > 0; ) {
                prefetch(count, scheduler);
                for (int i = 0; i < count; i++) {
                    News news = newsAt(i);
                    ahead[i] = null;
                    news.tell(scheduler);
                }
            }
        }
    }

    /** Takes some news without reading it, and returns how much. */
    private int take(Queue<?> queue) {
        int count = 0;
        for (Object news; count < LOOK_AHEAD && (news = queue.poll()) != null; ) {
            ahead[count++] = news;
        }
        return count;
    }

    /** Lets the trips to memory overlap. It goes one link further in each pass, as {@code CallPrefetcher} explains. */
    private void prefetch(int count, AttemptHost scheduler) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Objects.requireNonNull(ahead[i]).getClass().getModifiers();
        }
        for (int i = 0; i < count; i++) {
            if (ahead[i] instanceof Finished finished) {
                sum += finished.frame.prefetchWhole() + finished.outcome.length;
            } else if (ahead[i] instanceof RowEnded row) {
                sum += row.prefetch();
            }
        }
        for (int i = 0; i < count; i++) {
            if (ahead[i] instanceof Finished finished) {
                sum += finished.frame.prefetchToEnd() + Prefetch.lines(finished.outcome);
            } else if (ahead[i] instanceof RowEnded row) {
                sum += row.prefetchRow();
            }
        }
        Prefetch.keep(sum);
        for (int i = 0; i < count; i++) {
            if (ahead[i] instanceof Request) {
                scheduler.prefetchToAsk(ahead);
                return;
            }
        }
    }

    private News newsAt(int index) {
        return (News) Objects.requireNonNull(ahead[index]);
    }
}
