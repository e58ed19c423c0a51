package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.net.Credentials;
import dev.knotwork.web.Health;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "health",
        header = "Says whether a cluster is healthy, in words and in its exit status.",
        exitCodeListHeading = "Exit status:%n",
        exitCodeList = {
            "0:Healthy. None of the problems below is present, so one coordinator may be stopped.",
            "1:Unavailable. There is no answer, or a shard has no leader.",
            "3:Degraded. Accepted calls stand still, a coordinator is down, catching up or short of disk, a hub is lost, a node is sick or drained, a clock is wrong, forgetting is held up, or there is no worker."
        })
public final class HealthCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--wait", paramLabel = "SECONDS", description = "Keeps asking for this long, until it is healthy.")
    int waitSeconds;

    @Override
    public Integer call() throws InterruptedException {
        long start = System.nanoTime();
        try (ClusterSource source = new ClusterSource(cluster.required(), Credentials.find())) {
            Health health = check(source);
            while (health.level() != Health.Level.HEALTHY && (System.nanoTime() - start) / 1e9 < waitSeconds) {
                Thread.sleep(Duration.ofMillis(500));
                health = check(source);
            }
            System.out.print(health.text());
            return switch (health.level()) {
                case HEALTHY -> 0;
                case UNAVAILABLE -> 1;
                case DEGRADED -> 3;
            };
        }
    }

    private static Health check(ClusterSource source) {
        try {
            return Health.of(source.status());
        } catch (KnotworkException e) {
            return Health.unanswered(String.valueOf(e.getMessage()));
        }
    }
}
