package dev.knotwork.protocol.peer;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Peers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The workers below a hub, or below the control leader, that share content just now. */
public final class Roster {
    /** Workers join in crowds, and each change goes to all of them. */
    private static final long GAP_NANOS = 100_000_000;

    private final Map<Link, List<Address>> below = new LinkedHashMap<>();
    private boolean changed;
    private long quietUntil;

    public void heard(Link link, Peers peers) {
        changed = true;
        if (peers.workers().isEmpty()) {
            below.remove(link);
        } else {
            below.put(link, peers.workers());
        }
    }

    public void closed(Link link) {
        changed |= below.remove(link) != null;
    }

    /** Whoever is above is new, and must be told again. */
    public void repeat() {
        changed |= !below.isEmpty();
    }

    /** Passes the whole cluster's roster to the links that have a worker on it. */
    public void tellMembers(Peers all) {
        below.keySet().forEach(link -> link.send(all, 0));
    }

    /** Hands on the list if it has changed. Returns when to call it again. */
    public long tick(long now, Consumer<Peers> onChange) {
        if (changed && now >= quietUntil) {
            changed = false;
            quietUntil = now + GAP_NANOS;
            onChange.accept(new Peers(
                    below.values().stream().flatMap(List::stream).distinct().toList()));
        }
        return changed ? quietUntil : Long.MAX_VALUE;
    }
}
