package dev.knotwork.cli.runs;

import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.client.Session;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Names one run of one cluster. */
@SuppressWarnings("NullAway.Init")
public final class RunOptions {
    @Mixin
    private ClusterOptions cluster;

    @Parameters(paramLabel = "ID", description = "The run, as `knotwork runs` lists it.")
    String id;

    public String id() {
        return id;
    }

    public Session connect() {
        return Replies.connect(cluster);
    }
}
