package dev.knotwork.backup;

import static java.util.stream.Collectors.toSet;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backups in a {@link BackupPlace}, whose objects have {@link Name}s.
 *
 * <p>Several commands may write at once with no lock. Whoever creates a number's first manifest has that number, and that object
 * stays for as long as any revision does. A backup uses only its own pieces and those that the one before it names. See
 * {@link Pruning} for what is removed.
 */
public final class BackupList {
    /** A reader begins again this often if what it reads is pruned meanwhile. */
    private static final int MOST_READINGS = 10;

    public interface Reading {
        void of(BackupManifest backup) throws IOException;
    }

    /** @param lacksDiscards whether it is not its backup's latest revision, because the next has a forget or a drop */
    public record Chosen(BackupManifest backup, boolean lacksDiscards) {}

    private final BackupPlace place;

    public BackupList(BackupPlace place) {
        this.place = place;
    }

    BackupPlace place() {
        return place;
    }

    static String shardPrefix(int number) {
        return Name.of(Name.SHARDS, number) + "-";
    }

    static String ordersPrefix(int number, int revision) {
        return Name.of(Name.ORDERS, number, revision) + "-";
    }

    /** The latest revision of each backup, by its number. */
    public NavigableMap<Integer, Integer> revisions() throws IOException {
        NavigableMap<Integer, Integer> revisions = new TreeMap<>();
        List<Name> manifests = manifests();
        Set<Integer> givenUp = givenUp(manifests);
        for (Name name : manifests) {
            if (!givenUp.contains(name.number())) {
                revisions.merge(name.number(), name.revision(), Math::max);
            }
        }
        return revisions;
    }

    private List<Name> manifests() throws IOException {
        return Name.in(place, Name.MANIFESTS).stream().filter(Name::isRevision).toList();
    }

    /** See {@link #giveUp}. */
    Set<Integer> givenUp() throws IOException {
        return givenUp(manifests());
    }

    private Set<Integer> givenUp(List<Name> manifests) throws IOException {
        List<Integer> empty = manifests.stream()
                .filter(name -> name.length() == 0)
                .map(Name::number)
                .toList();
        return empty.isEmpty()
                ? Set.of()
                : Name.in(place, Name.GIVEN_UP).stream()
                        .map(Name::number)
                        .filter(empty::contains)
                        .collect(toSet());
    }

    int nextNumber() throws IOException {
        return manifests().stream().mapToInt(Name::number).max().orElse(0) + 1;
    }

    BackupManifest read(int number, int revision) throws IOException {
        String name = Name.of(Name.MANIFESTS, number, revision);
        BackupManifest manifest = BackupManifest.decode(name, place.read(name));
        if (manifest.number() != number || manifest.revision() != revision) {
            throw new DamagedDataException(name + " has been renamed");
        }
        return manifest;
    }

    /** The latest revision of each backup whose manifest is not damaged, the latest backup first. */
    List<BackupManifest> sound() throws IOException {
        List<BackupManifest> all = new ArrayList<>();
        for (var backup : revisions().reversed().entrySet()) {
            try {
                all.add(read(backup.getKey(), backup.getValue()));
            } catch (DamagedDataException _) {
                // It does not count.
            } catch (NoSuchFileException e) {
                if (revisions().entrySet().contains(backup)) {
                    throw e;
                }
                return sound();
            }
        }
        return all;
    }

    /** The last revision of a backup before its orders first had a forget or a drop, if they have had one. */
    Optional<Integer> beforeDiscards(int number) throws IOException {
        return Name.in(place, Name.UNDO).stream()
                .filter(name -> name.number() == number && name.isRevision())
                .map(Name::revision)
                .min(Integer::compare);
    }

