package dev.knotwork.net;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import javax.net.ssl.SSLContext;

/** A caller on a blocking socket, which sends only what it is told to: no heartbeats, and bytes of any kind. */
final class RawPeer implements AutoCloseable {
    private final Socket socket;

    RawPeer(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(60_000);
    }

    static RawPeer plain(Address address) throws IOException {
        return new RawPeer(new Socket(address.host(), address.port()));
    }

    static RawPeer tls(Address address, SSLContext context) throws IOException {
        return new RawPeer(context.getSocketFactory().createSocket(address.host(), address.port()));
    }

    static RawPeer admitted(Node node, Hello hello) throws IOException {
        RawPeer peer = tls(node.address, node.credentials.sslContext());
        peer.write(frame(hello));
        if (peer.readFrame().length != 0) {
            throw new IOException("refused");
        }
        return peer;
    }

    static byte[] frame(Hello hello) {
        WireWriter out = new WireWriter(Frames.HEADER);
        Wire.writeHello(hello, out);
        return sealed(Arrays.copyOf(out.array(), out.size()));
    }

    static byte[] frame(Message message) {
        WireWriter out = new WireWriter(Frames.HEADER);
        Wire.write(message, out);
        return sealed(Arrays.copyOf(out.array(), out.size()));
    }

    static byte[] sealed(byte[] frame) {
        Frames.seal(frame, frame.length, 0);
        return frame;
    }

    void write(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    byte[] readFrame() throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        in.readInt();
        int length = in.readInt();
        in.readLong();
        return in.readNBytes(length);
    }

    /** Sends these bytes, and says whether the node then hangs up. */
    boolean isDroppedAfter(byte... bytes) {
        try {
            write(bytes);
            socket.getInputStream().readAllBytes();
            return true;
        } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
