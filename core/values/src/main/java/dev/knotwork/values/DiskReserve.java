package dev.knotwork.values;

import java.nio.file.Path;

/** The part of a coordinator's disk that takes no new calls, and the size of log file that lets a {@code forget} fit in it. */
public final class DiskReserve {
    private static final long MOST_BYTES = 4L << 30;
    private static final int FILES = 4;
    private static final long LEAST_FILE_BYTES = 1 << 20;

    private DiskReserve() {}

    public static long of(long diskBytes) {
        return Math.min(diskBytes / 20, MOST_BYTES);
    }

    /** The part of that which accepted calls may not use either. It is kept for a {@code forget} or a {@code cancel}. */
    public static long ownPartOf(long diskBytes) {
        return of(diskBytes) / 4 * 3;
    }

    /**
     * What each of so many shards may save in a second, on a disk with this much free. Two such rations may be spent unseen, and a
     * small result takes twice its size. The last megabyte counts as none, so that the pause comes at some point.
     */
    public static long rationOf(long freeBytes, long diskBytes, int shards) {
        long spare = diskBytes <= 0 ? Long.MAX_VALUE : freeBytes - ownPartOf(diskBytes);
        return spare < 1 << 20 ? 0 : spare / 4 / shards;
    }

    /** A file is freed only once all that stays of it has been copied, so a small disk gets smaller files than usual. */
    public static long fileBytes(Path folder, long usual) {
        long diskBytes = folder.toFile().getTotalSpace();
        return diskBytes <= 0 ? usual : Math.min(usual, Math.max(LEAST_FILE_BYTES, of(diskBytes) / FILES));
    }
}
