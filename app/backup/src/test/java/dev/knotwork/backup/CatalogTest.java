package dev.knotwork.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest {
    @TempDir
    private Path dir;

    private BackupPlace place;
    private BackupList catalog;
    private Pruning pruning;

    @BeforeEach
    void open() {
        place = new FolderPlace(dir);
        catalog = new BackupList(place);
        pruning = new Pruning(catalog);
    }

    @Test
    void anyObjectThatIsChangedOrCutIsRefused() throws IOException {
        BackupManifest backup = add(1, piece(BackupList.shardPrefix(1), "a"), piece(BackupList.shardPrefix(1), "b"));
        List<String> names = new ArrayList<>(backup.pieces().map(Piece::name).toList());
        names.add("backups/1-0");
        for (String name : names) {
            byte[] sound = place.read(name);
            for (int at = 0; at < sound.length; at++) {
                byte[] changed = sound.clone();
                changed[at] ^= 4;
                for (byte[] damaged : List.of(changed, Arrays.copyOf(sound, at))) {
                    Files.write(dir.resolve(name), damaged);
                    assertThatThrownBy(this::verify)
                            .isInstanceOfAny(DamagedDataException.class, KnotworkException.class);
                }
            }
            place.delete(name);
            assertThatThrownBy(this::verify).hasMessageMatching(".*(is missing|no finished backup).*");
            place.write(name, sound);
        }
        assertThat(verify()).isEqualTo(backup);
    }

    @Test
    void aManifestWithARightChecksumAndWrongContentsIsRefusedOrHarmless() throws IOException {
        String json = new String(add(1, piece(BackupList.shardPrefix(1), "a")).encode(), UTF_8).split("\n", 2)[1];
        List<String> words = List.of("null", "../", "/", "\"", "[]", "{}", "-1", ",", "", "99999999999");
        Random random = new Random(1);
        int refused = 0;
        for (int i = 0; i < 5000; i++) {
            int from = random.nextInt(json.length());
            String changed = json.substring(0, from)
                    + words.get(random.nextInt(words.size()))
                    + json.substring(Math.min(json.length(), from + random.nextInt(12)));
            try {
                BackupManifest manifest = BackupManifest.decode("it", BackupManifest.seal(changed));
                assertThat(manifest.pieces()).noneMatch(piece -> piece.name().contains(".."));
                assertThat(manifest.shards().getFirst().files())
                        .noneMatch(file -> file.name().contains("/"));
            } catch (DamagedDataException _) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1, 4999);
    }

    @Test
    void pruningKeepsWhatTheLastBackupsNameAndWhatALaterOneHasBegun() throws IOException {
        Piece shared = piece(BackupList.shardPrefix(1), "shared");
        add(1, shared, piece(BackupList.shardPrefix(1), "forgotten"));
        Piece second = piece(BackupList.shardPrefix(2), "second");
        add(2, shared, second);
        piece(BackupList.shardPrefix(3), "of a try that was interrupted");
        Piece later = piece(BackupList.shardPrefix(4), "of another command");
        place.write("shards/notes.txt", new byte[1]);

        pruning.backupsBefore(add(3, shared), OptionalInt.of(2));

        assertThat(catalog.revisions()).containsOnlyKeys(2, 3);
        assertThat(place.list("shards"))
                .containsOnlyKeys(shared.name(), second.name(), later.name(), "shards/notes.txt");
        assertThat(place.list("orders")).hasSize(2);
    }

    @Test
    void aDamagedBackupDoesNotCountAmongThoseThatAreKept() throws IOException {
        add(1);
        add(2);
        place.write("backups/2-0", new byte[1]);

        pruning.backupsBefore(add(3), OptionalInt.of(2));

        assertThat(catalog.revisions()).containsOnlyKeys(1, 3);
    }

    @Test
    void laterOrdersReplaceEarlierOnes() throws IOException {
        BackupManifest backup = add(1);
        for (int revision = 1; revision <= 11; revision++) {
            backup = revise(backup, "none");
        }

        assertThat(verify()).isEqualTo(backup);
        assertThat(place.list("backups")).containsOnlyKeys("backups/1-0", "backups/1-10", "backups/1-11");
        assertThat(place.list("orders")).hasSize(3);
    }

    @Test
    void noNameIsUsedTwiceHoweverManyOrdersHaveCome() throws IOException {
        BackupManifest first = add(1);
        BackupManifest latest = first;
        for (int revision = 1; revision <= 4; revision++) {
            latest = revise(latest, "none");
        }

        assertThat(catalog.add(first)).isFalse();
        assertThat(catalog.revise(first, orders(1, 1, "none"))).isFalse();

        place.delete("backups/1-0"); // As an earlier release's command would.
        assertThat(catalog.add(first)).isFalse();
    }

    @Test
    void aBackupByNumberHasTheOrdersUpToItsFirstForgetOrDrop() throws IOException {
        BackupManifest before = revise(revise(add(1), "none"), "none");
        BackupManifest latest = before;
        for (String discards : List.of("forget", "forget", "drop", "drop")) {
            latest = revise(latest, discards);
        }
        assertThat(verify()).isEqualTo(latest);
        pruning.backupsBefore(add(2), OptionalInt.empty());

        assertThat(catalog.read(1, backup -> catalog.verify(backup, FileCheck.Pace.FULL_SPEED)))
                .isEqualTo(new BackupList.Chosen(before, true));
    }

    @Test
    void aReaderGoesOnToALaterRevisionIfItsOwnIsPruned() throws IOException {
        List<BackupManifest> revisions = new ArrayList<>(List.of(revise(add(1), "none")));

        BackupList.Chosen read = catalog.read(null, backup -> {
            while (revisions.size() < 3) {
                revisions.add(revise(revisions.getLast(), "none"));
            }
            catalog.verify(backup, FileCheck.Pace.FULL_SPEED);
        });

        assertThat(read.backup()).isEqualTo(revisions.getLast());
    }

    @Test
    void aFailedBackupLeavesNoPiecesAndNobodyCanFinishItsNumber() throws IOException {
        Piece kept = piece(BackupList.shardPrefix(1), "kept");
        BackupManifest first = add(1, kept);
        piece(BackupList.shardPrefix(2), "of the try");

        assertThat(pruning.failed(2)).isTrue();

        assertThat(place.list("shards")).containsOnlyKeys(kept.name());
        assertThat(catalog.add(manifest(2, 0, 0))).isFalse();
        assertThat(verify()).isEqualTo(first);
        assertThat(revise(first, "none").revision()).isOne();
        assertThat(catalog.nextNumber()).isEqualTo(3);

        BackupManifest third = add(3, piece(BackupList.shardPrefix(3), "finished"));
        assertThat(pruning.failed(3)).isFalse();
        assertThat(verify()).isEqualTo(third);
    }

    @Test
    void aRestoredClustersBackupsDisplaceOnlyItsOwnForAMonth() throws IOException {
        add(1);
        add(2);
        for (int number = 3; number <= 6; number++) {
            BackupManifest backup = manifest(
                    number,
                    7,
                    Mending.beganMillis(7)
                            + Duration.ofDays(number == 6 ? 31 : 1).toMillis());
            assertThat(catalog.add(backup)).isTrue();
            pruning.backupsBefore(backup, OptionalInt.of(1));

            assertThat(catalog.revisions()).containsOnlyKeys(number == 6 ? List.of(6) : List.of(1, 2, number));
        }
    }

    @Test
    void oldBackupsOutlastARestoreAndThenGoOnlyAsKeepSays() throws IOException {
        add(1);
        add(2);
        long past = 1_000_000L << Integer.SIZE;
        List<List<Integer>> kept = List.of(List.of(1, 2, 3), List.of(1, 2, 3, 4), List.of(3, 4, 5));
        for (int number = 3; number <= 5; number++) {
            long begun = Mending.beganMillis(past)
                    + Duration.ofDays(number == 5 ? 31 : 1).toMillis();
            BackupManifest backup = manifest(number, past, begun);
            assertThat(catalog.add(backup)).isTrue();
            pruning.backupsBefore(backup, OptionalInt.of(3));

            assertThat(catalog.revisions()).containsOnlyKeys(kept.get(number - 3));
        }
    }

    @Test
    void aCommandThatIsNotToldKeepsAsManyAsTheLastThatWas() throws IOException {
        pruning.backupsBefore(add(1), OptionalInt.of(3));
        for (int number = 2; number <= 4; number++) {
            pruning.backupsBefore(add(number), OptionalInt.empty());
        }

        assertThat(catalog.revisions()).containsOnlyKeys(2, 3, 4);
    }

    @Test
    void ofTwoCommandsOnlyTheFirstAddsABackup() throws IOException {
        BackupManifest first = add(1);
        assertThat(catalog.add(first)).isFalse();

        pruning.backupsBefore(add(2), OptionalInt.of(1));
        assertThat(catalog.add(first)).isFalse();
    }

    private BackupManifest verify() throws IOException {
        return catalog.read(null, backup -> catalog.verify(backup, FileCheck.Pace.FULL_SPEED))
                .backup();
    }

    private BackupManifest add(int number, Piece... pieces) throws IOException {
        BackupManifest backup = manifest(number, 0, 0, pieces);
        assertThat(catalog.add(backup)).isTrue();
        return backup;
    }

    private BackupManifest manifest(int number, long past, long begun, Piece... pieces) throws IOException {
        return new BackupManifest(
                number,
                0,
                "4",
                new BackupManifest.Shape(1, 1, 1),
                begun,
                past,
                List.of(copy(pieces)),
                orders(number, 0, "none"));
    }

    private BackupManifest revise(BackupManifest latest, String discards) throws IOException {
        BackupManifest.Orders orders = orders(latest.number(), latest.revision() + 1, discards);
        assertThat(catalog.revise(latest, orders)).isTrue();
        pruning.revisionsBefore(latest.withOrders(orders));
        return latest.withOrders(orders);
    }

    private BackupManifest.Orders orders(int number, int revision, String discards) throws IOException {
        String mark = "ledger " + revision + " 1 " + discards;
        return new BackupManifest.Orders(0, mark, copy(piece(BackupList.ordersPrefix(number, revision), "ledger")));
    }

    private static BackupManifest.Copy copy(Piece... pieces) {
        return new BackupManifest.Copy(
                "host:1", 1, 2, 3, List.of(new BackupManifest.File("log", "identity", List.of(pieces))));
    }

    private Piece piece(String prefix, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        Piece piece = new Piece(prefix + Piece.digest(bytes), bytes.length);
        place.write(piece.name(), bytes);
        return piece;
    }
}
