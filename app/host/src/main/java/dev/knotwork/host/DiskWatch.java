package dev.knotwork.host;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Notices that an attempt's disk is all but full. A {@code PrintWriter} or a tool may hide that a write has failed, and may then
 * free space. So this looks the more often the less is left, and gives up at a margin that takes a writer many looks to cross.
 * A disk can still be filled and freed between two looks, so {@code main} also {@linkplain MainSigns#metFullDisk tells} of a failed write.
 */
final class DiskWatch {
    private static final long MOST_MARGIN = 64L << 20;
    private static final int PROBE_BYTES = 4096;

    /** Faster than any disk's cache takes them. */
    private static final long BYTES_PER_NANO = 8;

    private final Path folder;
    private final FileStore disk;
    private final long margin;

    DiskWatch(Path folder) throws IOException {
        this.folder = folder;
        this.disk = Files.getFileStore(folder);
        this.margin = Math.min(MOST_MARGIN, disk.getTotalSpace() / 16);
    }

    /** Whether the exception that this thread is making is the kernel's word of a full disk. A {@code main}'s locale is C. */
    static boolean isFailedWrite(String message) {
        return (message.contains("No space left on device") || message.contains("Disk quota exceeded"))
                && StackWalker.getInstance()
                        .walk(frames -> frames.dropWhile(
                                        frame -> !frame.getMethodName().equals("<init>"))
                                .dropWhile(frame -> frame.getMethodName().equals("<init>"))
                                .limit(1)
                                .anyMatch(StackWalker.StackFrame::isNativeMethod));
    }

    /** Throws if there is no room. Only a write shows that a quota is spent, or that no more files can be made. */
    void probe() throws IOException {
        requireRoom();
        Files.delete(Files.write(folder.resolve("probe"), new byte[PROBE_BYTES]));
    }

    /** Ends only by throwing. */
    void watch() throws IOException {
        while (true) {
            LockSupport.parkNanos(Math.clamp(requireRoom() / BYTES_PER_NANO, 100_000, 100_000_000));
        }
    }

    private long requireRoom() throws IOException {
        long free = disk.getUsableSpace();
        if (free < margin) {
            throw new IOException("The disk of " + folder.getParent() + " is full.");
        }
        return free;
    }
}
