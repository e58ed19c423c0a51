package dev.knotwork.faults.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/**
 * One line of a record. Times are milliseconds on the wall clock, so machines need clocks that roughly agree.
 *
 * @param since when the request that it is about was made
 * @param request names one top-level request, or is empty
 * @param call names the function and its argument, or is empty
 * @param text a value, or a message
 */
public record Event(long at, Type type, long since, String request, String call, String text) {
    public enum Type {
        /** The load began. The text is the workload's world. */
        BEGAN,
        SENT,
        ACCEPTED,
        /** A request ended in a busy error. */
        REFUSED,
        /** A request, or with no request a re-read, ended in another error of the system's own. */
        FAILED,
        /** A request ended in the error that its function is meant to end in, and that must not be saved. */
        ERRED,
        /** A client was about to cancel the run that an accepted call belongs to. */
        CANCELLED,
        /** A client closed its connection on purpose, without waiting for an accepted call. */
        ABANDONED,
        /** A client, or with no request a parent, was given a value. */
        RECEIVED,
        /** A value was fetched again after the load. */
        REREAD,
        /** A function's body began. */
        STARTED,
        /** A function's body was about to return a value. */
        MADE,
        /** A long body was still running. */
        ALIVE,
        /** More parents waited in one worker than ever before. The text is their number, and its name. */
        PARKED,
        /** A client was told why it waits. */
        TOLD,
        /** Something was done to the cluster. */
        FAULT,
        /** A node was about to be frozen, too briefly to be given up. */
        PAUSED,
        /** A coordinator's disk has less room than its reserve, and will for some seconds. */
        LOW_DISK,
        /** Results were forgotten. The text has the time of the cut, and the time when the command began. */
        FORGOT,
        /** A backup that began at {@code since} was finished. The text is its number. */
        BACKED_UP,
        /** A {@code forget} that keeps first answers was finished, and so excuses nothing. The text is what it printed. */
        FREED,
        /** Every coordinator's folder was about to be replaced from a backup that began at {@code since}. */
        RESTORED,
        /** From now on, a majority of coordinators with a worker may be lacking. */
        OUTAGE,
        /** From now on, every majority of coordinators may have a slow disk. Calls may be slow, but must not stop. */
        SLOWED,
        /** Every group had a leader. It is noted only while disks are slow. */
        LED,
        /** The outage or the slowness is over. */
        HEALED
    }

    private static final String VERSION = "1";
    private static final int FIELDS = 8;

    public boolean isReceipt() {
        return type == Type.RECEIVED || type == Type.REREAD;
    }

    String toLine() {
        String body = String.join(
                "\t",
                VERSION,
                Long.toString(at),
                type.name(),
                Long.toString(since),
                request,
                call,
                text.replace('\t', ' ').replace('\n', ' ').replace('\r', ' '));
        return body + "\t" + checksum(body) + "\n";
    }

    /** @throws IllegalArgumentException if the line is damaged, or of another version */
    static Event parse(String line) {
        String[] fields = line.split("\t", -1);
        if (fields.length != FIELDS
                || !fields[0].equals(VERSION)
                || !fields[7].equals(checksum(line.substring(0, line.lastIndexOf('\t'))))) {
            throw new IllegalArgumentException("it is damaged, or not of version " + VERSION);
        }
        return new Event(
                Long.parseLong(fields[1]),
                Type.valueOf(fields[2]),
                Long.parseLong(fields[3]),
                fields[4],
                fields[5],
                fields[6]);
    }

    private static String checksum(String body) {
        CRC32C crc = new CRC32C();
        crc.update(body.getBytes(UTF_8));
        return Long.toHexString(crc.getValue());
    }
}
