package dev.knotwork.faults;

import dev.knotwork.faults.load.Reread;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "reread",
        header = "Asks again for all that a load received, and adds the answers to its record.",
        description = "Restart every node first, so that the answers come from disk.")
final class RereadCommand implements Callable<Integer> {
    @Mixin
    RecordOptions options = new RecordOptions();

    @Override
    public Integer call() throws IOException {
        Reread.all(options.target(), options.dir);
        return 0;
    }
}
