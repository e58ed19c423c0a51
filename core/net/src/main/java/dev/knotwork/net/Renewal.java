package dev.knotwork.net;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Follows a folder of credentials for as long as somebody uses them. Files are copied one by one, and perhaps in place, so a
 * change counts only once two looks have found the same, and only if it is sound. Until then the old papers stay.
 */
final class Renewal {
    private static final long LOOK_NANOS = 500_000_000;

    /** A home folder on the network can hang, so no loop reads it. */
    private static final Executor READER = Sockets.pool("knotwork-credentials", 1);

    private final Path folder;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final AtomicBoolean looking = new AtomicBoolean();
    private volatile Papers current;
    private volatile long lastLook = System.nanoTime();

    private PemFolder.Texts taken;

    @GuardedBy("this")
    private PemFolder.@Nullable Texts seen;

    private String complaint = "";

    Renewal(Path folder) throws IOException, GeneralSecurityException {
        this.folder = folder;
        taken = PemFolder.Texts.in(folder);
        current = taken.parse();
    }

    /** Never waits. */
    Papers current() {
        if (System.nanoTime() - lastLook >= LOOK_NANOS && looking.compareAndSet(false, true)) {
            READER.execute(() -> {
                try {
                    look();
                } finally {
                    lastLook = System.nanoTime();
                    looking.set(false);
                }
            });
        }
        return current;
    }

    void onChange(Runnable listener) {
        listeners.add(listener);
    }

    synchronized void look() {
        PemFolder.Texts before = seen;
        seen = null;
        try {
            PemFolder.Texts now = PemFolder.Texts.in(folder);
            seen = now;
            if (now.equals(before) && !now.equals(taken)) {
                take(now);
                taken = now;
            }
        } catch (NoSuchFileException _) {
            // The folder is being replaced, or was only lent for the start.
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            String cause = String.valueOf(e.getMessage());
            if (!cause.equals(complaint)) {
                complaint = cause;
                log(WARNING, "Keeps the credentials that it had, and not those now in " + folder + ": " + cause);
            }
        }
    }

    private void take(PemFolder.Texts texts) throws GeneralSecurityException {
        Papers next = texts.parse();
        next.requireSound("the new certificate");
        if (next.bearer != current.bearer) {
            throw new CertificateException("they are a " + next.bearer + "'s");
        }
        // A firm's ca.pem lists its root, which would come to issue nodes while the other file is being replaced.
        if (taken.nodeAuthorities().isPresent()
                && texts.nodeAuthorities().isEmpty()
                && !current.authorities.ofNodes().containsAll(next.authorities.ofNodes())) {
            throw new CertificateException(PemFolder.NODE_AUTHORITIES + " is missing");
        }
        current = next;
        complaint = "";
        listeners.forEach(Runnable::run);
        if (next.bearer != Bearer.CLIENT) {
            log(INFO, "Now uses the credentials in " + folder + " as they have been changed");
        }
    }

    private static void log(System.Logger.Level level, String text) {
        System.getLogger(Renewal.class.getName()).log(level, text);
    }
}
