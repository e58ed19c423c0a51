package dev.knotwork.cli.users;

import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.Table;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.WorkMessage;
import java.math.BigDecimal;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "share",
        header = "Sets a user's weight, or lists the weights.",
        description =
                "Users who have work share the cluster in proportion to their weights, which are 1 unless set. Setting one needs a node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class ShareCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Parameters(index = "0", arity = "0..1", paramLabel = "NAME", description = "The user.")
    private @Nullable String name;

    @Parameters(index = "1", arity = "0..1", paramLabel = "WEIGHT", description = "From 0.001 to 1000000.")
    private @Nullable String weight;

    @Override
    public void run() {
        if (name != null && weight == null) {
            throw new ParameterException(spec.commandLine(), "Give a WEIGHT after the NAME.");
        }
        try (Session session = Replies.connect(cluster)) {
            String reply = name == null || weight == null
                    ? session.query("shares")
                    : session.query("share", name, weight, UUID.randomUUID().toString());
            Table table = new Table("USER", ">WEIGHT");
            for (WorkMessage.Share share : Replies.read(reply, WorkMessage.Share[].class)) {
                table.add(
                        share.user(),
                        BigDecimal.valueOf(share.weight()).stripTrailingZeros().toPlainString());
            }
            table.add("(any other)", 1);
            table.print(spec.commandLine().getOut());
        }
    }
}
