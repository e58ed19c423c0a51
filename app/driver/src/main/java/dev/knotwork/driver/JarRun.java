package dev.knotwork.driver;

import dev.knotwork.KnotworkException;
import dev.knotwork.client.Publishing;
import dev.knotwork.client.SaltLease;
import dev.knotwork.client.Session;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.load.Program;
import dev.knotwork.guard.runtime.LateSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A user's jar, loaded in this process, whose {@code @Knot} calls make up one run. */
public final class JarRun {
    private static final ScopedValue<Boolean> PATIENT = ScopedValue.newInstance();

    private final Session session;
    private final MainDispatcher dispatcher;
    private final Program program;
    private final SaltLease salts;
    private final Publishing publishing;
    private final Consumer<String> onDrop;
    private final List<String> drops = new CopyOnWriteArrayList<>();
    private volatile @Nullable Salts published;

    public JarRun(
            Bundle bundle,
            Session session,
            boolean patient,
            @Nullable Verifier verifier,
            BiConsumer<Integer, Boolean> exit) {
        this(
                bundle,
                session,
                patient,
                publish -> new MainDispatcher(session, patient, verifier, publish, exit).recording(),
                JarRun::refuseAfterDrop);
    }

    /** One {@code main} would mix the old results with the new. */
    @SuppressWarnings("DoNotCallSuggester")
    private static void refuseAfterDrop(String function) {
        throw new KnotworkException(SaltLease.noticeOfDrop(function) + " Run the program again.");
    }

    /**
     * One whose calls each stand alone.
     *
     * @param dispatching is given what must run before each call
     */
    public JarRun(Bundle bundle, Session session, boolean patient, Function<Runnable, MainDispatcher> dispatching) {
        this(
                bundle,
                session,
                patient,
                dispatching,
                function -> System.err.println("knotwork: " + SaltLease.noticeOfDrop(function)));
    }

    private JarRun(
            Bundle bundle,
            Session session,
            boolean patient,
            Function<Runnable, MainDispatcher> dispatching,
            Consumer<String> onDrop) {
        this.onDrop = onDrop;
        this.salts = new SaltLease(session, patient);
        this.session = session;
        this.publishing = new Publishing(session);
        session.outlastProgram();
        this.dispatcher = dispatching.apply(this::publish);
        this.program = Program.load(bundle.encodingFor(salts::current), session.chunks(), dispatcher);
        if (bundle.mayMissEdits()) {
            dispatcher.announceEditsTo(bundle::expectEdits);
        }
    }

    /** Stands for {@code System.exit} where no {@code main} runs. */
    @SuppressWarnings("DoNotCallSuggester")
    public static void refuseExit(int status, boolean halt) {
        throw new KnotworkException(
                "The program tried to " + (halt ? "halt" : "exit") + " with status " + status + ".");
    }

    /** Makes calls that wait out an outage once the run has begun, though its others may not. */
    static @Nullable Object patiently(Supplier<@Nullable Object> calls) {
        return ScopedValue.where(PATIENT, true).<@Nullable Object, RuntimeException>call(calls::get);
    }

    public static String nameOf(Path jar) {
        return String.valueOf(jar.getFileName());
    }

    public Program program() {
        return program;
    }

    /** The functions that have been dropped after its calls may have used them, in order. It only grows. */
    List<String> drops() {
        return drops;
    }

    public MainDispatcher dispatcher() {
        return dispatcher;
    }

    /** Makes the next call honour every {@code knotwork drop} so far, and the defaults that the program has set. */
    private void publish() {
        LateSettings.beforeCall();
        Salts current = PATIENT.isBound() ? salts.patiently() : salts.current();
        if (current != published || !program.isCurrent()) {
            publishing.inTurn(this::republish);
        }
    }

    /** The cluster's, as they are now. */
    public Salts salts() {
        return salts.current();
    }

    private Salts republish() {
        Salts current = salts.latest();
        if (current != published || !program.isCurrent()) {
            program.publish(session.chunks(), current, onDrop.andThen(drops::add));
            published = current;
        }
        return current;
    }
}
