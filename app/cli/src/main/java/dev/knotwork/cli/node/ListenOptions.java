package dev.knotwork.cli.node;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.Ports;
import dev.knotwork.protocol.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a coordinator or a hub listens, and where others find it. */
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

    private final int usualPort;

    ListenOptions(int usualPort) {
        this.usualPort = usualPort;
    }

    Address listen() {
        return listen != null ? listen : new Address(Ports.HOST, usualPort);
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
