package dev.knotwork.cli;

import dev.knotwork.cli.stress.StressCommand;
import dev.knotwork.client.AssignedRun;
import dev.knotwork.host.HomeGuard;
import dev.knotwork.host.MainSigns;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** The main class of a submitted run's process. It is the {@code knotwork} command, in a run that the cluster has chosen. */
final class SubmittedMain {
    private SubmittedMain() {}

    /** Takes the run's id, the attempt's folder, and then a command's words. */
    public static void main(String[] arguments) throws IOException {
        System.setOut(WholeOutput.to(FileDescriptor.out, System.out.charset()));
        System.setErr(WholeOutput.to(FileDescriptor.err, System.err.charset()));
        AssignedRun.set(Long.parseLong(arguments[0]), name -> !name.isEmpty() && !name.equals(StressCommand.WARM_UP));
        MainSigns.begin(Path.of(arguments[1]));
        HomeGuard.install(Path.of(arguments[1]));
        Main.main(Arrays.copyOfRange(arguments, 2, arguments.length));
    }
}
