package dev.knotwork.cli.operate;

import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.local.Ports;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.web.Dashboard;
import dev.knotwork.web.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "web",
        header = "Serves a live page of a cluster, its Prometheus metrics and a health check.",
        description = "On loopback it admits whoever has the address that it prints. Anywhere else it needs a node's"
                + " credentials, and admits only callers with one of the cluster's certificates.")
public final class WebCommand implements Callable<Integer> {

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Where to listen. Default: ${DEFAULT-VALUE}.")
    Address listen = new Address(Ports.HOST, 7480);

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Keeps the token for loopback here, so that it outlasts a restart. Made if it is missing.")
    private @Nullable Path tokenFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Address> addresses = cluster.required();
        Credentials credentials = Credentials.find();
        Token token = tokenFile == null ? Token.random() : Token.keptIn(tokenFile);
        try (ClusterSource source = new ClusterSource(addresses, credentials);
                Dashboard dashboard = Dashboard.open(listen, credentials, token, source)) {
            System.err.println("Open this address. Add metrics or health to it for those. Ctrl-C stops the server.");
            System.out.println(dashboard.page());
            new CountDownLatch(1).await();
        }
        return 0;
    }
}
