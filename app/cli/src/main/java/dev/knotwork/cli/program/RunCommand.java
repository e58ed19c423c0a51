package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.OnInterrupt;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.common.TimeSpan;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.Target;
import dev.knotwork.cli.text.FunctionTable;
import dev.knotwork.cli.text.ProfileText;
import dev.knotwork.client.Blocking;
import dev.knotwork.client.Session;
import dev.knotwork.code.branch.UnjoinedForks;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.library.Launch;
import dev.knotwork.driver.JarRun;
import dev.knotwork.driver.MainDispatcher;
import dev.knotwork.driver.MainThread;
import dev.knotwork.driver.Shutdown;
import dev.knotwork.driver.Shutdown.Ending;
import dev.knotwork.driver.Verifier;
import dev.knotwork.guard.jdk.PatchedJdk;
import dev.knotwork.host.MainSigns;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.values.UserText;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a program's {@code main} in this process, and its {@code @Knot} calls on a cluster. */
@Command(
        name = "run",
        header = "Runs a program's main here, and its @Knot calls on the cluster.",
        description = "Without a cluster it starts one on this machine, and removes it afterwards."
                + " The program's input, output and exit status are its own. Ctrl-C cancels the run.",
        modelTransformer = RunCommand.OptionsFirst.class)
@SuppressWarnings("NullAway.Init")
public final class RunCommand implements Callable<Integer> {
    private static final int IMPURE = 3;

