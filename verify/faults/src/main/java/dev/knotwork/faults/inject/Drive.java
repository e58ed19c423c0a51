package dev.knotwork.faults.inject;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's own disk. Its file system is in an image, and that image is on a second file system, the medium, whose
 * page cache stands for a drive's write cache. Faults strike the medium. So a stalled drive still takes writes but finishes
 * no sync, and a power loss drops both what the coordinator's kernel had not written and what the drive had not flushed.
 */
final class Drive {
    private static final long BYTES = 8L << 30;

    private final Path home;
    private final Path dir;
    private Mount medium;
    private Mount files;
    private @Nullable Process freezer;

    /** Makes an empty drive under {@code home}, and mounts it on {@code dir}. */
    Drive(Path home, Path dir) throws IOException, InterruptedException {
        this.home = Files.createDirectories(home);
        this.dir = dir;
        Mount.format(home.resolve("medium.img"), BYTES + (1L << 30));
        medium = mountMedium();
        Mount.format(image(), BYTES);
        files = mountFiles();
    }

    void stall() throws IOException {
        freezer = medium.freeze();
    }

    /** Lets a stalled drive do one write, since its loop device sends the medium one at a time. */
    void step() throws IOException {
        medium.admitWaitingWrites();
    }

    void resume() throws IOException, InterruptedException {
        Process process = freezer;
        if (process != null) {
            freezer = null;
            process.getOutputStream().close();
            if (process.waitFor() != 0) {
                throw new IOException(
                        "Cannot thaw " + home + ": " + process.inputReader().readLine());
            }
        }
    }

    void cutPower() throws IOException {
        medium.shutDown();
    }

    /** The coordinator must have gone. */
    void restorePower() throws IOException, InterruptedException {
        unmount();
        medium = mountMedium();
        files = mountFiles();
    }

    void unmount() throws IOException, InterruptedException {
        resume();
        files.unmount();
        medium.unmount();
    }

    /** The machine itself keeps its power, so the medium need not flush to it. */
    private Mount mountMedium() throws IOException, InterruptedException {
        return Mount.of(home.resolve("medium.img"), home.resolve("medium"), "noinit_itable,nobarrier");
    }

    private Mount mountFiles() throws IOException, InterruptedException {
        return Mount.of(image(), dir, "noinit_itable");
    }

    private Path image() {
        return home.resolve("medium/files.img");
    }
}
