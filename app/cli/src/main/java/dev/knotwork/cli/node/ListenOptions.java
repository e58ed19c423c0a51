package dev.knotwork.cli.node;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.Ports;
import dev.knotwork.protocol.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a coordinator or a hub listens, where others find it, and its zone. */
final class ListenOptions {
    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where to listen. Default: loopback, on port 7400 for a coordinator and 7410 for a hub.")
    private @Nullable Address listen;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "Where others reach this node. Default: where it listens.")
    private @Nullable Address advertise;

    @Option(
            names = "--zone",
            defaultValue = "${env:KNOTWORK_ZONE:-}",
            paramLabel = "NAME",
            description =
                    "What may fail together with this machine, such as its rack or data centre. Default: KNOTWORK_ZONE.")
    String zone = "";

    private final int usualPort;

    ListenOptions(int usualPort) {
        this.usualPort = usualPort;
    }

    Address listen() {
        return listen != null ? listen : new Address(Ports.HOST, usualPort);
    }

    String zone() {
        if (!zone.matches("[\\w.:-]{0,100}")) {
            throw new KnotworkException("--zone takes up to 100 letters, digits and any of . : _ -");
        }
        return zone;
    }

    Address advertised() {
        Address address = advertise != null ? advertise : listen();
        try {
            if (InetAddress.getAllByName(address.host())[0].isAnyLocalAddress()) {
                throw new KnotworkException("Other machines cannot reach this node at " + address
                        + ". Add --advertise with this machine's name or address.");
            }
        } catch (UnknownHostException e) {
            throw new KnotworkException("The host in " + address + " is unknown.", e);
        }
        return address;
    }
}
