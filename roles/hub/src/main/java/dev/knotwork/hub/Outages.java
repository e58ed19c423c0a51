package dev.knotwork.hub;

import dev.knotwork.protocol.Absence;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Link;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs which coordinators a hub cannot reach, and that some group has no leader. */
final class Outages {
    private static final Logger LOG = LoggerFactory.getLogger(Hub.class);

    private final Upstream control;
    private final Map<Address, Absence> coordinators = new LinkedHashMap<>();
    private final Absence leader = absence("full set of leaders");

    /** @param control its links stand for all those to a coordinator, so that a loss is told once */
    Outages(Upstream control) {
        this.control = control;
    }

    void opened(Link link, long now) {
        Address address = control.dialer.addressOf(link);
        if (address != null) {
            of(address).present(now);
        }
    }

    /** Call it before the link is forgotten. */
    void closed(Link link, String reason, long now) {
        Address address = control.dialer.addressOf(link);
        if (address != null) {
            of(address).missing(now, reason);
        }
    }

    void tick(long now, boolean allLed) {
        if (allLed) {
            leader.present(now);
        } else {
            leader.missing(
                    now,
                    "calls wait until a majority of the coordinators are up, have their data and can reach each other");
        }
        // Until it has the directory a hub dials every machine, and those of later stripes have no control member.
        coordinators.keySet().removeIf(address -> !control.dialer.dials(address));
        coordinators.values().forEach(absence -> absence.tick(now));
        leader.tick(now);
    }

    private Absence of(Address coordinator) {
        return coordinators.computeIfAbsent(coordinator, _ -> absence("link to coordinator " + coordinator));
    }

    private static Absence absence(String what) {
        return new Absence(what, LOG::warn, LOG::info);
    }
}
