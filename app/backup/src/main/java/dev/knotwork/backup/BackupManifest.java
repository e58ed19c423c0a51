package dev.knotwork.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.control.Outlook;
import dev.knotwork.replication.folder.RestoredFolder;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * One backup. It is stored as a line with the format and a digest, and then JSON.
 *
 * @param revision counts the times that its control group has been copied anew
 * @param folderFormat that of the coordinators' folders, with the level in force
 * @param begunMillis it holds all that was saved by then
 * @param mended see {@link Outlook}
 */
public record BackupManifest(
        int number,
        int revision,
        String folderFormat,
        Shape shape,
        long begunMillis,
        long mended,
        List<Copy> shards,
        Orders orders) {
    private static final String HEADING = "knotwork-backup ";
    private static final int FORMAT = 1;
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .setDefaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL));

    public record Shape(int coordinators, int stripes, int shardsEach) {}

    /** The copy of the control group, which holds every order that was given by that time. */
    public record Orders(long millis, String mark, Copy control) {
        boolean hasSameDiscards(Orders other) {
            String own = Outlook.discardsIn(mark);
            String others = Outlook.discardsIn(other.mark);
            return own.isEmpty() || others.isEmpty() || own.equals(others); // An earlier release does not tell.
        }
    }

    /** One group's checkpoint, as it was on one machine. */
    public record Copy(String machine, long cluster, long term, long index, List<File> files) {
        Stream<Piece> pieces() {
            return files.stream().flatMap(file -> file.pieces.stream());
        }
    }

    /** @param identity tells it from other files that have had the name on that machine */
    public record File(String name, String identity, List<Piece> pieces) {
        public File {
            if (!name.matches("\\w[\\w.-]*")) {
                throw new IllegalArgumentException("it has a file with a strange name");
            }
        }
    }

    public BackupManifest {
        if (shards.isEmpty() || shards.size() != (long) shape.stripes * shape.shardsEach) {
            throw new IllegalArgumentException("it lacks a shard");
        }
    }

    BackupManifest withOrders(Orders later) {
        return new BackupManifest(number, revision + 1, folderFormat, shape, begunMillis, mended, shards, later);
    }

    /** The control group's come first, since a later revision removes them. */
    Stream<Piece> pieces() {
        return Stream.concat(orders.control.pieces(), shardPieces());
    }

    Stream<Piece> shardPieces() {
        return shards.stream().flatMap(Copy::pieces);
    }

    /** A release that lacks the level does not know this name, and so refuses to restore the backup. */
    static String folderFormatAt(int level) {
        return RestoredFolder.FORMAT + (level == 1 ? "" : " at level " + level);
    }

    public long bytes() {
        return pieces().mapToLong(Piece::length).sum();
    }

    byte[] encode() throws IOException {
        return seal(JSON.writeValueAsString(this));
    }

    static byte[] seal(String json) {
        return (HEADING + FORMAT + " " + Piece.digest(json.getBytes(UTF_8)) + "\n" + json).getBytes(UTF_8);
    }

    static BackupManifest decode(String name, byte[] bytes) throws DamagedDataException {
        String[] parts = new String(bytes, UTF_8).split("\n", 2);
        String json = parts[parts.length - 1];
        if (!parts[0].matches(HEADING + "\\d+ " + Piece.digest(json.getBytes(UTF_8)))) {
            throw new DamagedDataException(name + " does not match its checksum");
        } else if (!parts[0].startsWith(HEADING + FORMAT + " ")) {
            throw new KnotworkException(
                    name + " is in a format that this release does not read. Use the one that wrote it.");
        }
        try {
            BackupManifest manifest = JSON.readValue(json, BackupManifest.class);
            if (manifest != null) {
                return manifest;
            }
        } catch (JsonProcessingException _) {
            // It is refused below.
        }
        throw new DamagedDataException(name + " does not describe a backup");
    }
}
