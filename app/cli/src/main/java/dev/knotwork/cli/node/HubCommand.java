package dev.knotwork.cli.node;

import dev.knotwork.hub.HubConfig;
import dev.knotwork.net.Credentials;
import dev.knotwork.net.Listener;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "hub",
        header = "Runs one hub in the foreground.",
        description = "A hub merges the requests of 50 to 100 workers, and keeps no files. Every coordinator has one"
                + " inside, so only a large cluster needs more. --cluster must list every coordinator. Its name is"
                + " made from its address, unless given.")
public final class HubCommand extends NodeCommand {
    @Mixin
    ListenOptions place = new ListenOptions(7410);

    @Override
    void start(Credentials credentials) throws IOException {
        Address address = place.advertised();
        HubConfig config = new HubConfig(nameOr("hub@" + address), address, cluster.required(), true);
        SocketLoop loop = startHub(config, credentials);
        keep(Listener.open(place.listen(), credentials, Map.of(Hello.HUB, loop)));
        LOG.info("{} listens on {}", config.name(), place.listen());
    }
}
