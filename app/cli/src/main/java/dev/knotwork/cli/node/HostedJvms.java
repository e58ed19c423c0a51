package dev.knotwork.cli.node;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.submit.MainFlags;
import dev.knotwork.host.MainJvms;
import java.util.List;

/** Starts a submitted run's JVMs on this worker's own installation. */
final class HostedJvms implements MainJvms {
    @Override
    public List<String> small(Class<?> main) {
        return Jvm.small(main);
    }

    @Override
    public List<String> submitted(String command, List<String> flags) {
        return Jvm.hosted(command, MainFlags.OF_WORKER, flags, "dev.knotwork.cli.SubmittedMain");
    }
}
