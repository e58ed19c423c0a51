package dev.knotwork.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", header = "Stops a cluster on this machine.", description = "Its data stays for the next up.")
public final class DownCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The folder that up was given.")
    Path dir = Path.of("");

    @Override
    public Integer call() throws IOException {
        ClusterFile.require(dir);
        LocalCluster.in(dir).down();
        System.err.println("The cluster in " + dir + " is down. Its data stays.");
        return 0;
    }
}
