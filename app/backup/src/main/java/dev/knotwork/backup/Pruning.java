package dev.knotwork.backup;

import static java.util.stream.Collectors.toSet;

import dev.knotwork.store.forget.Mending;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Removes from a place what no backup needs. Whoever prunes has written the latest manifest, and removes nothing that has a
 * later number.
 */
record Pruning(BackupList catalog) {
    private static final int USUALLY_KEPT = 2;

    /** A restored cluster may be a rehearsal, so the backups from before it make no way for its own until both are this old. */
    private static final Duration OTHER_PASTS_STAY = Duration.ofDays(30);

    /** Keeps a backup's first revision, the last before a forget or a drop, and the last two, since somebody may be reading one. */
    void revisionsBefore(BackupManifest latest) throws IOException {
        int undo = catalog.beforeDiscards(latest.number()).orElse(0);
        remove(
                List.of(Name.MANIFESTS, Name.ORDERS),
                name -> name.number() == latest.number()
                        && name.revision() > 0
                        && name.revision() != undo
                        && name.revision() < latest.revision() - 1);
    }

    /** @param keep how many backups of its past stay with it. If it is empty, no fewer do than a command was last told. */
    void backupsBefore(BackupManifest added, OptionalInt keep) throws IOException {
        int count = keep.isPresent() ? remember(keep.getAsInt()) : usualCount();
        List<BackupManifest> all = catalog.sound().stream()
                .filter(backup -> backup.number() <= added.number())
                .toList();
        long recently = added.begunMillis() - OTHER_PASTS_STAY.toMillis();
        boolean isNewPast = Mending.beganMillis(added.mended()) > recently;
        List<BackupManifest> kept = Stream.of(
                        all.stream().limit(count),
                        all.stream()
                                .filter(backup -> backup.mended() == added.mended())
                                .limit(count),
                        all.stream()
                                .filter(backup -> backup.mended() != added.mended())
                                .filter(backup -> isNewPast || backup.begunMillis() > recently))
                .flatMap(Function.identity())
                .toList();
        Set<Integer> numbers = kept.stream().map(BackupManifest::number).collect(toSet());
        Set<String> named = kept.stream()
                .flatMap(BackupManifest::shardPieces)
                .map(Piece::name)
                .collect(toSet());
        if (!numbers.contains(added.number())) {
            throw new IOException("Backup " + added.number() + " cannot be read back from " + catalog.place() + ".");
        }
        remove(
                List.of(Name.MANIFESTS, Name.UNDO, Name.GIVEN_UP, Name.ORDERS),
                name -> name.number() <= added.number() && !numbers.contains(name.number()));
        remove(List.of(Name.SHARDS), name -> name.number() <= added.number() && !named.contains(name.text()));
    }

    /** Frees the room that a failed backup has taken, and returns whether it could. */
    boolean failed(int number) throws IOException {
        if (!catalog.giveUp(number)) {
            return false;
        }
        // Another command may have gone on writing under a number that was given up before.
        Set<Integer> failed = catalog.givenUp();
        remove(List.of(Name.ORDERS, Name.SHARDS), name -> failed.contains(name.number()));
        return true;
    }

    private int remember(int count) throws IOException {
        catalog.place().write(Name.of(Name.KEEP, count), new byte[0]);
        remove(List.of(Name.KEEP), name -> name.number() != count);
        return count;
    }

    private int usualCount() throws IOException {
        return Name.in(catalog.place(), Name.KEEP).stream().map(Name::number).reduce(USUALLY_KEPT, Math::max);
    }

    /** A backup's latest revision goes last, so an interruption brings no earlier orders back. */
    private void remove(List<String> kinds, Predicate<Name> goes) throws IOException {
        for (String kind : kinds) {
            for (Name name : Name.in(catalog.place(), kind).stream()
                    .filter(goes)
                    .sorted(Comparator.comparingInt(Name::revision))
                    .toList()) {
                catalog.place().delete(name.text());
            }
        }
    }
}
