package dev.knotwork.replication.link;

import dev.knotwork.replication.Group;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * A blocking TLS link between two coordinators, used by one thread at a time. It carries one request and then its
 * reply, which is any number of WORKING bytes and then OK and a body, or REFUSED and a reason.
 */
public final class Connection implements Closeable {
    /** What a request asks. */
    public enum Op {
        /** A {@code Report} on every group. */
        REPORT,
        VOTE,
        /** The reply is Ratis's, then the last index applied, and whether the member is resting from the lead. */
        APPEND,
        /** Stand for election now: the leader is handing over. */
        STAND,
        /** Sync a small file, to show that the disk is quick. */
        PROBE,
        /** The leader no longer has the entries that this member needs next. */
        BEHIND,
        /** See {@code CheckpointCopy}. */
        CHECKPOINT
    }

    /** The peer is there, and says no. The link stays usable. */
    public static final class RefusedException extends IOException {
        private static final long serialVersionUID = 1;

        public RefusedException(String why) {
            super(why);
        }
    }

    private static final int OK = 0;
    private static final int WORKING = 1;
    private static final int REFUSED = 2;
    private static final int TLS_RECORD_BYTES = 16 * 1024;
    private static final int SLICE_BYTES = 256 * 1024;
    private static final int MAX_MESSAGE_BYTES = 2 * Group.MAX_ENTRY_BYTES;

    public final DataInputStream in;
    public final DataOutputStream out;
    private final BatchingSocket plain;
    private volatile long activeNanos = System.nanoTime();
    private volatile boolean idle;

    Connection(BatchingSocket plain, SSLSocket tls) throws IOException {
        this.plain = plain;
        in = new DataInputStream(tls.getInputStream());
        out = new DataOutputStream(new BufferedOutputStream(tls.getOutputStream(), TLS_RECORD_BYTES));
    }

    /** Notes progress. {@link Transport} closes a link that makes none, since a blocked write has no timeout. */
    public void touch() {
        activeNanos = System.nanoTime();
        idle = false;
    }

    /** Notes that the link is between requests. */
    void rest() {
        touch();
        idle = true;
    }

    boolean isIdle() {
        return idle;
    }

    long quietMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - activeNanos);
    }

    public void request(Op op, String group, long cluster) throws IOException {
        touch();
        out.writeByte(op.ordinal());
        out.writeUTF(group);
        out.writeLong(cluster);
    }

    /** Sends the request, and returns when the body of its reply is next. */
    public void awaitReply(Runnable onWorking) throws IOException {
        flush();
        int status;
        while ((status = in.readByte()) == WORKING) {
            touch();
            onWorking.run();
        }
        touch();
        if (status != OK) {
            throw new RefusedException(in.readUTF());
        }
    }

    public void awaitReply() throws IOException {
        awaitReply(() -> {});
    }

    public void sayOk() throws IOException {
        out.writeByte(OK);
    }

    public void sayWorking() throws IOException {
        touch();
        out.writeByte(WORKING);
        flush();
    }

    public void flush() throws IOException {
        out.flush();
        plain.release();
    }

    /** Sends bulk data with few system calls, up to the next flush. Not for the handshake, which must not wait. */
    public void hold() {
        plain.hold();
    }

    void refuse(String why) throws IOException {
        out.writeByte(REFUSED);
        out.writeUTF(why);
    }

    public void write(MessageLite message) throws IOException {
        int size = message.getSerializedSize();
        hold();
        out.writeInt(size);
        CodedOutputStream coded = CodedOutputStream.newInstance(out, Math.min(size, 1024));
        message.writeTo(coded);
        coded.flush();
    }

    /** The message shares the bytes that were read, so entries are not copied again. */
    public <T> T read(Parser<T> parser) throws IOException {
        int size = in.readInt();
        if (size < 0 || size > MAX_MESSAGE_BYTES) {
            throw new IOException("A message of " + size + " bytes is over the limit of " + MAX_MESSAGE_BYTES);
        }
        byte[] bytes = new byte[size];
        for (int at = 0; at < size; at += SLICE_BYTES) {
            in.readFully(bytes, at, Math.min(SLICE_BYTES, size - at));
            touch();
        }
        CodedInputStream coded = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
        coded.enableAliasing(true);
        return parser.parseFrom(coded);
    }

    public boolean isClosed() {
        return plain.isClosed();
    }

    /** Closes the socket under TLS, which unlike TLS's own goodbye cannot block. Any thread may call it. */
    @Override
    public void close() {
        try {
            plain.close();
        } catch (IOException e) {
            // It is closed all the same.
        }
    }
}
