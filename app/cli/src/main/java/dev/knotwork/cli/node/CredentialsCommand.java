package dev.knotwork.cli.node;

import dev.knotwork.net.Credentials;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "credentials",
        header = "Creates the credentials for a cluster of several machines.",
        description =
                "Writes D/node, for coordinators, hubs and operators, D/worker, for workers, and D/client, for those"
                        + " who run programs. Whoever holds any of them can run code on the cluster, so copy them privately.")
public final class CredentialsCommand implements Runnable {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The folder to write them in.")
    Path dir = Path.of("");

    @Override
    public void run() {
        Credentials.create(dir);
        System.out.printf(
                "Copy %s to each coordinator and hub, %s to each worker, and %s to each user. On every machine, set %s to its copy.%n",
                dir.resolve("node"), dir.resolve("worker"), dir.resolve("client"), Credentials.VARIABLE);
    }
}
