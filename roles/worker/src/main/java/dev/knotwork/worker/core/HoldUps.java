package dev.knotwork.worker.core;

import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Finds the runs that wait for another user's calls, so that the control leader can lend that one their share. */
final class HoldUps {
    /** Every worker is asked about each, so a run names only so many at a time, chosen at random. */
    private static final int SAMPLE = 16;

    private static final long LONG_NANOS = 500_000_000;

    private final Calls calls;
    private final Outbox outbox;

    private boolean severalUsers;

    HoldUps(Calls calls, Outbox outbox) {
        this.calls = calls;
        this.outbox = outbox;
    }

    void runsAre(List<WorkMessage.OpenRun> open) {
        // A run that borrows is listed under its lender, and the search must go on for the loan to be renewed.
        severalUsers = open.size() > 1
                && (severalUsers
                        || open.stream()
                                        .map(run -> run.share().user())
                                        .distinct()
                                        .count()
                                > 1);
    }

    /** Names some of the calls that have long been waited for, and that another run may have. */
    void look() {
        if (!severalUsers) {
            return;
        }
        Map<Long, List<Key>> awaited = new LinkedHashMap<>();
        for (Request request : calls.sampleWaits(outbox.now)) {
            Call call = Objects.requireNonNull(request.call);
            Attempt waiter = request.frame;
            boolean elsewhere = call.state == Call.State.WAITING || call.state == Call.State.LENT;
            if ((elsewhere || call.run != waiter.run) && outbox.now >= waiter.activeAt + LONG_NANOS) {
                awaited.computeIfAbsent(waiter.run.id, _ -> new ArrayList<>()).add(call.key());
            }
        }
        awaited.forEach((run, keys) -> {
            Collections.shuffle(keys, new SplittableRandom(outbox.now));
            outbox.send(
                    new WorkMessage.Awaited(run, keys.subList(0, Math.min(keys.size(), SAMPLE))),
                    Scheduler.LEISURE_NANOS);
        });
    }

    void received(WorkMessage.Awaited news) {
        news.keys().stream()
                .flatMap(key -> Stream.ofNullable(calls.find(key)))
                .filter(call -> (call.isOurs() || call.state == Call.State.LENT) && call.run.id != news.run())
                .map(call -> new WorkMessage.HeldUp(news.run(), call.run.id))
                .distinct()
                .forEach(holder -> outbox.send(holder, Scheduler.LEISURE_NANOS));
    }
}
