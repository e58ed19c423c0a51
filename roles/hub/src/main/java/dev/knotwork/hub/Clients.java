package dev.knotwork.hub;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.NoLeader;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunMessage.Age;
import dev.knotwork.protocol.RunMessage.Cancel;
import dev.knotwork.protocol.RunMessage.Checkpoint;
import dev.knotwork.protocol.RunMessage.Expect;
import dev.knotwork.protocol.RunMessage.Goodbye;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunMessage.Resync;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.RunMessage.Unavailable;
import dev.knotwork.protocol.RunMessage.Unlinked;
import dev.knotwork.protocol.RunMessage.Urge;
import dev.knotwork.protocol.RunMessage.Withdraw;
import dev.knotwork.protocol.relay.Patience;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Relays between a hub's clients and the control leader, and tells them when there is none. */
final class Clients {
    private static final int MAX_RUNS = 4096;
    private static final int MAX_QUERIES = 256;

    private final Upstream control;
    private final Map<Link, Long> arrivals = new LinkedHashMap<>();
    private final Map<Long, Route> routes = new LinkedHashMap<>();
    private final Map<Long, Asked> queries = new LinkedHashMap<>();
    private long lastQuery;
    private boolean unavailable;
    private String noLeader = "";

    private record Route(Link client, Open open) {}

    private record Asked(Link client, long id, Query relayed) {
        void reply(boolean ok, String text) {
            client.send(new Reply(id, ok, text), 0);
        }
    }

    Clients(Upstream control) {
        this.control = control;
    }

    int size() {
        return arrivals.size();
    }

    void opened(Link client, long now) {
        arrivals.put(client, now);
    }

    void closed(Link client) {
        arrivals.remove(client);
        queries.values().removeIf(asked -> asked.client() == client);
        for (Route route : List.copyOf(routes.values())) {
            close(client, route.open().run());
        }
    }

    /** Closes every link. No later leader is told of their runs. */
    void closeAll() {
        arrivals.keySet().forEach(Link::close);
        routes.clear();
    }

    /** The clients that have been here since before this time. */
    List<Link> presentSince(long time) {
        return arrivals.entrySet().stream()
                .filter(arrival -> arrival.getValue() <= time)
                .map(Map.Entry::getKey)
                .toList();
    }

    void tellAll(Message message) {
        arrivals.keySet().forEach(client -> client.send(message, 0));
    }

    /** Returns false if a client may not send this. */
    boolean received(Link client, RunMessage message) {
        switch (message) {
            case Open open when isSuperseded(client, open.run()) -> {}
            case Open open
            when routes.size() < MAX_RUNS || routes.containsKey(open.run()) -> {
                routes.put(open.run(), new Route(client, open));
                control.send(open, 0);
                if (unavailable) {
                    client.send(new Unavailable(open.run(), noLeader), 0);
                }
            }
            case Submit submit when routes.containsKey(submit.run()) -> control.send(submit, Patience.upFrom(client));
            case Expect expect -> control.send(expect, Patience.LAZY);
            case Cancel _,
                    Withdraw _,
                    RunMessage.WithdrawJobs _,
                    Urge _,
                    RunMessage.Reached _,
                    Settled _,
                    Checkpoint _,
                    Age _,
                    Goodbye _ -> control.send(message, 0);
            default -> {
                return false;
            }
        }
        return true;
    }

    void query(Link client, Query query) {
        Asked asked = new Asked(client, query.id(), new Query(++lastQuery, query.verb(), query.arguments()));
        if (unavailable) {
            client.send(new NoLeader(query.id(), noLeader), 0);
        } else if (queries.size() >= MAX_QUERIES) {
            asked.reply(false, "Too many queries are waiting. Try again in a moment.");
        } else {
            queries.put(lastQuery, asked);
            control.send(asked.relayed(), 0);
        }
    }

    void reply(Reply reply) {
        Asked asked = queries.remove(reply.id());
        if (asked != null) {
            asked.reply(reply.ok(), reply.text());
        }
    }

    /** Passes a message down to the run's client, if it is here. */
    void route(long run, Message message) {
        Route route = routes.get(run);
        if (route != null) {
            Patience.sendDown(route.client(), message);
        }
    }

    void newLeader() {
        unavailable = false;
        routes.forEach((run, route) -> {
            // A Submit that is already on its way from the client must find the run open.
            control.send(route.open(), 0);
            route.client().send(new Resync(run), 0);
        });
        queries.values().forEach(asked -> control.send(asked.relayed(), 0));
    }

    /** There has been no control leader for some seconds. */
    void noLeader(String why) {
        if (!unavailable || !why.equals(noLeader)) {
            noLeader = why;
            unavailable = true;
            routes.forEach((run, route) -> route.client().send(new Unavailable(run, noLeader), 0));
            queries.values().forEach(asked -> asked.client().send(new NoLeader(asked.id(), noLeader), 0));
            queries.clear();
        }
    }

    /** Whether the run's client has come back on a later link, so that what this one says is old. */
    private boolean isSuperseded(Link client, long run) {
        Route route = routes.get(run);
        return route != null && arrivals.getOrDefault(route.client(), 0L) > arrivals.getOrDefault(client, 0L);
    }

    private void close(Link client, long run) {
        Route route = routes.get(run);
        if (route != null && route.client() == client) {
            routes.remove(run);
            control.send(new Unlinked(run, FailureTimes.isQuiet(client)), 0);
        }
    }
}
