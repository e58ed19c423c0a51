package dev.knotwork.cli.operate;

import static java.util.Objects.requireNonNull;

import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.protocol.Address;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "move",
        header = "Gives a stopped coordinator's place to a new address.",
        description =
                "Every running node learns the address, and none needs a restart. Then start the new machine on an"
                        + " empty folder, with the new address in the old one's place in --cluster. It needs a node's credentials.")
public final class MoveCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Parameters(index = "0", paramLabel = "OLD", description = "Its address, as `knotwork status` shows it.")
    @Nullable
    Address from;

    @Parameters(index = "1", paramLabel = "NEW", description = "The address that the new machine will advertise.")
    @Nullable
    Address to;

    @Override
    public Integer call() throws IOException {
        ForgetCommand.leaders(cluster).move(requireNonNull(from), requireNonNull(to));
        System.out.println("The cluster now looks for that coordinator at " + to + ". Start it there.");
        return 0;
    }
}
