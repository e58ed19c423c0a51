package dev.knotwork.worker.slot;

import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Strand} that keeps news to which it is still adding. That is posted before any other, when the strand leaves
 * its slot or ends, and by the watchdog if its step lasts.
 */
public abstract sealed class HeldNews permits Strand {
    private static final AtomicReferenceFieldUpdater<HeldNews, Inbox.@Nullable News> NEWS =
            AtomicReferenceFieldUpdater.newUpdater(HeldNews.class, Inbox.News.class, "news");

    public final RunLane lane;

    private volatile Inbox.@Nullable News news;

    HeldNews(RunLane lane) {
        this.lane = lane;
    }

    /** Its thread takes the news out to add to it, so that no other posts half of an addition. */
    public final Inbox.@Nullable News takeHeldNews() {
        return news == null ? null : NEWS.getAndSet(this, null);
    }

    /** Only its own thread may call this, when it holds none. */
    public final void holdNews(Inbox.@Nullable News more) {
        news = more;
    }

    /** @param slot the one that the calling thread has, or {@link Inbox#NO_SLOT} */
    public final void postHeldNews(int slot) {
        Inbox.News taken = takeHeldNews();
        if (taken != null) {
            try {
                lane.post(slot, taken);
            } catch (StackOverflowError notBegun) {
                news = taken; // If it had begun, the worker is about to restart.
                throw notBegun;
            }
        }
    }
}
