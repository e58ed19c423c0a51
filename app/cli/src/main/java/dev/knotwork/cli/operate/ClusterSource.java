package dev.knotwork.cli.operate;

import dev.knotwork.cli.common.Replies;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.web.Source;
import java.util.List;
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
        return Replies.ask(session(), Status.class, "status");
    }

    @Override
    public List<Status.Run> runs() {
        return List.of(Replies.ask(session(), Status.Run[].class, "runs"));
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

    private synchronized Session session() {
        if (session == null) {
            session = Session.connect(addresses, credentials, "", _ -> {});
        }
        return session;
    }
}
