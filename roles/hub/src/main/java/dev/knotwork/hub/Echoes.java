package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.NodeMessage.Echo;
import dev.knotwork.protocol.NodeMessage.Echoed;
import dev.knotwork.protocol.NodeMessage.Trip;
import dev.knotwork.protocol.NodeMessage.Trips;
import dev.knotwork.protocol.Stripes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Times how long a hub's workers and the control group's members take to answer. What either end's own load may explain
 * is taken off, so the rest is the network's. A link has one echo out at a time, so one outage counts once.
 */
final class Echoes {
    private static final long INTERVAL_NANOS = 200_000_000;
    private static final int KEPT = 32;
    private static final int OFTEN = 4;

    /** An echo may wait behind other data for as long as that takes at 100 Mbit/s. */
    private static final long NANOS_PER_BYTE = 80;

    private static final class Timing {
        final int[] millis = new int[KEPT];
        int next;
        boolean awaited;
        long sentAt;

        /** What the link had carried when the echo before this one left. That much is known to have arrived. */
        long carriedBefore;

        long carriedAtSending;

        Trip trip(String peer) {
            int[] sorted = Arrays.stream(millis).sorted().toArray();
            return new Trip(peer, sorted[KEPT - OFTEN], sorted[KEPT - 1]);
        }
    }

    private final Map<Link, Timing> links = new LinkedHashMap<>();
    private final Loop loop;
    private final Function<Link, @Nullable Address> memberAt;
    private final StarvedPeers starved;
    private long due;

    /** The group whose members are this machine's peers, which are judged for starving. */
    private int peers = Hello.CONTROL;

    /** @param memberAt gives the address of the member at a link's far end */
    Echoes(Loop loop, Function<Link, @Nullable Address> memberAt, StarvedPeers starved) {
        this.memberAt = memberAt;
        this.starved = starved;
        this.loop = loop;
    }

    /** A later stripe has no part in the control group, so its machines time one of its shards too. Call it before dialling that. */
    void learn(Stripes stripes, Address own) {
        int stripe = stripes.machines().contains(own) ? stripes.stripeOf(own) : 0;
        peers = stripe == 0 ? Hello.CONTROL : stripes.shardsOf(stripe).getFirst();
    }

    void opened(Link link) {
        int service = link.hello().service();
        if (link.hello().role() == Hello.Role.WORKER || service == Hello.CONTROL || service == peers) {
            links.put(link, new Timing());
        }
    }

    void closed(Link link) {
        links.remove(link);
    }

    void heard(Link link, Echoed answer) {
        Timing timing = links.get(link);
        if (timing != null && timing.awaited) {
            long explained =
                    loop.lagNanos() + answer.lagNanos() + NANOS_PER_BYTE * (link.carriedBytes() - timing.carriedBefore);
            timing.millis[timing.next] =
                    Math.clamp((loop.now() - timing.sentAt - explained) / 1_000_000, 0, Integer.MAX_VALUE);
            timing.next = (timing.next + 1) % KEPT;
            timing.awaited = false;
            Address member = peerAt(link);
            if (member != null) {
                starved.answered(
                        member, answer, loop.now() - timing.sentAt, loop.pulse().cores(), loop.now());
            }
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (now >= due) {
            due = now + INTERVAL_NANOS;
            links.forEach((link, timing) -> {
                Address member = peerAt(link);
                if (!timing.awaited) {
                    timing.awaited = true;
                    timing.sentAt = now;
                    timing.carriedBefore = timing.carriedAtSending;
                    timing.carriedAtSending = link.carriedBytes();
                    link.send(new Echo(), 0);
                } else if (member != null) {
                    starved.silent(member, link.quietNanos(), now);
                }
            });
            starved.tick(now);
        }
        return due;
    }

    private @Nullable Address peerAt(Link link) {
        return link.hello().service() == peers ? memberAt.apply(link) : null;
    }

    Trips trips(List<Trip> leaders) {
        List<Trip> workers = new ArrayList<>();
        List<Trip> members = new ArrayList<>();
        links.forEach((link, timing) -> {
            if (link.hello().role() == Hello.Role.WORKER) {
                workers.add(timing.trip(link.hello().name()));
            } else if (link.hello().service() == Hello.CONTROL) {
                members.add(timing.trip(String.valueOf(memberAt.apply(link))));
            }
        });
        return new Trips(workers, members, leaders, starved.named(loop.now()));
    }
}
