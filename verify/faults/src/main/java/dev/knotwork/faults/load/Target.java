package dev.knotwork.faults.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.Cluster;
import dev.knotwork.cli.local.Jvm;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The cluster under test. */
public record Target(String addresses, Credentials credentials) {
    /** The name of each of the harness's runs. */
    static final String RUN = "faults";

    public Cluster connect(Consumer<String> notices) {
        return Cluster.at(addresses)
                .credentials(credentials.path())
                .name(RUN)
                .notices(notices)
                .connect();
    }

    /** A {@code knotwork} command for this cluster. */
    public ProcessBuilder command(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(Jvm.commandNamed(arguments[0]));
        command.addAll(List.of(arguments).subList(1, arguments.length));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("KNOTWORK_CLUSTER", addresses);
        builder.environment().put(Credentials.VARIABLE, credentials.path().toString());
        return builder;
    }

    public Status status() throws IOException {
        return ask(Status.class, "status");
    }

    <T> T ask(Class<T> type, String verb, String... arguments) throws IOException {
        try (Session session = Session.connect(Address.parseAll(addresses), credentials)) {
            return new ObjectMapper().readValue(session.query(verb, arguments), type);
        }
    }
}
