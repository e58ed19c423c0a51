package dev.knotwork.tests;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionEvaluationListener;
import org.awaitility.core.EvaluatedCondition;
import org.awaitility.core.TimeoutEvent;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.PreInterruptCallback;
import org.junit.jupiter.api.extension.PreInterruptContext;

/**
 * When a command, a wait or a whole test runs out of time, prints the heap and threads of each JVM that the test has
 * started and the end of each node's log, before any is killed. JUnit finds it as a service.
 */
public final class HangReport implements BeforeAllCallback, PreInterruptCallback, ConditionEvaluationListener<Object> {
    private static final int LOG_LINES = 100;

    /** A JVM that a test has paused never answers. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    static void print() {
        if (ExpectedFailure.isExpected()) {
            return;
        }
        try {
            Set<Path> logs = new TreeSet<>();
            for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
                if (process.info().command().orElse("").endsWith("/java")) {
                    Path output = new File("/proc/" + process.pid() + "/fd/1")
                            .getCanonicalFile()
                            .toPath();
                    System.out.println("==== JVM " + process.pid() + ", which writes to " + output);
                    ask(process, "GC.heap_info");
                    ask(process, "Thread.print");
                    // The nodes of a cluster log to one folder, so this finds those that have died too.
                    if (Files.isRegularFile(output)) {
                        try (DirectoryStream<Path> beside = Files.newDirectoryStream(output.getParent(), "*.log")) {
                            beside.forEach(logs::add);
                        }
                    }
                }
            }
            for (Path log : logs) {
                System.out.println("==== The end of " + log);
                List<String> lines = read(log).lines().toList();
                lines.stream().skip(Math.max(0, lines.size() - LOG_LINES)).forEach(System.out::println);
            }
        } catch (IOException | InterruptedException e) {
            System.out.println("==== The report was cut short by " + e);
        }
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        Awaitility.setDefaultConditionEvaluationListener(this);
    }

    @Override
    public void beforeThreadInterrupt(PreInterruptContext interrupt, ExtensionContext context) {
        print();
    }

    @Override
    public void onTimeout(TimeoutEvent event) {
        print();
    }

    @Override
    public void conditionEvaluated(EvaluatedCondition<Object> condition) {}

    private static void ask(ProcessHandle jvm, String command) throws IOException, InterruptedException {
        Path answer = Files.createTempFile("jcmd", ".txt");
        Process jcmd = new ProcessBuilder(System.getProperty("java.home") + "/bin/jcmd", "" + jvm.pid(), command)
                .redirectErrorStream(true)
                .redirectOutput(answer.toFile())
                .start();
        if (!jcmd.waitFor(PATIENCE)) {
            jcmd.destroyForcibly();
        }
        System.out.println(read(answer));
        Files.delete(answer);
    }

    private static String read(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    }
}