    /** Whatever follows the jar is the program's, even if it looks like an option. */
    public static final class OptionsFirst implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            command.parser().stopAtPositional(true);
            return command;
        }
    }

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--no-wait", description = "Throws BusyException if the cluster is busy, instead of waiting.")
    private boolean noWait;

    @Option(names = "--verify", description = "Recomputes a sample of calls here, and exits with 3 if any differs.")
    private boolean verify;

    @Option(names = "--detach", description = "Leaves accepted calls running after Ctrl-C or the program's end.")
    private boolean detach;

    @Option(
            names = "--call-limit",
            paramLabel = "TIME",
            converter = TimeSpan.class,
            description = "Fails a call whose own code has run for longer, such as 10m. Default: no limit.")
    private @Nullable Duration callLimit;

    @Option(names = "--quiet", description = "Omits the run's id, the hints and the table of functions.")
    private boolean quiet;

    @Option(
            names = {"--class-path", "-cp"},
            paramLabel = "PATH",
            description = "Libraries, as for java. The default is CLASSPATH. A jar takes none.")
    private @Nullable String classPath;

    @Option(
            names = "--main-class",
            paramLabel = "NAME",
            description = "The class to run, if the program has several or names none.")
    private String mainClass = "";

    @Mixin
    private ClusterShape shape;

    @Parameters(
            index = "0",
            paramLabel = "JAR",
            description = "The program: a jar, a Spring Boot jar, a folder of classes or a .java file.")
    private Path jar;

    @Parameters(index = "1..*", paramLabel = "ARGS", description = "The program's arguments.")
    private List<String> arguments = new ArrayList<>();

    private final Shutdown shutdown = new Shutdown();
    private final CompletableFuture<Integer> started = new CompletableFuture<>();

    /** Returns once the program has started. Its own threads keep the JVM going, and it sets the exit status. */
    @Override
    public Integer call() {
        Thread.ofPlatform().name("knotwork-run").daemon().start(() -> {
            OptionalInt status = OptionalInt.empty();
            try {
                status = run();
                status.ifPresent(MainSigns::exiting);
            } catch (IOException | RuntimeException | Error failure) {
                if (!started.completeExceptionally(failure)) {
                    Session.STANDARD_ERROR.accept("Could not close the run: " + failure);
                }
            } finally {
                shutdown.proceed(status);
            }
        });
        return started.join();
    }

    private OptionalInt run() throws IOException {
        if (detach && cluster.addresses().isEmpty()) {
            throw new KnotworkException("--detach needs --cluster, because a temporary cluster ends with the command.");
        }
        checkCallLimit(callLimit);
        CompletableFuture<?> jdk = CompletableFuture.runAsync(
                PatchedJdk::checkOwn, Thread.ofPlatform().name("knotwork-jdk").daemon()::start);
        // Reading the jar and connecting each take a good part of a short run, so they go side by side.
        CompletableFuture<Bundle> bundle = CompletableFuture.supplyAsync(
                this::readJar, Thread.ofPlatform().name("knotwork-jar").daemon()::start);
        // A failure there comes again at the function's first call.
        var _ = bundle.thenAcceptAsync(
                Bundle::analyseAhead,
                Thread.ofPlatform().name("knotwork-analysis").daemon()::start);
        if (cluster.addresses().isEmpty()
                || !Files.isRegularFile(jar)
                || jar.toString().endsWith(".java")) {
            bundle.join(); // A bad jar is reported before a cluster is started for it.
        }
        PrintWriter err = spec.commandLine().getErr();
        if (!verify && !quiet && arguments.contains("--verify")) {
            err.println(
                    "knotwork: --verify follows the jar, so it goes to the program. To verify, put it before the jar.");
        }
        Verifier verifier = verify ? new Verifier() : null;
        Ending end;
        try (Target target = Target.open(cluster, shape);
                Session session = target.session(String.join(" ", JarRun.nameOf(jar), String.join(" ", arguments))
                        .strip())) {
            jdk.join();
            session.feedOneProgram();
            end = execute(new JarRun(bundle.join(), session, !noWait, verifier, this::exit), session, err);
            if (verifier != null && end.isSuccess() && !verifier.allAgree()) {
                session.endWith(IMPURE);
            }
        }
        boolean pure = verifier == null || end.cause() == Shutdown.Cause.SIGNALLED || verifier.report(err);
        err.flush();
        return end.isSuccess() && !pure ? OptionalInt.of(IMPURE) : end.status();
    }

    public static void checkCallLimit(@Nullable Duration limit) {
        if (Duration.ZERO.equals(limit)) {
            throw new KnotworkException("--call-limit must be at least 1s. Leave it out to have no limit.");
        }
    }

    private static Ending unlessForkFailed(Ending end, PrintWriter err) {
        Optional<String> trouble = UnjoinedForks.trouble().filter(_ -> end.isSuccess());
        trouble.ifPresent(text -> err.println("knotwork: " + UserText.printable(text)));
        return trouble.isEmpty() ? end : new Ending(end.cause(), OptionalInt.of(1));
    }

    private Launch launch() {
        return Launch.of(jar, classPath, mainClass);
    }

    private Bundle readJar() {
        Bundle bundle = Bundle.of(launch());
        if (bundle.mainClass().isEmpty()) {
            throw new KnotworkException(launch().explainMissingMain());
        }
        return callLimit == null ? bundle : bundle.withCallLimit(callLimit);
    }

    private Ending execute(JarRun run, Session session, PrintWriter err) {
        WorkerNotices fromWorkers = null;
        if (!quiet) {
            Consumer<String> notices = text -> {
                err.println("knotwork: " + UserText.printable(text));
                err.flush();
            };
            notices.accept("Run " + session.id());
            run.dispatcher().sendNoticesTo(notices);
            fromWorkers = new WorkerNotices(session, notices);
            fromWorkers.start();
        }
        MainThread main = new MainThread(run, arguments);
        System.setProperty("java.class.path", launch().javaClassPath());
        System.setProperty(
                "sun.java.command",
                String.join(" ", jar.toString(), String.join(" ", arguments)).strip());
        shutdown.install(() -> main.uncaught() == null ? 0 : 1);
        main.start();
        started.complete(0);
        Ending end = unlessForkFailed(shutdown.await(), err);
        // Plain Java would have halted, so nothing that follows may wake the program.
        Blocking.holdOtherThreads();
        boolean signalled = end.cause() == Shutdown.Cause.SIGNALLED;
        if (!signalled && fromWorkers != null && session.answered() > 0) {
            fromWorkers.finish();
            summarize(run, session, err);
        }
        if (!signalled && !session.isCutOff()) {
            SavedCall.listContained(session, launch(), cluster.addresses().isEmpty() ? run.program() : null, err);
        }
        Throwable uncaught = main.uncaught();
        if (!signalled && !quiet && uncaught != null) {
            SavedCall.offer(uncaught, launch(), run.program(), err);
        }
        reportEnding(end, session, err);
        return end;
    }

    /** The one place that tells the cluster how the run has ended. */
    private void reportEnding(Ending end, Session session, PrintWriter err) {
        session.endAs(
                end.isSuccess()
                        ? RunMessage.Ending.FINISHED
                        : end.isFailure() ? RunMessage.Ending.FAILED : RunMessage.Ending.ABANDONED);
        boolean signalled = end.cause() == Shutdown.Cause.SIGNALLED;
        if (!signalled && !session.hasUnanswered()) {
            return;
        }
        if (detach) {
            err.println(
                    "knotwork: Accepted calls go on, but for any that began before the program reached them. Follow them with `knotwork attach "
                            + session.id() + "`, and run the program again for their results.");
            err.flush();
        } else {
            OnInterrupt.cancel(session.id(), signalled ? session::cancel : session::closeAndDrop);
        }
    }

    private static void summarize(JarRun run, Session session, PrintWriter err) {
        try {
            RunSummary summary = run.dispatcher().withRepeats(Replies.summary(session, session.id()));
            FunctionTable.print(summary, err);
            ProfileText.printBriefly(summary, err);
        } catch (KnotworkException e) {
            err.println("knotwork: There is no table of functions. " + e.getMessage());
        }
    }

    /** Stands for {@code System.exit}, which never returns. */
    private void exit(int status, boolean halt) {
        MainDispatcher.unchecked(() -> {
            shutdown.exit(status, halt);
            return status;
        });
    }
}
