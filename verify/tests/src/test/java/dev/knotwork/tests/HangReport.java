package dev.knotwork.tests;

import dev.knotwork.protocol.ThreadDump;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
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
    private static final int MOST_VIRTUAL_THREADS = 200;

    /** A JVM that a test has paused never answers. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    static void print() {
        if (ExpectedFailure.isExpected()) {
            return;
        }
        try {
            Set<Path> logs = new TreeSet<>();
            Map<ProcessHandle, Path> workers = new LinkedHashMap<>();
            for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
                if (process.info().command().orElse("").endsWith("/java")) {
                    Path output = new File("/proc/" + process.pid() + "/fd/1")
                            .getCanonicalFile()
                            .toPath();
                    System.out.println("==== JVM " + process.pid() + ", which writes to " + output);
                    ask(process, "GC.heap_info");
                    ask(process, "Thread.print");
                    printVirtualThreads(process);
                    // The nodes of a cluster log to one folder, so this finds those that have died too.
                    if (Files.isRegularFile(output)) {
                        if (output.getFileName().toString().startsWith("worker-") && !workers.containsValue(output)) {
                            workers.put(process, output);
                        }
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
            for (Map.Entry<ProcessHandle, Path> worker : workers.entrySet()) {
                System.out.println("==== The calls' threads, from " + worker.getValue());
                System.out.println(threadsOf(worker.getKey(), worker.getValue()));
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

    /** Has a node write its threads to its log. A worker's JVM keeps no list of the virtual ones, so jcmd finds none. */
    static String threadsOf(ProcessHandle node, Path log) throws IOException, InterruptedException {
        int before = read(log).length();
        new ProcessBuilder("kill", "-URG", "" + node.pid()).start().waitFor();
        long until = System.nanoTime() + PATIENCE.toNanos();
        while (read(log).indexOf(ThreadDump.LAST_LINE, before) < 0 && until - System.nanoTime() > 0) {
            Thread.sleep(100);
        }
        return read(log).substring(before);
    }

    private static void printVirtualThreads(ProcessHandle jvm) throws IOException, InterruptedException {
        Path dump = Files.createTempFile("threads", ".txt");
        ask(jvm, "Thread.dump_to_file -overwrite " + dump);
        Stream.of(read(dump).split("\n\n", -1))
                .filter(thread -> thread.contains("\" virtual"))
                .limit(MOST_VIRTUAL_THREADS)
                .forEach(System.out::println);
        Files.delete(dump);
    }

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
