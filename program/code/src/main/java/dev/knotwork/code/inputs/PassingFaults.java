package dev.knotwork.code.inputs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.guard.runtime.Scope;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells a {@link PassingFault} among the exceptions that a program catches, and among the ends of its timed waits. */
final class PassingFaults {
    private static final int MOST_CAUSES = 32;

    /** Where the JDK raises an error of a real file, socket or process, as opposed to one in the data. */
    private static final Pattern MACHINE = Pattern.compile("sun\\.nio\\.(fs|ch)\\..*"
            + "|java\\.io\\.(File|UnixFileSystem|File(Input|Output)Stream|RandomAccessFile|FileDescriptor)"
            + "|java\\.net\\.(.*Socket|Inet.*Address).*|java\\.lang\\.Process.*"
            + "|sun\\.net\\.www\\.(protocol\\.)?(http|ftp).*|(jdk\\.internal\\.net|sun\\.security\\.ssl)\\..*");

    private static final Pattern MAKES_FILE = Pattern.compile(".*(\\.create|OutputStream).*");
    private static final Pattern LOST_DATABASE =
            Pattern.compile("java\\.sql\\.SQL(Transient|Recoverable|NonTransientConnection)Exception");

    /**
     * Many drivers tell only by this. In order: a lost connection, a deadlock or a conflict, a lack of resources or of a lock, an
     * operator or a timeout, a system error, and the timeouts of ODBC, MySQL and Oracle.
     */
    private static final Pattern PASSING_STATE =
            Pattern.compile("08...|40(?!002)...|53...|55P03|57...|58...|HY(T0.|008)|70100|61000");

    private static final String WAIT = "Wait without a time limit.";

    /** The futures that have been given a time limit, each with the report to make if that runs out. */
    private static final Cache<Object, Runnable> LIMITED = Caffeine.newBuilder()
            .weakKeys()
            .weakValues()
            .executor(Runnable::run)
            .build();

    private PassingFaults() {}

    /** The exception or the cause that comes from the machine or from a timeout, if there is one. */
    static @Nullable Throwable in(@Nullable Object thrown) {
        Throwable next = thrown instanceof Throwable first ? first : null;
        for (int depth = 0; next != null && depth < MOST_CAUSES; depth++, next = next.getCause()) {
            if (next instanceof IOException failure ? isMachines(failure) : isPassing(next)) {
                return next;
            }
        }
        return null;
    }

    private static boolean isMachines(IOException failure) {
        StackTraceElement[] trace = failure.getStackTrace();
        String origin = trace.length == 0 ? "" : trace[0].getClassName();
        return isPassing(failure)
                || failure instanceof CodeCache.DamagedException
                || (MACHINE.matcher(origin).matches()
                        && !(failure instanceof EOFException && origin.startsWith("java.io.")));
    }

    private static boolean isPassing(Throwable thrown) {
        if (thrown instanceof InterruptedException) {
            return isInInitializer(); // A body may interrupt its own threads, but a class is everybody's.
        }
        if (thrown instanceof SQLException failure
                && (PASSING_STATE.matcher(String.valueOf(failure.getSQLState())).matches()
                        || String.valueOf(failure.getMessage()).matches("(?s)\\[SQLITE_(BUSY|LOCKED|IOERR).*"))) {
            return true;
        }
        for (Class<?> type = thrown.getClass(); type != Throwable.class; type = type.getSuperclass()) {
            String name = type.getName();
            if (name.endsWith("TimeoutException")
                    || (name.startsWith("java.sql.")
                            && LOST_DATABASE.matcher(name).matches())) {
                return true;
            }
        }
        return false;
    }

    private static boolean isInInitializer() {
        Scope scope = Scope.current();
        return scope != null && scope.kind() == Scope.Kind.INITIALIZER;
    }

    static void caught(Asker asker, Throwable fault) {
        if (fault instanceof InterruptedException || (matters(asker) && (asker.own() || !isAbsence(fault)))) {
            asker.machine().call.mishap(of(fault, ", " + asker.place()));
        }
    }

    /** {@code File} lists a missing folder as null, where {@code Files} throws. */
    static void askedOf(Asker asker, Path file) {
        if (asker.party() == Party.DOOR
                && asker.own()
                && !asker.isExempt()
                && asker.jdkMethod().matches("list(Files)?")
                && !Files.exists(file)) {
            asker.machine()
                    .call
                    .mishap(new PassingFault(
                            "the missing file " + file + ", " + asker.place(),
                            "Give every worker that file, or ask first whether it exists."));
        }
    }

    static PassingFault of(Throwable fault, String place) {
        return new PassingFault(
                fault + place,
                fault instanceof IOException
                        ? "Mend what causes that, or avoid the operation."
                        : "Mend what causes that, or wait without a time limit.");
    }

    /** A library may look for a file that it can do without. */
    private static boolean isAbsence(Throwable fault) {
        return (fault instanceof NoSuchFileException
                        || (fault instanceof FileNotFoundException
                                && String.valueOf(fault.getMessage()).endsWith("(No such file or directory)")))
                && Arrays.stream(fault.getStackTrace())
                        .takeWhile(frame -> frame.getModuleName() != null)
                        .noneMatch(frame -> MAKES_FILE
                                .matcher(frame.getClassName() + "." + frame.getMethodName())
                                .matches());
    }

    /** Loggers, listed classes, and a library's initializers and own threads, try and time out as a matter of course. */
    private static boolean matters(Asker asker) {
        return !asker.isExempt() && (asker.own() || (Scope.current() != null && !asker.inInitializer()));
    }

    /** Whether a timed wait has run out, given what it returns, or the thread that it has joined. */
    static boolean hasRunOut(@Nullable Object result) {
        return switch (result) {
            case null -> true;
            case Boolean done -> !done;
            case Long left -> left <= 0;
            case Thread joined -> joined.isAlive();
            case List<?> tasks -> tasks.stream().anyMatch(task -> task instanceof Future<?> each && each.isCancelled());
            default -> false;
        };
    }

    static void ranOut(Asker asker) {
        String waiter = asker.jdk().getFirst().getClassName();
        if (matters(asker) && asker.isDirect(name -> name.equals(waiter) || name.equals(TimeUnit.class.getName()))) {
            asker.machine().call.mishap(timeout(asker));
        }
    }

    /** A future's limit runs out on a thread of the JDK's, which no longer shows who set it. */
    @SuppressWarnings("ReachabilityFenceUsage") // The lambda is only there to hold the report.
    static void limiting(Asker asker, Object future) {
        if (matters(asker)) {
            PassingFault fault = timeout(asker);
            RunningCall call = asker.machine().call;
            Runnable report = () -> call.mishap(fault);
            LIMITED.put(future, report);
            // The future keeps its report for as long as it is open.
            var _ = ((CompletableFuture<?>) future).whenComplete((_, _) -> Reference.reachabilityFence(report));
        }
    }

    static void expiring(Object future) {
        Runnable report = LIMITED.getIfPresent(future);
        if (report != null && !((Future<?>) future).isDone()) {
            report.run();
        }
    }

    private static PassingFault timeout(Asker asker) {
        return new PassingFault("a wait that timed out, " + asker.place(), WAIT);
    }
}
