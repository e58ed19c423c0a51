package dev.knotwork.coordinator.control;

import dev.knotwork.replication.Group;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One change to the {@link Ledger}. Each sets something outright, so applying an entry twice does no harm.
 *
 * <p>An entry is a version byte, any number of changes, and a CRC-32C of both.
 */
sealed interface Change {
    /** Formats 3 to 5 only add to format 2, so all are read alike. */
    byte VERSION = 5;

    byte OLDEST_VERSION = 2;

    /** The most bytes of changes in one entry. */
    int MAX_BYTES = Group.MAX_ENTRY_BYTES - 16;

    /** The run that it concerns, or 0. */
    default long run() {
        return 0;
    }

    /**
     * What is kept of a run beside its jobs. Cancelling it drops them.
     *
     * @param accepted how many calls in all
     * @param lastJob the highest job counted in that
     * @param dropped how many of them were unfinished when it was cancelled
     * @param nanos how long it had run when this was written
     */
    record Header(
            long run,
            String name,
            String user,
            long accepted,
            long lastJob,
            boolean cancelled,
            long dropped,
            long nanos)
            implements Change {}

    /** @param calls as {@link PackedTasks} encodes them */
    record Added(long run, long job, byte[] calls) implements Change {}

    record Finished(long run, long job) implements Change {}

    /** A run was cancelled, and its client may not know. This outlasts the run's header. */
    record Cancelled(long run) implements Change {}

    /** @param json a run's {@link RunDetails}. It follows the run's header. */
    record Details(long run, byte[] json) implements Change {}

    /**
     * One of a run's records that change apart from each other. It replaces the last of its kind and key.
     *
     * @param key a job, a source of figures in the {@link Tally}, or 0 for the log
     */
    record Part(long run, Kind kind, long key, byte[] bytes) implements Change {
        /** No job has this number. Earlier builds pass over such a part, so a profile needs no new format. */
        private static final long PROFILE = -1;

        static Part ofProfile(long run, byte[] json) {
            return new Part(run, Kind.ANSWERED, PROFILE, json);
        }

        boolean isProfile() {
            return kind == Kind.ANSWERED && key == PROFILE;
        }

        /** Their order is part of the format. */
        enum Kind {
            /** Which calls of an unfinished job have been answered, as the bytes of a {@code BitSet}. */
            ANSWERED,
            USAGE,
            LOG,
            /** Which of the answered calls were withdrawn, in the same form. */
            WITHDRAWN,
            /** A run's {@link Returns}. */
            RETURNS
        }
    }

    /** @param json a {@link Submission}, or nothing once it is forgotten */
    record Submitted(long run, byte[] json) implements Change {}

    /** @param json the workers that are there and those that are lost: see {@link LostWorkers} */
    record Workers(byte[] json) implements Change {}

    /** @param json the names of the separate hubs that a new leader should expect: see {@link LostHubs} */
    record Hubs(byte[] json) implements Change {}

    /** A coordinator's name, so that it can be named while it is down. */
    record Name(String address, String name) implements Change {}

    /** A census has succeeded. */
    record Epoch(long number) implements Change {}

    record CensusBegun(long number) implements Change {}

    /** The standing rule for how long results are kept, or 0 for no rule. */
    record Retention(long seconds) implements Change {}

    /** So many stripes are in use, unless more are already. */
    record StripesInUse(int count) implements Change {}

    /** A function's saved results are dropped: see {@link SaltBook}. */
    record Salt(String function, long number) implements Change {}

    /** One row of the {@link UserTables}. It replaces the last of its table and key. */
    record Row(String table, String key, byte[] json) implements Change {}

    /** No less than what it adds to an entry. */
    default int size() {
        return switch (this) {
            case Header header ->
                64 + 3 * (header.name().length() + header.user().length());
            case Added added -> 24 + added.calls().length;
            case Details details -> 24 + details.json().length;
            case Submitted submitted -> 24 + submitted.json().length;
            case Part part -> 24 + part.bytes().length;
            case Workers workers -> 24 + workers.json().length;
            case Hubs hubs -> 24 + hubs.json().length;
            case Name name -> 24 + 3 * (name.address().length() + name.name().length());
            case Row row -> 24 + 3 * (row.table().length() + row.key().length()) + row.json().length;
            case Salt salt -> 24 + 3 * salt.function().length();
            case Finished _, Cancelled _, Epoch _, CensusBegun _, Retention _, StripesInUse _ -> 24;
        };
    }

