package dev.knotwork.cli.program;

import static java.util.stream.Collectors.joining;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.OnInterrupt;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.local.Target;
import dev.knotwork.client.FailedCalls;
import dev.knotwork.client.Session;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.load.Environments;
import dev.knotwork.code.load.Program;
import dev.knotwork.driver.CallJson;
import dev.knotwork.driver.JarRun;
import dev.knotwork.driver.LocalCall;
import dev.knotwork.driver.MainThread;
import dev.knotwork.json.ValueJson;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.values.UserText;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The cluster keeps neither arguments nor who called whom, so this works them out again. It runs the call's body here,
 * with its calls answered from saved results. If one of those throws, that call's body is run next, and so on down.
 */
@Command(
        name = "replay",
        header = "Runs a failed call on this machine, down to the call in which the exception began.",
        description = "It prints the whole arguments of each call on the way. The cluster answers all other calls.",
        modelTransformer = RunCommand.OptionsFirst.class)
@SuppressWarnings("NullAway.Init")
public final class ReplayCommand implements Callable<Integer> {
    private static final int LAST_PORT = 65_535;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--debug",
            paramLabel = "PORT",
            description = "Then runs the last call again, in a JVM that waits for a debugger on this loopback port.")
    private @Nullable Integer port;

    @Mixin
    private NamedCall named;

    private LocalCall last;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (port != null && (port < 0 || port > LAST_PORT)) {
            throw new ParameterException(spec.commandLine(), "--debug takes a port up to 65535, or 0 for any.");
        }
        named.require(spec);
        Bundle bundle = Bundle.ofJar(named.jar);
        try (Target target = Target.open(cluster, ClusterShape.of());
                Session session = target.session("replay " + JarRun.nameOf(named.jar));
                var _ = OnInterrupt.cancelling(session.id(), session::cancel)) {
            Program program = new JarRun(bundle, session, true, null, JarRun::refuseExit).program();
            Thread.currentThread().setContextClassLoader(program.loader());
            last = named.in(program, session);
            int status = session.endWith(descend(program));
            if (port == null) {
                return status;
            }
            return debug(target, SavedCall.save(last, Environments.now(program), program));
        }
    }

    private int descend(Program program) {
        PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        ValueJson json = new ValueJson(program);
        Set<List<Object>> seen = new HashSet<>();
        while (seen.add(List.of(last.function(), ByteBuffer.wrap(last.encoded())))) {
            out.println(UserText.printable(new CallJson(json, last).withArguments()));
            Object result;
            try {
                result = last.runHere();
            } catch (Throwable thrown) {
                TopLevelCall child = FailedCalls.behind(thrown);
                if (child == null) {
                    thrown.setStackTrace(MainThread.withoutLauncher(thrown.getStackTrace()));
                    thrown.printStackTrace(spec.commandLine().getErr());
                    return 1;
                }
                last = new LocalCall(program.routine(child.routine()), child.arguments());
                continue;
            }
            out.println("returned " + UserText.printable(new CallJson(json, last).result(result)));
            if (seen.size() > 1) {
                throw new KnotworkException("That call returns here, but fails on the cluster. `knotwork call` shows"
                        + " the cluster's reason.");
            }
            if (!named.differences.isEmpty()) {
                Session.STANDARD_ERROR.accept(
                        "That call returns here, but with other settings. Give it those of the run that failed.");
                return 1;
            }
            return 0;
        }
        throw new KnotworkException("These calls form a cycle: the last one calls " + last.inShort() + " again.");
    }

    /** A JVM takes a debugger only if it was started for one. */
    private int debug(Target target, Path call) throws IOException, InterruptedException {
        List<String> words = new ArrayList<>(Jvm.commandNamed("replay"));
        words.add(1, "-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:" + port);
        String addresses = target.addresses().stream().map(Address::toString).collect(joining(","));
        words.addAll(List.of("--cluster", addresses, named.jar.toString(), call.toString()));
        ProcessBuilder builder = new ProcessBuilder(words).inheritIO();
        builder.environment()
                .put(Credentials.VARIABLE, target.credentials().path().toString());
        Session.STANDARD_ERROR.accept("Set a breakpoint in " + last.function().label() + ", and attach a debugger.");
        Process jvm = builder.start();
        try (var _ = new OnInterrupt(jvm::destroyForcibly)) {
            return jvm.waitFor();
        }
    }
}
