package dev.knotwork.replication.member;

import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what becomes of the folder of a member that has failed. It is given up only if its bytes are proven wrong or
 * missing, and a majority of the cluster holds all that it ever acknowledged. Any other fault may pass, or be put right
 * by an operator: a full disk, too many open files, a wrong owner, or data in another release's format.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final MemberContext context;

    Recovery(MemberContext context) {
        this.context = context;
    }

    /** Returns why the member must try the same folder again, or nothing if that has been put aside. */
    Optional<String> after(Exception failure) {
        Path dir = context.folder().path();
        if (Disk.isFull(dir.resolve("..").normalize(), failure)) {
            return Optional.of("stopped, and will try again: the disk is full");
        }
        if (!provesDamage(failure)) {
            return Optional.of("stopped, keeps its data, and will try again: " + failure);
        }
        if (context.seats().others().stream().filter(this::isIntact).count()
                < context.seats().majority()) {
            return Optional.of("is damaged, and too few peers with intact data are up to rebuild it: " + failure);
        }
        LOG.error("{} is damaged, and will be rebuilt from its peers", dir, failure);
        try {
            context.folder().putAside();
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of("is damaged, and cannot be put aside: " + e);
        }
    }

    private static boolean provesDamage(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof DamagedDataException || (cause != null && provesDamage(cause));
    }

    private boolean isIntact(int seat) {
        return context.succeeds(seat, Op.INTACT);
    }
}