    static byte[] toEntry(List<Change> changes) {
        ByteBuffer out =
                ByteBuffer.allocate(16 + changes.stream().mapToInt(Change::size).sum());
        out.put(VERSION);
        for (Change change : changes) {
            out.putLong(change.run());
            switch (change) {
                case Header header -> {
                    out.put((byte) 'H').putLong(header.accepted()).putLong(header.lastJob());
                    out.put((byte) (header.cancelled() ? 1 : 0))
                            .putLong(header.dropped())
                            .putLong(header.nanos());
                    PackedTasks.putText(out, header.name());
                    PackedTasks.putText(out, header.user());
                }
                case Added added -> PackedTasks.putBytes(out.put((byte) 'A').putLong(added.job()), added.calls());
                case Finished finished -> out.put((byte) 'F').putLong(finished.job());
                case Submitted submitted -> PackedTasks.putBytes(out.put((byte) 'J'), submitted.json());
                case Cancelled _ -> out.put((byte) 'C');
                case Salt salt -> {
                    PackedTasks.putText(out.put((byte) 'S'), salt.function());
                    out.putLong(salt.number());
                }
                case Row row -> {
                    PackedTasks.putText(out.put((byte) 'K'), row.table());
                    PackedTasks.putText(out, row.key());
                    PackedTasks.putBytes(out, row.json());
                }
                case Details details -> PackedTasks.putBytes(out.put((byte) 'D'), details.json());
                case Part part ->
                    PackedTasks.putBytes(
                            out.put((byte) 'P')
                                    .put((byte) part.kind().ordinal())
                                    .putLong(part.key()),
                            part.bytes());
                case Workers workers -> PackedTasks.putBytes(out.put((byte) 'W'), workers.json());
                case Hubs hubs -> PackedTasks.putBytes(out.put((byte) 'L'), hubs.json());
                case Name name -> {
                    PackedTasks.putText(out.put((byte) 'N'), name.address());
                    PackedTasks.putText(out, name.name());
                }
                case CensusBegun begun -> out.put((byte) 'B').putLong(begun.number());
                case Retention rule -> out.put((byte) 'R').putLong(rule.seconds());
                case StripesInUse stripes -> out.put((byte) 'U').putInt(stripes.count());
                case Epoch epoch -> out.put((byte) 'E').putLong(epoch.number());
            }
        }
        out.putInt(checksum(out.slice(0, out.position())));
        return Arrays.copyOf(out.array(), out.position());
    }

    static List<Change> fromEntry(ByteBuffer entry) throws IOException {
        int length = entry.remaining() - Integer.BYTES;
        ByteBuffer in = entry.slice(entry.position(), Math.max(0, length));
        if (length < 1 || checksum(in.slice()) != entry.getInt(entry.position() + length)) {
            throw new DamagedDataException("An entry of the control log is corrupt.");
        }
        byte version = in.get();
        if (version < OLDEST_VERSION || version > VERSION) {
            throw new IOException(
                    "The control log has format " + version + ", and this release reads " + VERSION + ".");
        }
        List<Change> changes = new ArrayList<>();
        while (in.hasRemaining()) {
            changes.add(read(in));
        }
        return changes;
    }

    private static Change read(ByteBuffer in) throws IOException {
        long run = in.getLong();
        return switch (in.get()) {
            case 'H' -> {
                long accepted = in.getLong();
                long lastJob = in.getLong();
                boolean cancelled = in.get() != 0;
                long dropped = in.getLong();
                long nanos = in.getLong();
                yield new Header(
                        run,
                        PackedTasks.getText(in),
                        PackedTasks.getText(in),
                        accepted,
                        lastJob,
                        cancelled,
                        dropped,
                        nanos);
            }
            case 'A' -> new Added(run, in.getLong(), PackedTasks.getBytes(in));
            case 'F' -> new Finished(run, in.getLong());
            case 'J' -> new Submitted(run, PackedTasks.getBytes(in));
            case 'C' -> new Cancelled(run);
            case 'S' -> new Salt(PackedTasks.getText(in), in.getLong());
            case 'K' -> new Row(PackedTasks.getText(in), PackedTasks.getText(in), PackedTasks.getBytes(in));
            case 'D' -> new Details(run, PackedTasks.getBytes(in));
            case 'P' -> new Part(run, Part.Kind.values()[in.get()], in.getLong(), PackedTasks.getBytes(in));
            case 'W' -> new Workers(PackedTasks.getBytes(in));
            case 'L' -> new Hubs(PackedTasks.getBytes(in));
            case 'N' -> new Name(PackedTasks.getText(in), PackedTasks.getText(in));
            case 'B' -> new CensusBegun(in.getLong());
            case 'R' -> new Retention(in.getLong());
            case 'U' -> new StripesInUse(in.getInt());
            case 'E' -> new Epoch(in.getLong());
            default -> throw new IOException("An entry of the control log holds a change of an unknown kind.");
        };
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
