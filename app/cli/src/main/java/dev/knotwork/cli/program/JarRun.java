package dev.knotwork.cli.program;

import dev.knotwork.client.Session;
import dev.knotwork.code.Bundle;
import dev.knotwork.code.Program;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A user's jar, loaded in this process, whose {@code @Knot} calls make up one run. */
final class JarRun {
    private final Bundle bundle;
    private final Session session;
    private final MainDispatcher dispatcher;
    private final Program program;
    private volatile boolean published;

    JarRun(
            Bundle bundle,
            Session session,
            boolean patient,
            @Nullable Verifier verifier,
            BiConsumer<Integer, Boolean> exit) {
        this.bundle = bundle;
        this.session = session;
        this.dispatcher = new MainDispatcher(session, patient, verifier, this::publish, exit);
        this.program = Program.load(bundle, session.chunks(), dispatcher);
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

    private void publish() {
        if (!published) {
            synchronized (this) {
                if (!published) {
                    bundle.publish(session.chunks());
                    published = true;
                }
            }
        }
    }
}
