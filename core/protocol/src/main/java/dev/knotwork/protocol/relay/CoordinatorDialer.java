package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a link to one service on every coordinator. */
public final class CoordinatorDialer {
    private static final long RETRY_NANOS = 250_000_000;

    private final Loop loop;
    private final Hello hello;
    private final Map<Link, Address> links = new LinkedHashMap<>();
    private List<Address> coordinators;
    private long nextRound;

    public CoordinatorDialer(Loop loop, Hello hello, List<Address> coordinators) {
        this.loop = loop;
        this.hello = hello;
        this.coordinators = coordinators;
    }

    /** Changes whom it links to. A link to any other address is closed. */
    public void dial(List<Address> coordinators) {
        this.coordinators = coordinators;
        nextRound = 0;
        links.forEach((link, address) -> {
            if (!coordinators.contains(address)) {
                link.close();
            }
        });
    }

    /** How many coordinators it keeps a link to. */
    public int count() {
        return coordinators.size();
    }

    public List<Address> addresses() {
        return coordinators;
    }

    public boolean dials(Address address) {
        return coordinators.contains(address);
    }

    /** Replaces every link with a new one. */
    public void redial() {
        links.keySet().forEach(Link::close);
    }

    /** Where a link leads, or null if it is not one of these. */
    public @Nullable Address addressOf(Link link) {
        return links.get(link);
    }

    public void closed(Link link) {
        links.remove(link);
    }

    /** Opens the links that are missing. Returns when to call it again. */
    public long tick(long now) {
        if (now >= nextRound) {
            nextRound = now + RETRY_NANOS;
            for (Address address : coordinators) {
                if (!links.containsValue(address)) {
                    links.put(loop.connect(address, hello), address);
                }
            }
        }
        return nextRound;
    }
}
