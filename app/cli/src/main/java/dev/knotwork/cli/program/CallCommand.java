package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.OnInterrupt;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.Target;
import dev.knotwork.client.Session;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.library.Launch;
import dev.knotwork.driver.CallServer;
import dev.knotwork.driver.JarRun;
import dev.knotwork.driver.MainDispatcher;
import dev.knotwork.driver.MainThread;
import dev.knotwork.json.Invocation;
import dev.knotwork.json.JsonWriter;
import dev.knotwork.json.ValueJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "call",
        header = "Calls one @Knot function with JSON arguments, and prints its result as JSON.",
        description = "Without a cluster it starts one on this machine, and removes it afterwards.",
        modelTransformer = RunCommand.OptionsFirst.class)
@SuppressWarnings("NullAway.Init")
public final class CallCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--no-wait", description = "Fails if the cluster is busy, instead of waiting.")
    private boolean noWait;

    @Option(names = "--stream", description = "Answers lines of JSON on standard input, in place of one FUNCTION.")
    private boolean stream;

    @Option(
            names = "--await-goodbye",
            description = "With --stream, takes the run for abandoned if the input ends without a goodbye.")
    private boolean awaitsGoodbye;

    @Parameters(index = "0", paramLabel = "JAR", description = "The program.")
    private Path jar;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "FUNCTION",
            description = "Such as com.acme.Model.value, or com.acme.Model.value(int,String) for one overload.")
    private @Nullable String function;

    @Parameters(
            index = "2..*",
            paramLabel = "JSON",
            description = "One for each parameter, or @FILE for a file of JSON.")
    private List<String> json = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        if (stream == (function != null)) {
            throw new ParameterException(spec.commandLine(), "Give either a FUNCTION or --stream.");
        }
        // JSON is UTF-8, whatever the locale, and what a class initializer prints must not get among it.
        PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        System.setOut(System.err);
        Bundle bundle = Bundle.ofJar(jar);
        try (Target target = Target.open(cluster, ClusterShape.of());
                Session session = target.session(JarRun.nameOf(jar) + " " + (stream ? "--stream" : function));
                var _ = OnInterrupt.cancelling(session.id(), session::cancel)) {
            // Each request is a first call, which does not wait out an outage.
            JarRun run = new JarRun(
                    bundle,
                    session,
                    false,
                    publish -> new MainDispatcher(session, !noWait, null, publish, JarRun::refuseExit).recording());
            if (function == null) {
                session.endAs(new CallServer(run, out, awaitsGoodbye).serve(System.in));
                listContained(session);
                return 0;
            }
            Thread.currentThread().setContextClassLoader(run.program().loader());
            ValueJson values = new ValueJson(run.program(), run::salts);
            Invocation invocation = Invocation.parse(values, function, Invocation.withFiles(json));
            Routine routine = invocation.routineIn(run.program());
            String result;
            try {
                result = invocation.answer(
                        values,
                        JsonWriter.Numbers.STANDARD,
                        each -> run.dispatcher().call(routine, each.arguments()));
            } catch (KnotworkException e) {
                throw e;
            } catch (Throwable thrown) {
                thrown.setStackTrace(MainThread.withoutLauncher(thrown.getStackTrace()));
                thrown.printStackTrace(spec.commandLine().getErr());
                return 1;
            }
            out.println(result);
            listContained(session);
            return session.endWith(0);
        }
    }

    private void listContained(Session session) {
        if (!session.isCutOff()) {
            SavedCall.listContained(
                    session, Launch.of(jar, null, ""), null, spec.commandLine().getErr());
        }
    }
}
