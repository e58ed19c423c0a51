package dev.knotwork.cli.common;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.text.Units;
import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.coordinator.growth.Growth;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Stripes;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Watches new stripes copy their keys. It takes no part in that, so it may stop at any time. */
public final class CopyProgress {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private CopyProgress() {}

    /** Returns once every new shard has caught up with its source, or is in use. */
    public static void await(Stripes stripes, Credentials credentials, Consumer<String> lines) throws IOException {
        Leaders leaders = new Leaders(stripes, credentials);
        while (true) {
            int inUse = Growth.inUse(leaders);
            if (inUse != stripes.count() && !Stripes.canGrow(inUse, stripes.count())) {
                throw new KnotworkException(Stripes.cannotGrow(inUse, stripes.count()));
            }
            long left = Growth.progress(leaders, inUse).stream()
                    .mapToLong(Growth.Progress::bytesLeft)
                    .sum();
            if (left == 0) {
                return;
            }
            lines.accept("The new stripes have " + Units.bytes(left) + " left to read.");
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }
}
