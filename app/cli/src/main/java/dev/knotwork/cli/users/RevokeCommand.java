package dev.knotwork.cli.users;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.node.NodeCommand;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.Status;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "revoke",
        header = "Shuts a user out, and cancels their open runs.",
        description =
                "It covers every folder that has been or will be issued under that name. No node restarts. It needs a node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class RevokeCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--except",
            paramLabel = "FOLDER",
            description =
                    "Lets in this one folder of the user's, and cancels nothing. It also takes back a revocation.")
    private @Nullable Path except;

    @Option(names = "--unseen", description = "Goes on even if nothing shows that a user of this name exists.")
    private boolean unseen;

    @Parameters(paramLabel = "NAME", description = "The user, or `client` for the folder that clients share.")
    private String name;

    @Override
    public void run() {
        Caller.checkName(name);
        if (!NodeCommand.nodeCredentials().knowUsers()) {
            throw new KnotworkException(
                    "These credentials know no users. Issue one with `knotwork credentials --dir D --user NAME`, and do as it says.");
        }
        String proof = except == null ? "" : proofIn(except);
        PrintWriter out = spec.commandLine().getOut();
        try (Session session = Replies.connect(cluster)) {
            if (!unseen && except == null && !isIssued() && !Replies.ask(session, Boolean.class, "knows", name)) {
                throw new KnotworkException("The cluster has seen no user " + name
                        + ", and no folder of that name was issued here. Check the spelling, or give --unseen.");
            }
            for (Status.Run run : Replies.ask(
                    session,
                    Status.Run[].class,
                    "revoke",
                    name,
                    proof,
                    UUID.randomUUID().toString())) {
                out.println("Run " + run.id() + " is cancelled.");
            }
        }
        out.println("The user " + name + (except == null ? " is shut out." : " is let in only with " + except + "."));
    }

    /** The node's credentials may have been named by their own folder, or by the one above. */
    private boolean isIssued() {
        Path own = NodeCommand.nodeCredentials().path();
        return name.equals(Caller.SHARED)
                || Stream.of(own.resolve("users"), own.resolveSibling("users"))
                        .flatMap(users -> Stream.ofNullable(users.toFile().list()))
                        .flatMap(Stream::of)
                        .anyMatch(name::equals);
    }

    private String proofIn(Path folder) {
        Caller holder = Credentials.load(folder).holder();
        if (holder.kind() != Caller.Kind.USER || !holder.user().equals(name)) {
            throw new KnotworkException(folder + " does not hold credentials of " + name + ".");
        }
        return holder.proof();
    }
}
