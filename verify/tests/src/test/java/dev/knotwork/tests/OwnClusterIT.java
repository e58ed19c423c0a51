package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import dev.knotwork.protocol.FailureTimes;
import java.io.File;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code Cluster.local()}, from the jars that users depend on. */
class OwnClusterIT {
    private static final String PROGRAM = """
            import dev.knotwork.*;
            public class Lattice {
                static int count;
                @Knot static long paths(int up, int down) {
                    return up == 0 || down == 0 ? 1 : paths(up - 1, down) + paths(up, down - 1);
                }
                @Knot static int counted() { return ++count; }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.local()) {
                        System.out.println(cluster.call(() -> paths(25, 25)));
                        if (args.length > 0) Runtime.getRuntime().halt(0);
                        cluster.call(() -> counted());
                    } catch (KnotworkException e) {
                        System.out.println(e.getMessage());
                    }
                }
            }""";
    private static final String PATHS = "126410606437752";

    @TempDir
    private Path temp;

    private String program = PROGRAM;
    private Map<String, String> environment = Map.of();

    @Test
    void itStartsWhereTheEnvironmentChoosesACollector() throws Exception {
        environment = Map.of("JAVA_TOOL_OPTIONS", "-XX:+UseG1GC");
        assertThat(start(jar("local"), "Lattice").await().output()).startsWith(PATHS);
    }

    @Test
    void itMakesEachCallOnceWithTheUsualChecksAndLeavesNothing() throws Exception {
        assertThat(start(jar("local"), "Lattice").await().output())
                .startsWith(PATHS)
                .contains("Lattice.count");
        assertThat(temp).isEmptyDirectory();
        assertThat(nodesRun()).isFalse();
    }

    /** The child is paused, so it cannot notice that its worker has gone, like one that is still starting. */
    @Test
    void itLeavesNoSpareChildOfItsWorker() throws Exception {
        program = PROGRAM.replace("cluster.call(() -> counted());", """
                for (boolean paused = false; !paused; Thread.sleep(50)) {
                    for (ProcessHandle each : ProcessHandle.current().descendants().toList()) {
                        if (new ProcessBuilder("grep", "-qs", "WorkerChild", "/proc/" + each.pid() + "/cmdline").start().waitFor() == 0) {
                            paused = new ProcessBuilder("sh", "-c", "kill -STOP " + each.pid()).start().waitFor() == 0;
                        }
                    }
                }""");
        assertThat(start(jar("local"), "Lattice").await().output()).startsWith(PATHS);
        assertThat(nodesRun()).isFalse();
    }

    @Test
    void itEndsWithAProgramThatNeverClosesIt() throws Exception {
        assertThat(start(jar("local"), "Lattice", "halt").await().output()).startsWith(PATHS);
        while (nodesRun() || temp.toFile().list().length > 0) {
            Thread.sleep(50);
        }
    }

    @Test
    void theClassOfALambdaMayKeepItInAStaticField() throws Exception {
        program = PROGRAM.replace("try (Cluster cluster = Cluster.local())", "try (cluster)")
                .replace("static int count;", "static int count; static final Cluster cluster = Cluster.local();");
        assertThat(start(jar("local"), "Lattice").await().output()).startsWith(PATHS);
    }

    @Test
    void withoutItsJarItNamesTheDependency() throws Exception {
        assertThat(start(jar("api"), "Lattice").await().output()).contains("dev.knotwork:knotwork-local");
    }

    @Test
    void aDebuggerStopsInAFunction() throws Exception {
        try (PortLease lease = PortLease.take()) {
            Command debugged = start(jar("local"), "-Dknotwork.debugPort=" + lease.first(), "Lattice");
            VirtualMachine worker = attach(lease.first());
            var loading = worker.eventRequestManager().createClassPrepareRequest();
            loading.addClassFilter("Lattice");
            loading.enable();
            BreakpointEvent stop = null;
            while (stop == null) {
                EventSet events = worker.eventQueue().remove();
                for (Event event : events) {
                    if (event instanceof ClassPrepareEvent loaded) {
                        for (var line : loaded.referenceType().locationsOfLine(5)) {
                            worker.eventRequestManager()
                                    .createBreakpointRequest(line)
                                    .enable();
                        }
                    }
                    stop = event instanceof BreakpointEvent hit ? hit : stop;
                }
                if (stop == null) {
                    events.resume();
                }
            }
            assertThat(stop.thread().frame(0).getArgumentValues())
                    .map(value -> "" + value)
                    .startsWith("25", "25");
            // A person looks for longer than it takes for a worker to count as lost.
            Thread.sleep(Duration.ofNanos(2 * FailureTimes.SILENCE_NANOS));
            worker.dispose();
            assertThat(debugged.await().output()).startsWith(PATHS);
        }
    }

    private static VirtualMachine attach(int port) throws Exception {
        var connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(each -> each.name().endsWith("SocketAttach"))
                .findFirst()
                .orElseThrow();
        var arguments = connector.defaultArguments();
        arguments.get("hostname").setValue("127.0.0.1");
        arguments.get("port").setValue(String.valueOf(port));
        while (true) {
            try {
                return connector.attach(arguments);
            } catch (ConnectException notYet) {
                Thread.sleep(100);
            }
        }
    }

    private boolean nodesRun() {
        return ProcessHandle.allProcesses()
                .map(ProcessHandle::info)
                .filter(info -> info.command().orElse("").endsWith("/java"))
                .anyMatch(info -> info.commandLine().orElse("").contains(temp.toString()));
    }

    private Command start(String lastJar, String... words) throws Exception {
        String classPath = String.join(
                File.pathSeparator,
                UserProgram.ofClient("Lattice", program).jar().toString(),
                jar("api"),
                jar("client"),
                lastJar);
        return Command.java(
                environment,
                Stream.concat(Stream.of("-Djava.io.tmpdir=" + temp, "-cp", classPath), Stream.of(words))
                        .toArray());
    }

    private static String jar(String name) {
        return "../../knotwork-%1$s/target/knotwork-%1$s-%2$s.jar"
                .formatted(name, System.getProperty("knotwork.version"));
    }
}
