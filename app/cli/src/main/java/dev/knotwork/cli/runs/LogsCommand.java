package dev.knotwork.cli.runs;

import dev.knotwork.cli.common.Replies;
import dev.knotwork.client.Session;
import dev.knotwork.values.UserText;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "logs", header = "Prints the latest of what a run's functions printed on the workers.")
@SuppressWarnings("NullAway.Init")
public final class LogsCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private RunOptions target;

    @Override
    public void run() {
        PrintWriter out = spec.commandLine().getOut();
        try (Session session = target.connect()) {
            Replies.ask(session, String.class, "logs", target.id)
                    .lines()
                    .forEach(line -> out.println(UserText.printable(line.replace("\t", "    "))));
        }
        out.flush();
    }
}
