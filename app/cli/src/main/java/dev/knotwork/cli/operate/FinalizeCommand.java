package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.coordinator.control.Upgrade;
import dev.knotwork.values.UserText;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "finalize",
        header = "Ends an upgrade, once every node and client runs the new release.",
        description =
                "Until then the cluster keeps to the old release's messages and formats, and any node can go back by"
                        + " a restart. Afterwards the old release is refused. It needs a node's credentials.")
public final class FinalizeCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        Upgrade.Outcome outcome = ForgetCommand.leaders(cluster).askControl(Upgrade.FINALIZE, Upgrade.Outcome.class);
        if (!outcome.obstacle().isEmpty()) {
            throw new KnotworkException(
                    "The cluster stays at level " + outcome.level() + ". " + UserText.printable(outcome.obstacle()));
        }
        System.out.println("The cluster is at level " + outcome.level() + ", which is the newest that its nodes have.");
        return 0;
    }
}