    /**
     * Reads a backup, once all its pieces are known to be there. With no number it is the latest, with all its orders. With one it
     * lacks any forget or drop that came after it, and the orders after that.
     */
    public Chosen read(@Nullable Integer number, Reading reading) throws IOException {
        for (int left = MOST_READINGS; left > 0; left--) {
            Name name = choose(number);
            try {
                BackupManifest backup = read(name.number(), name.revision());
                requirePieces(backup.shardPieces(), Name.SHARDS);
                // Listing the shards' pieces takes long, and all revisions have the same.
                Name later = choose(name.number(), number != null);
                if (later.revision() != name.revision()) {
                    name = later;
                    backup = read(name.number(), name.revision());
                }
                requirePieces(backup.orders().control().pieces(), Name.ORDERS);
                boolean lacksDiscards = number != null && beforeDiscards(number).isPresent();
                reading.of(backup);
                return new Chosen(backup, lacksDiscards);
            } catch (DamagedDataException | NoSuchFileException e) {
                // A manifest is pruned before its pieces.
                if (place.list(Name.MANIFESTS).containsKey(name.text())) {
                    throw e;
                } else if (number != null && beforeDiscards(number).equals(Optional.of(name.revision()))) {
                    throw new DamagedDataException(name.text() + " is missing");
                }
            }
        }
        throw new KnotworkException(
                "The backups in " + place + " change faster than they can be read. Stop `backup --every`,"
                        + " or choose an earlier one with --number.");
    }

    private Name choose(@Nullable Integer number) throws IOException {
        NavigableMap<Integer, Integer> revisions = revisions();
        if (revisions.isEmpty()) {
            throw new KnotworkException("There is no finished backup in " + place + ".");
        } else if (number != null && !revisions.containsKey(number)) {
            throw new KnotworkException(place + " has no backup " + number + ". It has " + revisions.keySet() + ".");
        }
        return choose(number != null ? number : revisions.lastKey(), number != null);
    }

    private Name choose(int number, boolean undoes) throws IOException {
        Optional<Integer> undo = undoes ? beforeDiscards(number) : Optional.empty();
        int revision = undo.isPresent() ? undo.get() : revisions().getOrDefault(number, 0);
        return new Name(Name.of(Name.MANIFESTS, number, revision), number, revision, true, 0);
    }

    /** The length of each piece that is stored. */
    Map<String, Long> pieces() throws IOException {
        Map<String, Long> lengths = new HashMap<>(place.list(Name.SHARDS));
        lengths.putAll(place.list(Name.ORDERS));
        return lengths;
    }

    private void requirePieces(Stream<Piece> pieces, String kind) throws IOException {
        Map<String, Long> stored = place.list(kind);
        Optional<Piece> lacking = pieces.filter(piece -> !piece.isAmong(stored)).findFirst();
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

    /** Adds a new backup. Returns false, and adds nothing, if another command has used its number or a later one meanwhile. */
    boolean add(BackupManifest backup) throws IOException {
        try {
            requirePieces(backup.shardPieces(), Name.SHARDS);
            requirePieces(backup.orders().control().pieces(), Name.ORDERS);
        } catch (DamagedDataException e) {
            if (nextNumber() <= backup.number()) {
                throw e;
            }
        }
        return nextNumber() <= backup.number() && create(backup);
    }

    /** Adds the revision after one. Returns false, and adds nothing, if that is not the place's latest any more. */
    boolean revise(BackupManifest latest, BackupManifest.Orders orders) throws IOException {
        if (!Map.entry(latest.number(), latest.revision()).equals(revisions().lastEntry())) {
            return false;
        }
        if (!latest.orders().hasSameDiscards(orders)
                && beforeDiscards(latest.number()).isEmpty()) {
            place.write(Name.of(Name.UNDO, latest.number(), latest.revision()), new byte[0]);
        }
        return create(latest.withOrders(orders));
    }

    private boolean create(BackupManifest manifest) throws IOException {
        return place.create(Name.of(Name.MANIFESTS, manifest.number(), manifest.revision()), manifest.encode());
    }

    /** Takes a number for good, so that no command can finish a backup under it. Returns false if one has. */
    boolean giveUp(int number) throws IOException {
        String mark = Name.of(Name.GIVEN_UP, number);
        String manifest = Name.of(Name.MANIFESTS, number, 0);
        place.write(mark, new byte[0]);
        if (nextNumber() <= number && place.create(manifest, new byte[0])) {
            return true;
        }
        if (place.list(Name.MANIFESTS).getOrDefault(manifest, -1L) != 0) {
            place.delete(mark);
        }
        return false;
    }
}
