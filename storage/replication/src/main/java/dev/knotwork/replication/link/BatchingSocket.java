package dev.knotwork.replication.link;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import org.jspecify.annotations.Nullable;

/** The socket under TLS. Left alone, the JDK makes one system call to send each 16 KB record, and two to read it. */
final class BatchingSocket extends Socket {
    private static final int BUFFER_BYTES = 128 * 1024;

    private @Nullable InputStream in;
    private @Nullable OutputStream out;
    private boolean holding;

    static final class Listener extends ServerSocket {
        Listener() throws IOException {}

        @Override
        public BatchingSocket accept() throws IOException {
            BatchingSocket socket = new BatchingSocket();
            implAccept(socket);
            return socket;
        }
    }

    /** Ignores TLS's flush after each record, until {@link #release}. */
    void hold() {
        holding = true;
    }

    void release() throws IOException {
        holding = false;
        getOutputStream().flush();
    }

    @Override
    public InputStream getInputStream() throws IOException {
        if (in == null) {
            in = new BufferedInputStream(super.getInputStream(), BUFFER_BYTES);
        }
        return in;
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
        if (out == null) {
            out = new BufferedOutputStream(super.getOutputStream(), BUFFER_BYTES) {
                @Override
                public synchronized void flush() throws IOException {
                    if (!holding) {
                        super.flush();
                    }
                }
            };
        }
        return out;
    }
}
