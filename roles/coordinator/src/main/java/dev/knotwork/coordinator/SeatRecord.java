package dev.knotwork.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.KnotworkException;
import dev.knotwork.replication.folder.OutsideMark;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A note, off the data disk, that an address has been a coordinator of the cluster that has certain credentials. Without it,
 * a coordinator that starts on an empty folder while its peers are down or empty too would take the cluster for a new one.
 */
final class SeatRecord {
    private static final Logger LOG = LoggerFactory.getLogger(SeatRecord.class);

    private final CoordinatorConfig config;

    SeatRecord(CoordinatorConfig config) {
        this.config = config;
    }

    boolean exists() {
        return files(isAlone()).anyMatch(Files::exists);
    }

    /** Throws if this coordinator would be a cluster by itself at the address of a larger one's member. */
    void refuseStranger() {
        files(false).filter(file -> isAlone() && Files.exists(file)).forEach(file -> {
            throw new KnotworkException(
                    config.advertised() + " is the address of a coordinator of a larger cluster with these"
                            + " credentials. List all its coordinators in --cluster. If that cluster is gone for good, remove "
                            + file + ".");
        });
    }

    /** It writes again for each authority that the cluster comes to trust. */
    void write() {
        config.credentials().onChange(this::writeNow);
        writeNow();
    }

    private void writeNow() {
        files(isAlone()).forEach(file -> {
            try {
                Path folder = DurableFolders.create(OutsideMark.chosenFolder());
                Files.write(file, new byte[0]);
                DurableFolders.sync(folder);
            } catch (IOException e) {
                LOG.warn(
                        "Cannot write {} ({}), so the loss of all disks would pass for a new cluster. Set KNOTWORK_MARKS to a"
                                + " lasting folder off the data disk.",
                        file,
                        e.toString());
            }
        });
    }

    private boolean isAlone() {
        return config.stripes().coordinators() == 1;
    }

    /** There are none for a user's default credentials, which are those of any number of clusters. */
    private Stream<Path> files(boolean alone) {
        return config.credentials().clusterIds().stream()
                .map(id -> "seat-" + UUID.nameUUIDFromBytes((id + " " + config.advertised()).getBytes(UTF_8)))
                .map(seat -> OutsideMark.chosenFolder().resolve(seat + (alone ? "-alone" : "-member")));
    }
}
