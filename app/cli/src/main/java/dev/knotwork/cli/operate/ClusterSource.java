package dev.knotwork.cli.operate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.web.ClusterQuestions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Asks a cluster that may not be up yet. Each question tries to connect, until one has. */
public final class ClusterSource implements ClusterQuestions, AutoCloseable {
    private final List<Address> addresses;
    private final Credentials credentials;

    @GuardedBy("this")
    private @Nullable Session session;

    /** As the last status had them. The addresses that were given may be only some of theirs, or hubs'. */
    private volatile List<Status.Coordinator> coordinators = List.of();

    public ClusterSource(List<Address> addresses, Credentials credentials) {
        this.addresses = addresses;
        this.credentials = credentials;
    }

    @Override
    public Status status() {
        Status status = ask(Status.class, "status");
        coordinators = status.coordinators();
        return status;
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
    public UserMessage.Revoked revoked() {
        return Replies.ask(session(), UserMessage.Revoked.class, "revoked");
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
            Map<Address, String> labels = new LinkedHashMap<>();
            coordinators.forEach(node -> labels.put(Address.parse(node.address()), node.label()));
            if (labels.isEmpty()) {
                addresses.forEach(address -> labels.put(address, address.toString()));
            }
            List<String> down = labels.entrySet().stream()
                    .gather(Gatherers.mapConcurrent(
                            labels.size(), node -> answers(node.getKey()) ? "" : node.getValue()))
                    .filter(label -> !label.isEmpty())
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
