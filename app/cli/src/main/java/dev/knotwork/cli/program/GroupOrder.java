package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import java.util.concurrent.CompletableFuture;

/** The calls of one group of a {@link CallServer}. They are a map's, so each has its turn once all before it have returned. */
final class GroupOrder {
    /** Whether all the calls so far have returned. */
    private CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);

    /** Has the waiting calls try again, since they may need only a first answer that is saved by now. */
    private CompletableFuture<Boolean> retry = new CompletableFuture<>();

    private int waited;

    synchronized Place next() {
        Place place = new Place(last);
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
        private boolean hasWaited;

        private Place(CompletableFuture<Boolean> earlier) {
            this.earlier = earlier;
        }

        boolean isAhead() {
            return !earlier.getNow(false);
        }

        void awaitRetry() {
            hasWaited = true;
            CompletableFuture.anyOf(earlier, retry()).join();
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
