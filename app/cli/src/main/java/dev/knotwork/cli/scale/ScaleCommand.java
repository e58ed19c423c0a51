package dev.knotwork.cli.scale;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.TimeSpan;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.operate.ClusterSource;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "scale",
        header = "Keeps saying how many workers a pool should have.",
        description = "Each line has that number, and then the pool's workers, with those first that are most easily"
                + " spared. There is no line while the cluster does not answer.")
public final class ScaleCommand implements Callable<Integer> {
    private static final int MOST_WORKERS = 100_000;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--prefix",
            paramLabel = "TEXT",
            required = true,
            description = "How the names of the pool's workers begin. Other workers' slots are taken off the demand.")
    String prefix = "";

    @Option(names = "--slots", paramLabel = "K", required = true, description = "The slots of each worker.")
    int slots;

    @Option(names = "--least", paramLabel = "N", description = "The fewest workers. Default: 0.")
    int least;

    @Option(names = "--most", paramLabel = "N", required = true, description = "The most workers.")
    int most;

    @Option(
            names = "--linger",
            paramLabel = "TIME",
            converter = TimeSpan.class,
            description = "How long to keep a worker that is not needed. Default: 5m.")
    Duration linger = Duration.ofMinutes(5);

    @Option(
            names = "--every",
            paramLabel = "TIME",
            converter = TimeSpan.class,
            description = "The time between looks. Default: 5s.")
    Duration every = Duration.ofSeconds(5);

    @Option(
            names = "--deployment",
            paramLabel = "NAME",
            description = "In a Kubernetes pod, resizes this deployment, and prints only the changes.")
    @Nullable
    String deploymentName;

    @Override
    public Integer call() throws InterruptedException {
        ClusterShape.requireRange("--slots", slots, 1, ClusterShape.MAX_SLOTS);
        ClusterShape.requireRange("--most", most, 1, MOST_WORKERS);
        ClusterShape.requireRange("--least", least, 0, most);
        if (every.isZero()) {
            throw new KnotworkException("--every must be at least 1s.");
        }
        Demand demand = new Demand(new Demand.Pool(prefix, slots, least, most, linger));
        Deployment deployment = deploymentName == null ? null : Deployment.besideThisPod(deploymentName);
        try (ClusterSource source = new ClusterSource(cluster.required(), Credentials.find())) {
            // It ends when nobody reads its lines any more.
            for (String said = ""; !System.out.checkError(); Thread.sleep(every)) {
                String news = look(source, demand, deployment);
                if (!news.equals(said)) {
                    System.err.println(Instant.now() + " " + news);
                }
                said = news;
            }
        }
        return 0;
    }

    private static String look(ClusterSource source, Demand demand, @Nullable Deployment deployment)
            throws InterruptedException {
        try {
            Status status = source.status();
            Demand.Plan plan = demand.plan(status.workers(), status.slotsWanted(), System.nanoTime());
            if (deployment == null) {
                System.out.println((plan.workers() + " " + String.join(" ", plan.present())).strip());
            } else {
                deployment.resize(plan);
            }
            return "Workers wanted: " + plan.workers();
        } catch (KnotworkException e) {
            return "The pool stays as it is. " + e.getMessage();
        } catch (IOException e) {
            return "Cannot resize the deployment: " + e;
        }
    }
}
