package dev.knotwork.code.inputs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Keeps from a file the writes of an overtaken copy that its own thread's check of the {@link Tenure} does not see. */
final class LateWrites {
    /** By a file's descriptor, the wait for the tenure of the attempt that opened it. */
    private static final Cache<Object, BooleanSupplier> OPENERS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private LateWrites() {}

    static void opened(Asker asker, Object descriptor) {
        Tenure tenure = Tenure.of(asker);
        if (tenure != null) {
            OPENERS.put(descriptor, tenure.lend(asker.machine().call.tenureWait()));
        }
    }

    /** Comes before a write by any thread that has no tenure of its own. */
    static void beforeWriting(Object descriptor) {
        BooleanSupplier opener = OPENERS.getIfPresent(descriptor);
        if (opener != null && !opener.getAsBoolean()) {
            throw new KnotworkException("The call that opened this file has been stopped.");
        }
    }

    /**
     * Puts an empty file in the place of one that is about to be emptied, so that whatever another copy still has open or
     * mapped leads to the old one. A file stays if it has other names, or if the worker may not make its like.
     */
    static void shutOut(Path real) {
        try {
            if (!Files.isRegularFile(real)
                    || !Files.getAttribute(real, "unix:nlink").equals(1)) {
                return;
            }
            Path empty = Files.createTempFile(Objects.requireNonNull(real.getParent()), ".knotwork", "");
            try {
                for (Map.Entry<String, Object> each :
                        Files.readAttributes(real, "unix:uid,gid,mode").entrySet()) {
                    Files.setAttribute(empty, "unix:" + each.getKey(), each.getValue());
                }
                Files.move(empty, real, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(empty);
            }
        } catch (IOException _) {
            // The tenure alone guards it.
        }
    }
}
