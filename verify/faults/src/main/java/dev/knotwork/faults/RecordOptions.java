package dev.knotwork.faults;

import dev.knotwork.faults.load.Target;
import dev.knotwork.net.Credentials;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A running cluster, and the folder for the record of it. */
final class RecordOptions {
    @Option(
            names = "--cluster",
            paramLabel = "ADDRESSES",
            required = true,
            defaultValue = "${env:KNOTWORK_CLUSTER}",
            description = "The coordinators. Default: KNOTWORK_CLUSTER.")
    String cluster = "";

    @Option(
            names = "--record",
            paramLabel = "DIR",
            required = true,
            description = "The record's folder. Workers write to the same path on their own machines.")
    Path dir = Path.of("");

    Target target() {
        return new Target(cluster, Credentials.find());
    }
}
