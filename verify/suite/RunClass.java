package suite;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs a test class, and writes a line for each test to a file. JUnit's console launcher will not do, because a test is
 * a client whose static state is compared with its workers', and that launcher changes some.
 */
record RunClass(PrintStream verdicts) implements TestExecutionListener {
    /** Takes the class, the file, and perhaps a tag to leave out. */
    public static void main(String[] arguments) throws IOException {
        var request = LauncherDiscoveryRequestBuilder.request().selectors(selectClass(arguments[0]));
        if (arguments.length > 2) {
            request.filters(TagFilter.excludeTags(arguments[2]));
        }
        try (PrintStream verdicts = new PrintStream(arguments[1], StandardCharsets.UTF_8)) {
            LauncherFactory.create().execute(request.build(), new RunClass(verdicts));
            verdicts.println("END");
        }
        System.exit(0);
    }

    @Override
    public void executionSkipped(TestIdentifier test, String reason) {
        report("SKIPPED", test, reason);
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        if (test.isTest() || result.getStatus() != TestExecutionResult.Status.SUCCESSFUL) {
            report(result.getStatus().name(), test, result.getThrowable().map(Throwable::toString).orElse(""));
            result.getThrowable().ifPresent(Throwable::printStackTrace);
        }
    }

    private void report(String verdict, TestIdentifier test, String reason) {
        String line = String.join(" ", verdict, test.getLegacyReportingName(), reason).replaceAll("\\s+", " ");
        verdicts.println(line);
        System.err.printf("%tT %.200s%n", System.currentTimeMillis(), line);
    }
}
