package dev.knotwork.cli.node;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.coordinator.Coordinator;
import dev.knotwork.coordinator.CoordinatorConfig;
import dev.knotwork.coordinator.ShardCount;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.replication.folder.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "coordinator",
        header = "Runs one coordinator in the foreground.",
        description = "A coordinator keeps saved results and accepted calls on disk, and is also a hub. Give every"
                + " coordinator the same --cluster, listing them all in one order; without it, this one is a cluster by itself."
                + " It also listens on the port after its own. Its name is coordinator-N, for its place in that list,"
                + " unless given. With --stripes, a coordinator is one machine in each stripe, and --cluster lists the"
                + " first stripe's machines, then the second's, and so on.")
public final class CoordinatorCommand extends NodeCommand {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The folder for its data.")
    Path dir = Path.of("");

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "How many shards each stripe has, for good. Give every coordinator the same."
                    + " Default: what the cluster has. A new one gets one for every four cores of a stripe, up to 16.")
    @Nullable
    Integer shards;

    @Option(
            names = "--stripes",
            defaultValue = "${env:KNOTWORK_STRIPES:-1}",
            paramLabel = "N",
            description =
                    "How many machines each coordinator has. Give them all the same. Default: KNOTWORK_STRIPES, or 1.")
    int stripeCount;

    @Mixin
    ListenOptions place = new ListenOptions(7400);

    @Override
    void start(Credentials credentials) throws IOException {
        Logging.forServer();
        ServerRestart.standBy();
        Address address = place.advertised();
        List<Address> all = cluster.addresses().orElse(List.of(address));
        if (!all.contains(address) || Set.copyOf(all).size() < all.size()) {
            throw new KnotworkException("--cluster must list each coordinator once, and this one as " + address
                    + ", but is " + all + ". Correct it, or --listen, or --advertise.");
        }
        ClusterShape.requireRange("--shards", shards, 1, ClusterShape.MAX_SHARDS);
        ClusterShape.requireRange("--stripes", stripeCount, 1, Stripes.MAX_COUNT);
        List<Address> firstStripe = new Stripes(all, stripeCount, 1).controlMembers();
        Stripes stripes = new Stripes(
                all, stripeCount, shards != null ? shards : ShardCount.choose(dir, address, firstStripe, credentials));
        String name = nameOr(Stripes.name(all.indexOf(address) % stripes.coordinators(), stripes.stripeOf(address)));
        HubConfig hub = new HubConfig(name, address, stripes.controlMembers(), false, 1, place.zone());
        RunningHub own = startHub(hub, credentials);
        Coordinator coordinator = keep(Coordinator.start(
                new CoordinatorConfig(name, place.listen(), address, stripes, dir, credentials),
                own.loop(),
                own.logic()::isSetAside,
                own.logic()::isStarved,
                () -> chooseAgain(stripes)));
        coordinator.followMoves(own.logic()::moves, why -> {
            LOG.error("{}", why);
            System.exit(1);
        });
        readyIf(coordinator::isReady);
        LOG.info("{} listens on {}, with its data in {}", name, place.listen(), dir);
        if (shards == null && ShardCount.provesWrong(stripes.shardsEach(), dir, address, firstStripe, credentials)) {
            chooseAgain(stripes);
        }
    }

    /** Returns if the number of shards was given, or is the folder's for good. */
    private void chooseAgain(Stripes stripes) {
        if (shards == null && !DataFolder.hasJoined(dir)) {
            ServerRestart.now(() -> System.err.println("The cluster does not have the " + stripes.shardsEach()
                    + " shards that this empty coordinator chose, so it is starting again."));
        }
    }
}
