package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.client.SaltLease;
import dev.knotwork.client.Session;
import dev.knotwork.code.Bundle;
import dev.knotwork.code.Program;
import dev.knotwork.code.Salts;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A user's jar, loaded in this process, whose {@code @Knot} calls make up one run. */
final class JarRun {
    private final Session session;
    private final MainDispatcher dispatcher;
    private final Program program;
    private final SaltLease salts;
    private volatile @Nullable Salts published;

    JarRun(
            Bundle bundle,
            Session session,
            boolean patient,
            @Nullable Verifier verifier,
            BiConsumer<Integer, Boolean> exit) {
        this(bundle, session, publish -> new MainDispatcher(session, patient, verifier, publish, exit));
    }

    /** @param dispatching is given what must run before each call */
    JarRun(Bundle bundle, Session session, Function<Runnable, MainDispatcher> dispatching) {
        this.salts = new SaltLease(session);
        this.session = session;
        this.dispatcher = dispatching.apply(this::publish);
        this.program = Program.load(bundle, session.chunks(), dispatcher);
    }

    /** Stands for {@code System.exit} where no {@code main} runs. */
    @SuppressWarnings("DoNotCallSuggester")
    static void refuseExit(int status, boolean halt) {
        throw new KnotworkException(
                "The program tried to " + (halt ? "halt" : "exit") + " with status " + status + ".");
    }

    static String nameOf(Path jar) {
        return String.valueOf(jar.getFileName());
    }

    Program program() {
        return program;
    }

    MainDispatcher dispatcher() {
        return dispatcher;
    }

    /** A run keeps the salts of its first call, so that all its answers agree with each other. */
    private void publish() {
        if (published == null) {
            renew();
        }
        if (!program.isCurrent()) {
            followEnvironment();
        }
    }

    private synchronized void followEnvironment() {
        if (!program.isCurrent()) {
            program.publish(session.chunks(), Objects.requireNonNull(published));
        }
    }

    /** Makes later calls honour every {@code knotwork drop} so far. It is for a process that serves unrelated calls. */
    synchronized void renew() {
        Salts current = salts.current();
        if (current != published) {
            program.publish(session.chunks(), current);
            published = current;
        }
    }
}
