package dev.knotwork.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.inputs.AnswerDates;
import dev.knotwork.values.Parking;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** The calls of one group of a {@link CallServer}. They are a map's, so each has its turn once all before it have returned. */
final class GroupOrder {
    /** Whether all the calls so far have returned. */
    @GuardedBy("this")
    private CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);

    /** Has the waiting calls try again, since they may need only a first answer that is saved by now. */
    @GuardedBy("this")
    private CompletableFuture<Boolean> retry = new CompletableFuture<>();

    private final long id = ThreadLocalRandom.current().nextLong();

    @GuardedBy("this")
    private long begun;

    @GuardedBy("this")
    private int waited;

    @GuardedBy("this")
    private AnswerDates dates = AnswerDates.NONE;

    synchronized Place next() {
        Place place = new Place(last, begun++);
        last = last.thenCombineAsync(place.returned, Boolean::logicalAnd, Thread::startVirtualThread);
        return place;
    }

    private synchronized CompletableFuture<Boolean> retry() {
        return retry;
    }

    private synchronized void returnedAfterWaiting() {
        if (Integer.bitCount(++waited) == 1) {
            retry.complete(true);
            retry = new CompletableFuture<>();
        }
    }

    /** One call's place. Only its own thread uses it. */
    final class Place {
        private final CompletableFuture<Boolean> earlier;
        private final CompletableFuture<Boolean> returned = new CompletableFuture<>();
        private final long index;
        private boolean hasWaited;

        private Place(CompletableFuture<Boolean> earlier, long index) {
            this.earlier = earlier;
            this.index = index;
        }

        void mark(TopLevelCall call) {
            boolean isAhead = !earlier.getNow(false);
            call.setAhead(isAhead);
            call.setPlace(new dev.knotwork.protocol.Place(id, index, isAhead ? 0 : index));
        }

        /** The dates of all the group's answers so far, now that this call has its own. */
        AnswerDates datesWith(TopLevelCall answered) {
            synchronized (GroupOrder.this) {
                dates = dates.and(answered.dates());
                return dates;
            }
        }

        /** Throws if its turn will never come. */
        void awaitRetry() {
            hasWaited = true;
            Parking.join(CompletableFuture.anyOf(earlier, retry()));
            if (!earlier.getNow(true)) {
                throw new KnotworkException("The call was not made, because an earlier one of its group failed.");
            }
        }

        /** Only the first word counts. */
        void end(boolean hasReturned) {
            if (returned.complete(hasReturned) && hasReturned && hasWaited) {
                returnedAfterWaiting();
            }
        }
    }
}
