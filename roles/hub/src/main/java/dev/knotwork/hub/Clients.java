package dev.knotwork.hub;

import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.DiskRoom;
import dev.knotwork.protocol.NodeMessage.NoLeader;
import dev.knotwork.protocol.NodeMessage.NoRoom;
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
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.protocol.relay.Patience;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Relays between a hub's clients and the control leader, and tells them when there is none. */
final class Clients {
    private static final int MAX_RUNS = 4096;
    private static final int MAX_QUERIES = 256;

    private final Upstream control;
    private final ContentGate content;
    private final Map<Link, Long> arrivals = new LinkedHashMap<>();
    private final Map<Long, Route> routes = new LinkedHashMap<>();
    private final Map<Long, Asked> queries = new LinkedHashMap<>();

    /** Those who have opened a run that another caller has here, until the control leader has decided between them. */
    private final Map<Link, Route> rivals = new LinkedHashMap<>();

    private UserMessage.Revoked revoked = new UserMessage.Revoked(List.of());
    private long lastQuery;
    private long uploadRoom = Long.MAX_VALUE;
    private String shortage = "";
    private boolean unavailable;
    private String noLeader = "";

    private record Route(Link client, Open open) {
        boolean isOf(Caller caller, long run) {
            return open.run() == run && callerOf(client).equals(caller);
        }
    }

    private record Asked(Link client, long id, UserMessage.Asked relayed) {
        void reply(boolean ok, String text) {
            client.send(new Reply(id, ok, text), 0);
        }
    }

    Clients(Upstream control, ContentGate content) {
        this.control = control;
        this.content = content;
    }

    Collection<Link> links() {
        return arrivals.keySet();
    }

    int size() {
        return arrivals.size();
    }

    void opened(Link client, long now) {
        arrivals.put(client, now);
        shutOutIfRevoked(client);
    }

    void closed(Link client) {
        arrivals.remove(client);
        content.drop(client);
        rivals.remove(client);
        queries.values().removeIf(asked -> asked.client() == client);
        for (Route route : List.copyOf(routes.values())) {
            close(client, route.open().run());
        }
    }

    /** Closes every link. No later leader is told of their runs or queries. */
    void closeAll() {
        arrivals.keySet().forEach(Link::close);
        arrivals.keySet().forEach(content::drop);
        queries.clear();
        routes.clear();
        rivals.clear();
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
                Route before = routes.get(open.run());
                if (before == null || before.isOf(callerOf(client), open.run())) {
                    routes.put(open.run(), new Route(client, open));
                } else {
                    rivals.put(client, new Route(client, open));
                }
                relay(client, open, 0);
                if (unavailable) {
                    client.send(new Unavailable(open.run(), noLeader), 0);
                }
            }
            case Submit submit when routes.containsKey(submit.run()) -> relay(client, submit, Patience.upFrom(client));
            case Expect expect -> relay(client, expect, Patience.LAZY);
            case Cancel _,
                    Withdraw _,
                    RunMessage.WithdrawJobs _,
                    Urge _,
                    RunMessage.Reached _,
                    Settled _,
                    Checkpoint _,
                    Age _,
                    Goodbye _ -> relay(client, message, 0);
            default -> {
                return false;
            }
        }
        return true;
    }

    void ration(DiskRoom room) {
        uploadRoom = room.bytes();
        shortage = room.shortage();
    }

    /** Whether the disks have room for a chunk. If not, its client is told. */
    boolean admit(Link client, Commit chunk) {
        if (uploadRoom <= 0) {
            client.send(new NoRoom(chunk.key(), shortage), 0);
            return false;
        }
        uploadRoom -= chunk.value().length;
        return true;
    }

    /** Has an upload counted in the usage of its client's run. */
    void stored(Link client, int bytes) {
        routes.values().stream()
                .filter(route -> route.client() == client)
                .findFirst()
                .ifPresent(route ->
                        relay(client, new RunMessage.Stored(route.open().run(), bytes), Patience.LAZY));
    }

    private void relay(Link client, RunMessage message, long patience) {
        control.send(new UserMessage.From(callerOf(client), message), patience);
    }

    /** Carries out what the control leader has decided. */
    void obey(UserMessage ruling) {
        switch (ruling) {
            case UserMessage.Entitled(Caller caller, long run) -> {
                for (Route rival : List.copyOf(rivals.values())) {
                    if (rival.isOf(caller, run)) {
                        rivals.remove(rival.client());
                        routes.put(run, rival);
                    }
                }
            }
            case UserMessage.Denied denied -> {
                for (Route route : everyRoute()) {
                    if (route.isOf(denied.caller(), denied.run())) {
                        shutOut(route.client(), denied);
                    }
                }
            }
            case UserMessage.Revoked latest -> {
                revoked = latest;
                arrivals.keySet().forEach(this::shutOutIfRevoked);
                content.open();
            }
            default -> {}
        }
    }

    private void shutOutIfRevoked(Link client) {
        Caller caller = callerOf(client);
        revoked.refusal(caller).ifPresent(reason -> shutOut(client, new UserMessage.Denied(caller, 0, reason)));
    }

    private void shutOut(Link client, UserMessage.Denied denied) {
        content.drop(client);
        client.send(denied, 0);
        client.close();
    }

    private List<Route> everyRoute() {
        return Stream.concat(routes.values().stream(), rivals.values().stream()).toList();
    }

    private static Caller callerOf(Link client) {
        return client.hello().caller();
    }

    void query(Link client, Query query) {
        Asked asked = new Asked(
                client,
                query.id(),
                new UserMessage.Asked(callerOf(client), new Query(++lastQuery, query.verb(), query.arguments())));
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
        uploadRoom = Long.MAX_VALUE;
        unavailable = false;
        content.newLeader();
        everyRoute().forEach(route -> {
            // A Submit that is already on its way from the client must find the run open.
            relay(route.client(), route.open(), 0);
            route.client().send(new Resync(route.open().run()), 0);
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
