package dev.knotwork.cli.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.io.PrintStream;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** Sends the log to standard error. Logback finds this class as a service. */
public final class Logging extends ContextAwareBase implements Configurator {
    private static final String OURS = "dev.knotwork";

    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        QuietAppender appender = new QuietAppender(System.err);
        appender.setName(OURS);
        appender.setContext(loggers);
        appender.start();
        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.WARN);
        root.addAppender(appender);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Commands log only warnings, but a node also says what happens to it. */
    static void forNode(boolean verbose) {
        ((Logger) LoggerFactory.getLogger(OURS)).setLevel(verbose ? Level.DEBUG : Level.INFO);
    }

    /** A worker whose log hangs is only lost, but a server may lead. */
    static void forServer() {
        ((QuietAppender) ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).getAppender(OURS)).writeApart();
    }

    /** Libraries complain at every retry while a peer is down or a disk is full, so each of their loggers gets one short warning and one error a minute. */
    static final class QuietAppender extends AppenderBase<ILoggingEvent> {
        private static final long QUIET_MILLIS = 60_000;

        private final Map<String, Long> quietUntil = new HashMap<>();
        private final PrintStream out;
        private volatile Executor writer = Runnable::run;

        QuietAppender(PrintStream out) {
            this.out = out;
        }

        void writeApart() {
            writer = new LogWriter();
        }

        private void print(String text) {
            writer.execute(() -> out.print(text));
        }

        @Override
        protected void append(ILoggingEvent event) {
            String logger = event.getLoggerName();
            boolean complaint = event.getLevel().isGreaterOrEqual(Level.WARN) && !logger.startsWith(OURS);
            boolean routine = complaint && event.getLevel() == Level.WARN;
            if (complaint) {
                String kind = logger + event.getLevel();
                if (event.getTimeStamp() < quietUntil.getOrDefault(kind, 0L)) {
                    return;
                }
                quietUntil.put(kind, event.getTimeStamp() + QUIET_MILLIS);
            }
            String line = Instant.ofEpochMilli(event.getTimeStamp()) + " " + event.getLevel() + " "
                    + logger.substring(logger.lastIndexOf('.') + 1) + ": " + event.getFormattedMessage();
            IThrowableProxy thrown = event.getThrowableProxy();
            if (thrown == null) {
                print(line + "\n");
            } else if (routine) {
                print(line + " (" + thrown.getClassName() + ": " + thrown.getMessage() + ")\n");
            } else {
                print(line + "\n" + ThrowableProxyUtil.asString(thrown));
            }
        }
    }
}
