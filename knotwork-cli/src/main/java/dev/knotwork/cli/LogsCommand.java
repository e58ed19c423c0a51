package dev.knotwork.cli;

import dev.knotwork.cli.text.Table;
import dev.knotwork.client.Session;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "logs", header = "Prints the latest of what a run's functions printed on the workers.")
@SuppressWarnings("NullAway.Init")
final class LogsCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Parameters(paramLabel = "ID", description = "The run, as `knotwork runs` lists it.")
    private String id;

    @Override
    public void run() {
        PrintWriter out = spec.commandLine().getOut();
        try (Session session = Replies.connect(cluster)) {
            Replies.ask(session, String.class, "logs", id)
                    .lines()
                    .forEach(line -> out.println(Table.printable(line.replace("\t", "    "))));
        }
        out.flush();
    }
}
