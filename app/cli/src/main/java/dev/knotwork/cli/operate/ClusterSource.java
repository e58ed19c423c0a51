package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.web.Source;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Asks a cluster that may not be up yet. Each question tries to connect, until one has. */
final class ClusterSource implements Source, AutoCloseable {
    private final List<Address> addresses;
    private final Credentials credentials;
    private @Nullable Session session;

    ClusterSource(List<Address> addresses, Credentials credentials) {
        this.addresses = addresses;
        this.credentials = credentials;
    }

    @Override
    public Status status() {
        return ask(Status.class, "status");
    }

    @Override
    public List<Status.Run> runs() {
        return List.of(ask(Status.Run[].class, "runs"));
    }

    @Override
    public RunSummary run(String id) {
        return Replies.summary(session(), id);
    }

    @Override
    public synchronized void close() {
        if (session != null) {
            session.close();
        }
    }

    /** Without a leader nobody has a list of who is down, so it tries each address itself. */
    private <T> T ask(Class<T> type, String verb) {
        Session connected = session();
        try {
            return Replies.ask(connected, type, verb);
        } catch (KnotworkException e) {
            List<String> down = addresses.stream()
                    .gather(Gatherers.mapConcurrent(
                            addresses.size(), address -> answers(address) ? "" : address.toString()))
                    .filter(address -> !address.isEmpty())
                    .toList();
            throw down.isEmpty()
                    ? e
                    : new KnotworkException(
                            e.getMessage() + " Down or out of reach: " + String.join(", ", down) + ".", e);
        }
    }

    private boolean answers(Address address) {
        try (Session _ = Session.connect(List.of(address), credentials, "", _ -> {})) {
            return true;
        } catch (KnotworkException _) {
            return false;
        }
    }

    private synchronized Session session() {
        if (session == null) {
            session = Session.connect(addresses, credentials, "", _ -> {});
        }
        return session;
    }
}
