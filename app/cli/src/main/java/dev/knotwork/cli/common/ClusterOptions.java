package dev.knotwork.cli.common;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --cluster} option, for commands to mix in. */
public final class ClusterOptions {
    @Option(
            names = "--cluster",
            paramLabel = "ADDRESSES",
            defaultValue = "${env:KNOTWORK_CLUSTER}",
            description = "The cluster, as host:port[,host:port...]. Default: KNOTWORK_CLUSTER.")
    private @Nullable String cluster;

    /** The cluster that the user named, if any. */
    public Optional<List<Address>> addresses() {
        return Optional.ofNullable(cluster).filter(text -> !text.isBlank()).map(Address::parseAll);
    }

    /** The cluster, for a command that cannot do without one. */
    public List<Address> required() {
        return addresses()
                .orElseThrow(() -> new KnotworkException(
                        "No cluster is named. Give --cluster host:port[,host:port...], or set KNOTWORK_CLUSTER."));
    }
}
