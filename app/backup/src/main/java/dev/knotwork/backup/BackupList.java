package dev.knotwork.backup;

import static java.util.stream.Collectors.toSet;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The backups in a {@link BackupPlace}.
 *
 * <ul>
 *   <li>{@code backups/NUMBER-REVISION} is a {@link BackupManifest}. It is written last, and never replaced.
 *   <li>{@code shards/NUMBER-DIGEST} is a {@link Piece} that this backup was the first to need.
 *   <li>{@code orders/NUMBER-REVISION-DIGEST} is a piece of that revision's control group.
 * </ul>
 *
 * <p>So several commands may write at once with no lock. A backup uses only its own pieces and those that the one before it
 * names. Whoever prunes has written the latest manifest, and removes nothing that it names or that has a later number.
 */
public final class BackupList {
    private static final String MANIFESTS = "backups";
    private static final String SHARDS = "shards";
    private static final String ORDERS = "orders";
    private static final Pattern MANIFEST = Pattern.compile(MANIFESTS + "/(\\d{1,9})-(\\d{1,9})");

    /** The name of anything that a backup writes, or of its draft. Nothing else is ever removed. */
    private static final Pattern OWN =
            Pattern.compile("[a-z]+/(?<number>\\d{1,9})(-(?<revision>\\d{1,9}))?(-[0-9a-f]{64})?(\\.\\d+\\.draft)?");

    private final BackupPlace place;

    public BackupList(BackupPlace place) {
        this.place = place;
    }

    BackupPlace place() {
        return place;
    }

    static String shardPrefix(int number) {
        return SHARDS + "/" + number + "-";
    }

    static String ordersPrefix(int number, int revision) {
        return ORDERS + "/" + number + "-" + revision + "-";
    }

    /** The latest revision of each backup, by its number. */
    public NavigableMap<Integer, Integer> revisions() throws IOException {
        NavigableMap<Integer, Integer> revisions = new TreeMap<>();
        for (String name : place.list(MANIFESTS).keySet()) {
            Matcher parts = MANIFEST.matcher(name);
            if (parts.matches()) {
                revisions.merge(Integer.valueOf(parts.group(1)), Integer.valueOf(parts.group(2)), Math::max);
            }
        }
        return revisions;
    }

    BackupManifest read(int number, int revision) throws IOException {
        String name = nameOf(number, revision);
        BackupManifest manifest = BackupManifest.decode(name, place.read(name));
        if (manifest.number() != number || manifest.revision() != revision) {
            throw new DamagedDataException(name + " has been renamed");
        }
        return manifest;
    }

    Optional<BackupManifest> latestSound() throws IOException {
        for (var backup : revisions().reversed().entrySet()) {
            Optional<BackupManifest> manifest = readIfSound(backup.getKey(), backup.getValue());
            if (manifest.isPresent()) {
                return manifest;
            }
        }
        return Optional.empty();
    }

    /** Empty if it is damaged. */
    private Optional<BackupManifest> readIfSound(int number, int revision) throws IOException {
        try {
            return Optional.of(read(number, revision));
        } catch (DamagedDataException _) {
            return Optional.empty();
        }
    }

    /** Reads a backup's manifest, and makes sure that all its pieces are there. With no number, it is the latest. */
    public BackupManifest open(@Nullable Integer number) throws IOException {
        NavigableMap<Integer, Integer> revisions = revisions();
        if (revisions.isEmpty()) {
            throw new KnotworkException("There is no finished backup in " + place + ".");
        }
        int chosen = number != null ? number : revisions.lastKey();
        Integer revision = revisions.get(chosen);
        if (revision == null) {
            throw new KnotworkException(place + " has no backup " + number + ". It has " + revisions.keySet() + ".");
        }
        BackupManifest manifest = read(chosen, revision);
        requirePieces(manifest);
        return manifest;
    }

    /** The length of each piece that is stored. */
    Map<String, Long> pieces() throws IOException {
        Map<String, Long> lengths = new HashMap<>(place.list(SHARDS));
        lengths.putAll(place.list(ORDERS));
        return lengths;
    }

    void requirePieces(BackupManifest manifest) throws IOException {
        Map<String, Long> stored = pieces();
        Optional<Piece> lacking =
                manifest.pieces().filter(piece -> !piece.isAmong(stored)).findFirst();
        if (lacking.isPresent()) {
            throw new DamagedDataException(lacking.get().name() + " is missing, or has another length");
        }
    }

    /** Reads every byte of a backup. */
    public void verify(BackupManifest manifest, FileCheck.Pace pace) throws IOException {
        Together.map(manifest.pieces().distinct().toList(), piece -> {
            pace.passed(piece.length());
            return piece.read(place).length;
        });
    }

    /** Returns false, and adds nothing, if another command has written this backup or a later one meanwhile. */
    boolean add(BackupManifest manifest) throws IOException {
        return revisions().higherKey(manifest.number()) == null
                && place.create(nameOf(manifest.number(), manifest.revision()), manifest.encode());
    }

    /** Removes a backup's revisions but the last two, since somebody may still be reading the one before. */
    void pruneRevisions(BackupManifest latest) throws IOException {
        for (String kind : List.of(MANIFESTS, ORDERS)) {
            for (String name : place.list(kind).keySet()) {
                Matcher parts = OWN.matcher(name);
                if (parts.matches()
                        && parts.group("revision") != null
                        && Integer.parseInt(parts.group("number")) == latest.number()
                        && Integer.parseInt(parts.group("revision")) < latest.revision() - 1) {
                    place.delete(name);
                }
            }
        }
    }

    /** Keeps so many backups up to the one that was just added, and removes all else that is not later. */
    void prune(BackupManifest added, int keep) throws IOException {
        Set<Integer> kept = new HashSet<>();
        Set<String> named = new HashSet<>();
        for (var backup : revisions().headMap(added.number(), true).reversed().entrySet()) {
            Optional<BackupManifest> manifest =
                    kept.size() < keep ? readIfSound(backup.getKey(), backup.getValue()) : Optional.empty();
            if (manifest.isPresent()) {
                kept.add(backup.getKey());
                named.addAll(manifest.get().pieces().map(Piece::name).collect(toSet()));
            }
        }
        if (!kept.contains(added.number())) {
            throw new IOException("Backup " + added.number() + " cannot be read back from " + place + ".");
        }
        for (String kind : List.of(MANIFESTS, ORDERS, SHARDS)) {
            for (String name : place.list(kind).keySet()) {
                Matcher parts = OWN.matcher(name);
                int number = parts.matches() ? Integer.parseInt(parts.group("number")) : Integer.MAX_VALUE;
                if (number <= added.number() && !(kind.equals(SHARDS) ? named.contains(name) : kept.contains(number))) {
                    place.delete(name);
                }
            }
        }
    }

    private static String nameOf(int number, int revision) {
        return MANIFESTS + "/" + number + "-" + revision;
    }
}
