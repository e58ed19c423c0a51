package dev.knotwork.hub;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.WorkMessage.Demand;
import java.util.HashMap;
import java.util.Map;

/**
 * How many of one run's neighbouring top-level calls to deal to a worker at once, while there are plenty. Neighbours tend
 * to share what they call, so a worker that has a long row of them finds more in its own cache. It gets about as many as it
 * has lately answered in a few seconds, which thieves can still take from the far end.
 */
final class Stretches {
    private static final long PERIOD_NANOS = 2_000_000_000;

    /** Fewer than this gain nothing, and are long calls, which should not queue behind each other. */
    private static final int LEAST = 256;

    private static final class Answered {
        int lately;
        int before;
    }

    private final Map<Link, Answered> workers = new HashMap<>();
    private long periodEnd;

    void answered(Link worker) {
        workers.computeIfAbsent(worker, _ -> new Answered()).lately++;
    }

    /** The same demand, for a whole stretch if it is for any calls at all. */
    Demand widen(Link worker, Demand demand) {
        Answered answered = workers.get(worker);
        int stretch = answered == null ? 0 : Math.min(answered.lately + answered.before, Submit.MAX_TASKS);
        return demand.want() == 0 || stretch < Math.max(LEAST, demand.want())
                ? demand
                : new Demand(demand.run(), stretch, demand.spare(), demand.idle(), demand.received());
    }

    void tick(long now) {
        if (now >= periodEnd) {
            for (Answered answered : workers.values()) {
                answered.before = now < periodEnd + PERIOD_NANOS ? answered.lately : 0;
                answered.lately = 0;
            }
            workers.values().removeIf(answered -> answered.before == 0);
            periodEnd = now + PERIOD_NANOS;
        }
    }
}
