package dev.knotwork.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.ProfileText;
import dev.knotwork.client.Session;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "profile",
        header = "Shows why a run was slow: its use of slots, its critical path and its slowest calls.")
@SuppressWarnings("NullAway.Init")
public final class ProfileCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private RunOptions target;

    @Option(names = "--json", description = "Prints it as JSON, with the run's totals.")
    private boolean json;

    @Override
    public void run() {
        PrintWriter out = spec.commandLine().getOut();
        try (Session session = target.connect()) {
            if (json) {
                out.println(Replies.json(Replies.ask(session, JsonNode.class, "run", target.id)));
            } else {
                ProfileText.print(Replies.summary(session, target.id), out);
            }
        }
        out.flush();
    }
}
