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

    @Parameters(paramLabel = "NAME", description = "The user, or `client` for the folder that clients share.")
    private String name;

    @Override
    public void run() {
        Caller.checkName(name);
        if (!NodeCommand.nodeCredentials().knowUsers()) {
            throw new KnotworkException(
                    "These credentials know no users. Issue one with `knotwork credentials --dir D --user NAME`, and do as it says.");
        }
        String serial = except == null ? "" : serialIn(except);
        PrintWriter out = spec.commandLine().getOut();
        try (Session session = Replies.connect(cluster)) {
            for (Status.Run run : Replies.ask(session, Status.Run[].class, "revoke", name, serial)) {
                out.println("Run " + run.id() + " is cancelled.");
            }
        }
        out.println("The user " + name + (except == null ? " is shut out." : " is let in only with " + except + "."));
    }

    private String serialIn(Path folder) {
        Caller holder = Credentials.load(folder).holder();
        if (holder.kind() != Caller.Kind.USER || !holder.user().equals(name)) {
            throw new KnotworkException(folder + " does not hold credentials of " + name + ".");
        }
        return holder.proof();
    }
}
