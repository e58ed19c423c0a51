package dev.knotwork.hub;

import static dev.knotwork.protocol.FailureTimes.ELECTION_NANOS;
import static dev.knotwork.protocol.FailureTimes.STRANDED_NANOS;
import static dev.knotwork.protocol.FailureTimes.UNREACHABLE_NANOS;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.NodeMessage.Leaving;
import dev.knotwork.protocol.NodeMessage.Move;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends those below a hub to other hubs, in turn, when this one cannot or should not serve them. */
final class Referrals {

    /** Other hubs send workers to a separate one until they learn that it is stranded, so it keeps those only this long. */
    private static final long RETURN_NANOS = 300_000_000;

    private final HubConfig config;
    private final Upstream control;
    private final Workers workers;
    private final Clients clients;
    private int moves;

    Referrals(HubConfig config, Upstream control, Workers workers, Clients clients) {
        this.config = config;
        this.control = control;
        this.workers = workers;
        this.clients = clients;
        this.moves = config.name().hashCode();
    }

    /** Sends a new worker straight on if this hub is not one for workers. Returns whether it did. */
    boolean redirect(Link worker, @Nullable Directory directory, long now) {
        if (config.separate() || directory == null || directory.hubs().contains(config.address())) {
            return false;
        }
        return !directory.hubs().isEmpty() && workers.move(worker, nextOf(directory.hubs()), now);
    }

    /** This hub is about to stop. */
    void leave(@Nullable Directory directory) {
        control.sendToAll(new Leaving(), 0);
        List<Address> others = othersAmong(directory == null ? List.of() : directory.hubs());
        for (Link worker : workers.staying()) {
            workers.leaving(worker);
            if (!others.isEmpty()) {
                workers.dismiss(worker, nextOf(others));
            }
        }
    }

    /**
     * Empties this hub if it has been without some leader for too long. Returns whether it has.
     *
     * @param outage the longest that a group has had no leader
     * @param silence the longest that a group's leader has not been heard
     */
    boolean evacuate(@Nullable Directory directory, long outage, long silence, long now) {
        // The leaders have closed their ends too, and keep the workers' claims only for a moment more.
        long stranded = control.isCutOff() ? UNREACHABLE_NANOS : STRANDED_NANOS;
        if (silence < stranded) {
            return false;
        }
        List<Address> coordinators = directory == null ? config.coordinators() : directory.coordinators();
        boolean majority = 2 * coordinators.stream().filter(control::hears).count() > coordinators.size();
        long overdue = Math.max(outage - STRANDED_NANOS, silence - (majority ? ELECTION_NANOS : stranded));
        if (overdue < 0) {
            return false;
        }
        List<Address> others = othersAmong(coordinators);
        // The majority's side of a cut is the likeliest to have the leaders. Later tries go round all the
        // coordinators, as those below may not reach that side.
        List<Address> likeliest = others.stream()
                .filter(other -> control.hears(other) == majority)
                .toList();
        List<Address> targets = overdue < STRANDED_NANOS && !likeliest.isEmpty() ? likeliest : others;
        if (!targets.isEmpty()) {
            long stay = config.separate() ? RETURN_NANOS : STRANDED_NANOS;
            workers.stayingSince(now - stay).forEach(worker -> workers.dismiss(worker, nextOf(targets)));
            for (Link client : clients.presentSince(now - STRANDED_NANOS)) {
                client.send(new Move(nextOf(targets)), 0);
                client.close();
            }
        }
        return true;
    }

    private List<Address> othersAmong(List<Address> hubs) {
        List<Address> others = new ArrayList<>(hubs);
        others.remove(config.address());
        return others;
    }

    private Address nextOf(List<Address> hubs) {
        return hubs.get(Math.floorMod(moves++, hubs.size()));
    }
}
