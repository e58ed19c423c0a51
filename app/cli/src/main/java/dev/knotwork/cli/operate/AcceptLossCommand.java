package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.coordinator.control.Hold;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "accept-loss",
        header = "Lets a cluster go on after a restore, or after it has lost confirmed data.",
        description =
                "Calls whose results were lost run again, and may get other answers. First repeat each drop, cancel,"
                        + " revoke, delete, share, retain and forget that may be lost. It needs a node's credentials.")
public final class AcceptLossCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        String refusal = ForgetCommand.leaders(cluster).askControl(Hold.ACCEPT, String.class);
        if (!refusal.isEmpty()) {
            throw new KnotworkException(refusal);
        }
        System.out.println(
                "The cluster goes on from what it has, once its shards are mended. `knotwork health --wait 600` waits for that.");
        return 0;
    }
}
