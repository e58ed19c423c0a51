package dev.knotwork.replication.link;

import dev.knotwork.net.Credentials;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * A blocking TLS link between two coordinators, used by one thread at a time. It carries one request and then any
 * reply, which is OK and a body, or REFUSED and a reason.
 */
public final class Connection implements Closeable {
    /** What a request asks. */
    public enum Op {
        /** A message of Raft's, in the form of {@link RaftCodec}. It has no reply. */
        MESSAGE,
        /** Shows that the link is alive. */
        PING,
        /** Asks whether the member could stand in for a damaged peer. */
        CONDITION,
        /** Sync a small file, to show that the disk is quick. */
        PROBE,

        /** See {@code CheckpointCopy}. */
        CHECKPOINT,
        /** Names a file of the member's checkpoint that arrived damaged. */
        SUSPECT,
        /** Asks a witness to copy the state, of about so many bytes, so that the sender may give up its own. */
        STAND_IN,
        /** Asks how full the member's machine is. */
        LOAD
    }

    /** The peer is there, and says no. The link stays usable. */
    public static final class RefusedException extends IOException {
        private static final long serialVersionUID = 1;

        public RefusedException(String why) {
            super(why);
        }
    }

    private static final int OK = 0;

    private static final int REFUSED = 2;
    private static final int TLS_RECORD_BYTES = 16 * 1024;

    public final DataInputStream in;
    public final DataOutputStream out;
    private final SSLSocket tls;
    private final BatchingSocket plain;
    private volatile long activeNanos = System.nanoTime();
    private volatile boolean idle;
    private volatile @Nullable SSLSession admitted;
    private byte[] scratch = {};

    Connection(BatchingSocket plain, SSLSocket tls) throws IOException {
        this.plain = plain;
        this.tls = tls;
        in = new DataInputStream(tls.getInputStream());
        out = new DataOutputStream(new BufferedOutputStream(tls.getOutputStream(), TLS_RECORD_BYTES));
    }

    /** Call it once the handshake is over. */
    void admit(Credentials credentials) throws SSLException {
        SSLSession session = tls.getSession();
        credentials.requireTrusted(session);
        admitted = session;
    }

    /** False once the certificate with which it was admitted has run out, or its authority has been dropped. */
    boolean isTrustedBy(Credentials credentials) {
        SSLSession session = admitted;
        try {
            if (session != null) {
                credentials.requireTrusted(session);
            }
            return true;
        } catch (SSLException _) {
            return false;
        }
    }

    /** Notes progress. {@link Transport} closes a link that makes none, since a blocked write has no timeout. */
    public void touch() {
        activeNanos = System.nanoTime();
        idle = false;
    }

    /** Notes that the link is between requests. */
    public void rest() {
        touch();
        idle = true;
    }

    /** An array of at least this length, which serves again at the next call. */
    byte[] scratch(int bytes) {
        if (scratch.length < bytes) {
            scratch = new byte[bytes + bytes / 4];
        }
        return scratch;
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
    public void awaitReply() throws IOException {
        flush();
        int status = in.readByte();
        touch();
        if (status != OK) {
            throw new RefusedException(in.readUTF());
        }
    }

    public void sayOk() throws IOException {
        out.writeByte(OK);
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
