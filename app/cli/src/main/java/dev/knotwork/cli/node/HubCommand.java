package dev.knotwork.cli.node;

import dev.knotwork.hub.HubConfig;
import dev.knotwork.net.Credentials;
import dev.knotwork.net.Listener;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "hub",
        header = "Runs one hub in the foreground.",
        description = "A hub merges the requests of its workers, and keeps no files. Every coordinator has one"
                + " inside, so only a large cluster needs more. --cluster must list every coordinator. Its name is"
                + " made from its address, unless given.")
public final class HubCommand extends NodeCommand {
    private static final int CORES_PER_LOOP = 4;
    private static final int MOST_LOOPS = 4;

    @Mixin
    ListenOptions place = new ListenOptions(7410);

    @Override
    void start(Credentials credentials) throws IOException {
        Logging.forServer();
        ServerRestart.standBy();
        Address address = place.advertised();
        String name = nameOr("hub@" + address);
        int count = Integer.getInteger("knotwork.hubLoops", usualLoops(address));
        List<SocketLoop> loops = new ArrayList<>();
        for (int i = 1; i <= count; i++) {
            loops.add(startHub(
                            new HubConfig(
                                    i == 1 ? name : name + "+" + i,
                                    address,
                                    cluster.required(),
                                    true,
                                    count,
                                    place.zone()),
                            credentials)
                    .loop());
        }
        keep(Listener.openShared(place.listen(), credentials, Map.of(Hello.HUB, loops)));
        readyIf(() ->
                loops.stream().allMatch(loop -> ask(loop, () -> loop.hasOpenLink(Hello.Role.HUB, Hello.CONTROL))));
        LOG.info("{} listens on {}", name, place.listen());
    }

    /**
     * A hub's logic has one thread, so a large machine runs several hubs behind one port. More than this would only merge
     * fewer requests, since the machine's network is full first. A hub on loopback shares its cores with the whole cluster.
     */
    private static int usualLoops(Address address) throws IOException {
        boolean local = InetAddress.getAllByName(address.host())[0].isLoopbackAddress();
        return local ? 1 : Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_LOOP, 1, MOST_LOOPS);
    }
}
