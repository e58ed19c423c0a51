package dev.knotwork.cli.users;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Pages;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.Table;
import dev.knotwork.cli.text.Units;
import dev.knotwork.protocol.DayUsage;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "usage",
        header = "Lists the CPU time and the stored bytes of each user on each day.",
        description = "Days are in UTC.")
@SuppressWarnings("NullAway.Init")
public final class UsageCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--json", description = "Prints it as JSON.")
    private boolean json;

    @Override
    public void run() {
        List<DayUsage> days = Pages.all(cluster, DayUsage[].class, "usage", "", DayUsage::key);
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            ArrayNode rows = new ObjectMapper().createArrayNode();
            days.forEach(day -> rows.addObject()
                    .put("day", day.day())
                    .put("user", day.user())
                    .put("cpuSeconds", day.cpuNanos() / 1e9)
                    .put("storedBytes", day.storedBytes()));
            out.println(Replies.json(rows));
        } else {
            Table table = new Table("DAY", "USER", ">CPU", ">STORED");
            days.forEach(day ->
                    table.add(day.day(), day.user(), Units.time(day.cpuNanos() / 1e9), Units.bytes(day.storedBytes())));
            table.print(out);
        }
    }
}
