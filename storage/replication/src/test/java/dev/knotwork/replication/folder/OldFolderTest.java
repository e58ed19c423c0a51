package dev.knotwork.replication.folder;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Standing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a member can tell of its folder's age without any peer. */
class OldFolderTest {
    @TempDir
    Path root;

    private MemberFolder folder;
    private LogFiles log;

    @BeforeEach
    void join() throws IOException {
        start();
        vote(2);
    }

    @AfterEach
    void stop() throws IOException {
        log.close();
    }

    @Test
    void aPlainRestartIsIntact() throws IOException {
        append(1);
        assertThat(restart()).isEqualTo(Standing.INTACT);
        vote(3);
        assertThat(restart()).isEqualTo(Standing.INTACT);
    }

    @Test
    void anImageThatLacksAnEntryIsInDoubt() throws IOException {
        append(1);
        copyChanged("g", "image");
        append(2);
        copyChanged("image", "g");
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void anImageFromJustBeforeAPowerCutIsInDoubt() throws IOException {
        append(1);
        copyChanged("g", "image");
        append(2);
        copyChanged("marks-at-last-sync", "marks");
        copyChanged("image", "g");
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void aPowerCutThatSetsTheFoldersOwnMarkBackLeavesItIntact() throws IOException {
        append(1);
        copyChanged("g", "before");
        append(2);
        vote(3);
        append(3);
        Files.copy(root.resolve("before/synced"), root.resolve("g/synced"), REPLACE_EXISTING);
        assertThat(restart()).isEqualTo(Standing.INTACT);
    }

    @Test
    void aLogThatLosesItsEndInSuchAPowerCutIsInDoubt() throws IOException {
        append(1);
        copyChanged("g", "before");
        append(2);
        vote(3);
        copyChanged("before/entries", "g/entries");
        Files.copy(root.resolve("before/synced"), root.resolve("g/synced"), REPLACE_EXISTING);
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void aLogThatLosesItsEndIsInDoubtThoughTheOutsideMarkIsSetBackToo() throws IOException {
        append(1);
        copyChanged("g", "before");
        copyChanged("marks", "old-marks");
        append(2);
        copyChanged("before/entries", "g/entries");
        copyChanged("old-marks", "marks");
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void aLogThatWasCutIsIntact() throws IOException {
        append(1);
        append(2);
        append(3);
        append(2);
        assertThat(restart()).isEqualTo(Standing.INTACT);
    }

    @Test
    void anImageWithALongEnoughLogOfReplacedEntriesIsInDoubt() throws IOException {
        append(1);
        log.write(List.of(new Entry(2, 2, new byte[] {9}), new Entry(2, 3, new byte[] {9})));
        log.syncEntries();
        copyChanged("g", "image");
        append(2);
        copyChanged("image", "g");
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void anImageThatLacksOnlyAVoteAfterAnEntryIsInDoubt() throws IOException {
        append(1);
        log.write(List.of(new Entry(2, 2, new byte[] {9})));
        log.syncEntries();
        copyChanged("g", "image");
        vote(3);
        copyChanged("image", "g");
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void anImageThatLacksAVoteIsInDoubt() throws IOException {
        copyChanged("g", "image");
        vote(3);
        copyChanged("image", "g");
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void aBackupFromBeforeAStartIsInDoubtThoughItsMarkComesWithIt() throws IOException {
        copyChanged("g", "image");
        copyChanged("marks", "old-marks");
        restart();
        copyChanged("image", "g");
        copyChanged("old-marks", "marks");
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void aFolderThatWasOutOfUseForAStartIsInDoubt() throws IOException {
        Files.move(folder.path(), root.resolve("unmounted"));
        assertThat(restart()).isEqualTo(Standing.BLANK);
        Disk.deleteTree(folder.path());
        Files.move(root.resolve("unmounted"), folder.path());
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void aMemberThatCanKeepNoMarkRunsAndIsInDoubtAtEachStart() throws IOException {
        Disk.deleteTree(root.resolve("marks"));
        Files.createFile(root.resolve("marks"));
        append(1);
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
        vote(3);
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    @Test
    void anInstallThatFailsBetweenItsRenamesKeepsTheOldFolder() throws IOException {
        append(1);
        folder.createIncomingState();
        Files.move(folder.path(), root.resolve("g.outgoing"));
        folder.discardIncoming();

        assertThat(restart()).isEqualTo(Standing.INTACT);
    }

    @Test
    void aFolderThatWasOpenToOtherUsersIsClosed() throws IOException {
        Files.setPosixFilePermissions(folder.path(), PosixFilePermissions.fromString("rwxr-xr-x"));
        assertThat(restart()).isEqualTo(Standing.INTACT);
        assertThat(Files.getPosixFilePermissions(folder.path()))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    /** As Kubernetes does to a volume for {@code fsGroup}. */
    @Test
    void aChangeOfEveryFilesModeAndOwnerIsNoLoss() throws IOException {
        append(1);
        for (int start = 0; start < 2; start++) {
            Path anchor = folder.path().resolve("anchor");
            Object changed = Files.getAttribute(anchor, "unix:ctime");
            assumeFalse(Anchor.in(folder.path()).birth().isEmpty(), "This file system keeps no times of birth");
            while (changed.equals(Files.getAttribute(anchor, "unix:ctime"))) {
                for (Path file : Disk.tree(folder.path())) {
                    Files.setOwner(file, Files.getOwner(file));
                    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxrwx---"));
                }
            }
            assertThat(restart()).isEqualTo(Standing.INTACT);
        }
    }

    @Test
    void aTouchedAnchorMarksACopy() throws IOException {
        Path anchor = folder.path().resolve("anchor");
        Object changed = Files.getAttribute(anchor, "unix:ctime");
        while (changed.equals(Files.getAttribute(anchor, "unix:ctime"))) {
            Files.setLastModifiedTime(anchor, FileTime.from(Instant.now()));
        }
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    /** As {@code cp -a} does, which keeps the files that are there and gives them the old times. */
    @Test
    void aBackupThatIsWrittenIntoTheSameFilesIsInDoubtThoughItsMarkComesWithIt() throws Exception {
        copyChanged("g", "image");
        copyChanged("marks", "old-marks");
        restart();
        assertThat(new ProcessBuilder("cp", "-a", root + "/image/.", root + "/g")
                        .start()
                        .waitFor())
                .isZero();
        copyChanged("old-marks", "marks");
        assertThat(restart()).isEqualTo(Standing.DOUBTFUL);
    }

    private Standing restart() throws IOException {
        log.close();
        return start();
    }

    private Standing start() throws IOException {
        folder = new MemberFolder(root.resolve("g"), 3, true, new OutsideMark(root.resolve("marks"), "g"));
        MemberFolder.Loaded loaded = folder.load(1 << 20, _ -> copyChanged("marks", "marks-at-last-sync"));
        log = loaded.log();
        return loaded.stored().state().standing();
    }

    private void vote(long term) throws IOException {
        folder.save(new HardState(7, Standing.INTACT, term, 0, Position.FOUNDING, List.of(1L, 1L, 1L)));
    }

    private void append(long index) throws IOException {
        log.write(List.of(new Entry(2, index, new byte[] {1})));
        log.sync();
    }

    /** Like rsync, it leaves a file alone if its content and its time are the same. */
    private void copyChanged(String from, String to) throws IOException {
        for (Path file : Disk.tree(root.resolve(from))) {
            Path copy = root.resolve(to).resolve(root.resolve(from).relativize(file));
            if (Files.isDirectory(file)) {
                Files.createDirectories(copy);
            } else if (!Files.exists(copy)
                    || Files.mismatch(file, copy) >= 0
                    || Files.getLastModifiedTime(file).toMillis()
                            != Files.getLastModifiedTime(copy).toMillis()) {
                Files.copy(file, copy, REPLACE_EXISTING, COPY_ATTRIBUTES);
            }
        }
    }
}
