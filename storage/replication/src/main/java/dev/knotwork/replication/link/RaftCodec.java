package dev.knotwork.replication.link;

import dev.knotwork.replication.Group;
import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Message;
import dev.knotwork.replication.raft.Message.Accepted;
import dev.knotwork.replication.raft.Message.Append;
import dev.knotwork.replication.raft.Message.Deposed;
import dev.knotwork.replication.raft.Message.Envelope;
import dev.knotwork.replication.raft.Message.Rejected;
import dev.knotwork.replication.raft.Message.Report;
import dev.knotwork.replication.raft.Message.StandNow;
import dev.knotwork.replication.raft.Message.Survey;
import dev.knotwork.replication.raft.Message.Vote;
import dev.knotwork.replication.raft.Message.VoteRequest;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Progress;
import dev.knotwork.replication.raft.Standing;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Raft's messages on a link. A changed one takes a new letter, and is sent only once its level is in force. */
public final class RaftCodec {
    private static final int MAX_APPEND_BYTES = 2 * Group.MAX_ENTRY_BYTES;
    private static final int MAX_APPEND_ENTRIES = 1 << 16;

    /** Takes the place of the size of an entry whose data is left out. */
    private static final int HEADER_ONLY = -1;

    private RaftCodec() {}

    /** Writes what follows the start of a request. Every entry must have its data. */
    public static void write(Envelope envelope, Connection link, Packing packing) throws IOException {
        DataOutput out = link.out;
        out.writeLong(envelope.term());
        for (long incarnation : envelope.incarnations()) {
            out.writeLong(incarnation);
        }
        switch (envelope.message()) {
            case Survey _ -> out.writeByte('S');
            case StandNow _ -> out.writeByte('N');
            case Deposed _ -> out.writeByte('D');
            case Report report -> {
                out.writeByte('R');
                out.writeByte(report.standing().ordinal());
                write(report.last(), out);
                write(report.floor(), out);
            }
            case VoteRequest request -> {
                out.writeByte('Q');
                out.writeBoolean(request.trial());
                write(request.last(), out);
            }
            case Vote vote -> {
                out.writeByte('V');
                out.writeBoolean(vote.trial());
                out.writeBoolean(vote.granted());
            }
            case Accepted reply -> {
                out.writeByte('+');
                out.writeLong(reply.matched());
                out.writeLong(reply.progress().synced());
                out.writeLong(reply.progress().applied());
                out.writeBoolean(reply.resting());
                out.writeBoolean(reply.witness());
            }
            case Rejected reply -> {
                out.writeByte('-');
                out.writeLong(reply.previous());
                out.writeLong(reply.hint());
            }
            case Append append -> {
                out.writeByte('A');
                write(append.previous(), out);
                out.writeInt(append.entries().size());
                for (Entry entry : append.entries()) {
                    out.writeLong(entry.term);
                    out.writeInt(entry.headerOnly ? HEADER_ONLY : entry.size);
                    if (!entry.headerOnly) {
                        packing.write(Objects.requireNonNull(entry.data), link);
                    }
                    link.touch();
                }
                out.writeLong(append.commit());
                out.writeLong(append.everyoneHas());
                out.writeBoolean(append.earliest());
                write(append.settled(), out);
                out.writeBoolean(append.steady());
            }
        }
    }

    public static Envelope read(Connection link, long cluster, int members, Packing packing) throws IOException {
        DataInput in = link.in;
        long term = in.readLong();
        List<Long> incarnations = new ArrayList<>(members);
        while (incarnations.size() < members) {
            incarnations.add(in.readLong());
        }
        Message message = switch (in.readByte()) {
            case 'S' -> new Survey();
            case 'N' -> new StandNow();
            case 'D' -> new Deposed();
            case 'R' -> new Report(readStanding(in), readPosition(in), readPosition(in));
            case 'Q' -> new VoteRequest(in.readBoolean(), readPosition(in));
            case 'V' -> new Vote(in.readBoolean(), in.readBoolean());
            case '+' ->
                new Accepted(
                        in.readLong(), new Progress(in.readLong(), in.readLong()), in.readBoolean(), in.readBoolean());
            case '-' -> new Rejected(in.readLong(), in.readLong());
            case 'A' -> readAppend(link, packing);
            default -> throw new IOException("A message is of an unknown kind");
        };
        return new Envelope(cluster, term, incarnations, message);
    }

    public static void write(Position position, DataOutput out) throws IOException {
        out.writeLong(position.term());
        out.writeLong(position.index());
    }

    public static Position readPosition(DataInput in) throws IOException {
        return new Position(in.readLong(), in.readLong());
    }

    private static Append readAppend(Connection link, Packing packing) throws IOException {
        DataInput in = link.in;
        Position previous = readPosition(in);
        int count = within(in.readInt(), MAX_APPEND_ENTRIES);
        List<Entry> entries = new ArrayList<>(count);
        for (int room = MAX_APPEND_BYTES; entries.size() < count; ) {
            long term = in.readLong();
            long index = previous.index() + 1 + entries.size();
            int size = in.readInt();
            if (size == HEADER_ONLY) {
                entries.add(Entry.headerOnly(term, index));
                continue;
            }
            byte[] data = packing.read(link, within(size, room));
            link.touch();
            room -= data.length;
            entries.add(new Entry(term, index, data));
        }
        return new Append(
                previous, entries, in.readLong(), in.readLong(), in.readBoolean(), readPosition(in), in.readBoolean());
    }

    private static Standing readStanding(DataInput in) throws IOException {
        return Standing.values()[within(in.readByte(), Standing.values().length - 1)];
    }

    static int within(int number, int most) throws IOException {
        if (number < 0 || number > most) {
            throw new IOException("A message has " + number + " where the limit is " + most);
        }
        return number;
    }
}
