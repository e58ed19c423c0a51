package dev.knotwork.cli.users;

import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Pages;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.Table;
import dev.knotwork.protocol.AuditEvent;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "audit", header = "Lists who cancelled a run, dropped or forgot results or changed rights, and when.")
@SuppressWarnings("NullAway.Init")
public final class AuditCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--json", description = "Prints it as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        List<AuditEvent> events = Pages.all(cluster, AuditEvent[].class, "audit", "0", event -> "" + event.number());
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            out.println(Replies.json(events));
        } else {
            Table table = new Table("TIME", "USER", "AS", "ACTION", "SUBJECT");
            events.forEach(event ->
                    table.add(event.time(), event.user(), event.credentials(), event.action(), event.subject()));
            table.print(out);
        }
        return 0;
    }
}
