package dev.knotwork.cli.submit;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.common.TimeSpan;
import dev.knotwork.cli.program.RunCommand;
import dev.knotwork.cli.stress.StressCommand;
import dev.knotwork.cli.text.Units;
import dev.knotwork.client.Session;
import dev.knotwork.code.inputs.Variables;
import dev.knotwork.code.library.PrivateFiles;
import dev.knotwork.host.parcel.FileListing;
import dev.knotwork.host.parcel.Home;
import dev.knotwork.host.parcel.Parcel;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.values.Rules;
import dev.knotwork.values.UserText;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "submit",
        header = "Runs a program's main on the cluster, and prints the run's id.",
        description =
                "The files and folders in this folder that its arguments name are uploaded. If its machine is lost,"
                        + " main starts again on another, so it may run twice. `knotwork fetch` brings back what it leaves.",
        modelTransformer = RunCommand.OptionsFirst.class)
@SuppressWarnings("NullAway.Init")
public final class SubmitCommand implements Callable<Integer> {
    private static final String STRESS = "stress";

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--input", paramLabel = "PATH", description = "Uploads a file or folder that no argument names.")
    private List<Path> inputs = new ArrayList<>();

    @Option(
            names = "--property",
            paramLabel = "NAME[=VALUE]",
            description =
                    "Gives main a system property, which is stored on the cluster. The default value is that of -D.")
    private List<String> properties = new ArrayList<>();

    @Option(names = "--main-class", paramLabel = "NAME", description = "The class to run, as for run.")
    private String mainClass = "";

    @Option(
            names = "--call-limit",
            paramLabel = "TIME",
            converter = TimeSpan.class,
            description = "Fails a call whose own code has run for longer, as for run.")
    private @Nullable Duration callLimit;

    @Parameters(index = "0", paramLabel = "JAR", description = "The program, or the word stress for the stress model.")
    private Path jar;

    @Parameters(index = "1..*", paramLabel = "ARGS", description = "The program's arguments.")
    private List<String> arguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        Path here = Path.of("").toAbsolutePath();
        InputFiles files = new InputFiles(here, notice -> Session.STANDARD_ERROR.accept(UserText.printable(notice)));
        for (Path input : inputs) {
            files.add(input);
        }
        if (jar.toString().equals(STRESS) && !Files.isRegularFile(jar)) {
            List<String> command = stressCommand();
            submit(String.join(" ", command), command, new FileListing(here, List.of()), files.listing(), Home.UNKNOWN);
        } else {
            ProgramFiles program = ProgramFiles.of(jar, mainClass);
            List<String> command = runCommand(files);
            FileListing uploaded = files.listing();
            Home home = new Home(
                    LeftBehind.in(here, uploaded),
                    program.pathsIn(here.toRealPath()),
                    LeftBehind.beside(jar.toRealPath(), program.listing()),
                    Variables.digests(program::names));
            submit(
                    (jar.getFileName() + " " + String.join(" ", arguments)).strip(),
                    command,
                    program.listing(),
                    uploaded,
                    home);
        }
        return 0;
    }

    private List<String> stressCommand() {
        if (!mainClass.isEmpty() || callLimit != null) {
            throw new KnotworkException("--main-class and --call-limit are for a jar, and not for stress.");
        }
        List<String> command = new ArrayList<>(List.of(STRESS));
        command.addAll(StressCommand.repeatable(arguments));
        return command;
    }

    private List<String> runCommand(InputFiles files) throws IOException {
        List<String> command = new ArrayList<>(List.of("run", "--quiet", "--main-class=" + mainClass));
        if (callLimit != null) {
            RunCommand.checkCallLimit(callLimit);
            command.add("--call-limit=" + callLimit.toSeconds() + "s");
        }
        command.add(Parcel.Inputs.PROGRAM + jar.toRealPath());
        for (String argument : arguments) {
            command.add(files.addNamedBy(argument));
        }
        return command;
    }

    private void submit(String name, List<String> command, FileListing program, FileListing files, Home home)
            throws IOException {
        List<String> flags = ManagementFactory.getRuntimeMXBean().getInputArguments();
        Map<String, String> sent = MainFlags.properties(flags, properties);
        try (Session session = Session.connect(cluster.required(), Credentials.find(), name, Session.STANDARD_ERROR)) {
            Parcel parcel = new Parcel.Inputs(
                    command,
                    sent,
                    program.store(session.chunks()),
                    files.store(session.chunks()),
                    MainFlags.ofSubmitter(flags),
                    Integer.toOctalString(PrivateFiles.UMASK),
                    home);
            SubmittedRun submitted =
                    order(session, new SubmittedRun.Request(parcel.store(session.chunks()), Rules.platform()));
            spec.commandLine().getOut().println(session.id());
            spec.commandLine().getOut().flush();
            Session.STANDARD_ERROR.accept("Submitted " + Units.bytes(submitted.bytes()) + ". "
                    + (submitted.run().state() == Status.State.WAITING ? "The run waits for a worker. " : "")
                    + "Get what it leaves with `knotwork fetch " + session.id() + "`.");
        }
    }

    private static SubmittedRun order(Session session, SubmittedRun.Request request) throws IOException {
        try {
            String json = Parcel.JSON.writeValueAsString(request);
            return Replies.ask(session, SubmittedRun.class, SubmittedRun.SUBMIT, session.id(), json);
        } catch (KnotworkException e) {
            throw new KnotworkException(
                    e.getMessage() + " The run is submitted only if `knotwork runs --submitted` lists " + session.id()
                            + ".",
                    e);
        } finally {
            Reference.reachabilityFence(request);
        }
    }
}
