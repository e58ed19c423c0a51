package dev.knotwork.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LoggingTest {
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final Logging.QuietAppender appender = new Logging.QuietAppender(new PrintStream(written, true, UTF_8));

    @Test
    void onlyALibrarysRepeatedWarningsAreDropped() {
        log(0, Level.WARN, "org.library.Retry", "first");
        log(1, Level.WARN, "org.library.Retry", "dropped");
        log(2, Level.ERROR, "org.library.Retry", "error");
        log(3, Level.WARN, "dev.knotwork.Node", "ours");
        log(4, Level.WARN, "dev.knotwork.Node", "ours again");
        log(60, Level.WARN, "org.library.Retry", "later");

        assertThat(written.toString(UTF_8).lines().map(line -> line.substring(line.indexOf(": ") + 2)))
                .containsExactly("first", "error", "ours", "ours again", "later");
    }

    @Test
    @Timeout(60)
    void aServerGoesOnWhileItsLogHangsAndLosesNoLine() throws InterruptedException {
        appender.writeApart();

        synchronized (written) {
            Thread.ofPlatform()
                    .start(() -> IntStream.range(0, 1000).forEach(_ -> log(0, Level.INFO, "dev.knotwork.Node", "line")))
                    .join();
        }

        while (written.toString(UTF_8).lines().count() < 1000) {
            Thread.sleep(10);
        }
        assertThat(written.toString(UTF_8).lines()).hasSize(1000).allMatch(line -> line.endsWith(": line"));
    }

    private void log(long second, Level level, String logger, String message) {
        LoggingEvent event = new LoggingEvent();
        event.setTimeStamp(second * 1000);
        event.setLevel(level);
        event.setLoggerName(logger);
        event.setMessage(message);
        appender.append(event);
    }
}
