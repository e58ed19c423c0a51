package dev.knotwork.net;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.WARNING;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.FrameBudget;
import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Intake;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WireException;
import dev.knotwork.protocol.WireReader;
import dev.knotwork.protocol.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A link over one TLS socket: it gathers messages into frames, hands on those that arrive, and watches for silence. */
final class SocketLink implements Link, SocketEvents {
    static final int FULL_FRAME = FrameDraft.FULL_BYTES;

    /** A frame of this size costs by the byte, so it gains nothing by waiting beyond the present turn. */
    static final int AMPLE_FRAME = 48 * 1024;

    static final int MAX_MESSAGE = 32 << 20;

    /** Room for a full frame and the largest job several times over, yet little enough for any hub to decode. */
    static final int MAX_CLIENT_FRAME = 4 << 20;

    /** Longer than anyone waits, and short enough to add to a time. */
    private static final long FOREVER = Long.MAX_VALUE / 4;

    private static final long NEVER = Long.MAX_VALUE;

    private final SocketLoop loop;
    private final Hello hello;
    private final String peer;
    private final Frames incoming = new Frames(this::receive);
    private final Intake intake;
    private @Nullable Channel channel;
    private boolean open;
    private boolean closed;

    private final FrameDraft frame = new FrameDraft(Frames.HEADER);

    private long frameDeadline = NEVER;
    private FrameBudget budget = FrameBudget.unlimited();
    private long pace;
    private long lastFrame = -FOREVER;
    private long lastWrite;
    private long carried;
    private long carriedAtSweep;

    /** On the loop's {@link SocketLoop#attentive} clock, once the link has opened. */
    private long lastHeard = NEVER;

    /** When a dial sent its first packet, until the other process answers. It is on the same clock. */
    private long dialledAt = NEVER;

    /** Whether the other machine has answered the dial. */
    private boolean reached;

    /** As of the last sweep. */
    private long unreachable;

    /** Whether the loop has it in its list of links with something to send. */
    boolean listed;

    SocketLink(SocketLoop loop, Hello hello, String peer) {
        this.loop = loop;
        this.hello = hello;
        this.peer = peer;
        this.intake = new Intake(
                this,
                frame,
                () -> !closed && !loop.hasFailed(),
                batch -> loop.endpoint().received(this, batch));
        intake.waitIn(loop.lines(), this::handOn);
        incoming.limit(FULL_FRAME + MAX_MESSAGE);
    }

    /** Gives it the socket to close with it, though the greeting on that is still to come. */
    void attach(Channel socket) {
        channel = socket;
    }

    /** The dial's first packet is on its way. */
    void dialled() {
        dialledAt = loop.attentive();
    }

    /** The other machine has answered it. */
    void reached() {
        reached = true;
    }

    /** So has the other process. */
    void answered() {
        dialledAt = NEVER;
    }

    /** Opens the accepting end. */
    void welcome(Channel socket, Handoff handoff) {
        int limit = hello.role() == Hello.Role.CLIENT ? MAX_CLIENT_FRAME : FULL_FRAME + MAX_MESSAGE;
        incoming.limit(limit);
        intake.holdUpTo(limit);
        attach(socket);
        handoff.passTo(this);
        write(new WireWriter(Frames.HEADER), Level.inForce(), loop.now());
        open();
    }

    /** Tells the endpoint that the greeting is done. */
    void open() {
        open = true;
        budget = loop.budgetOf(hello, Objects.requireNonNull(channel));
        lastHeard = loop.attentive();
        lastWrite = loop.now();
        try {
            loop.endpoint().opened(this);
        } catch (RuntimeException | Error e) {
            failed(e);
        }
    }

    boolean isOpen() {
        return open;
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public boolean isBackedUp() {
        return open && channel != null && !channel.isWritable();
    }

    @Override
    public long carriedBytes() {
        return carried;
    }

    @Override
    public Hello hello() {
        return hello;
    }

    @Override
    public long patience() {
        return intake.patience();
    }

    @Override
    public long quietNanos() {
        if (lastHeard != NEVER) {
            return loop.attentive() - lastHeard;
        }
        return dialledAt == NEVER ? 0 : loop.attentive() - dialledAt;
    }

    @Override
    public long unreachableNanos() {
        return lastHeard == NEVER && !reached ? quietNanos() : Math.min(unreachable, quietNanos());
    }

    @Override
    public void speak(int level) {
        frame.speak(Math.min(level, Level.newest()));
    }

    @Override
    public void pace(long nanos) {
        pace = Math.clamp(nanos, 0, FOREVER);
        hurry(NEVER);
    }

    @Override
    public void send(Message message, long patienceNanos) {
        if (!maySend()) {
            return;
        }
        int start = frame.bytes().size();
        long urgency = frame.urgency();
        frame.add(message, patienceNanos);
        if (frame.bytes().size() - start > MAX_MESSAGE) {
            abort(
                    WARNING,
                    "a " + message.getClass().getSimpleName() + " is over the limit of " + MAX_MESSAGE + " bytes");
            return;
        }
        queued(urgency);
    }

    @Override
    public void sendEncoded(byte[] bytes, int start, int end, long patienceNanos) {
        if (maySend()) {
            long urgency = frame.urgency();
            frame.add(bytes, start, end, patienceNanos);
            queued(urgency);
        }
    }

    private boolean maySend() {
        if (!open && !closed) {
            throw new IllegalStateException("The link to " + peer + " has not opened yet");
        }
        return open;
    }

    /** A message has joined the frame. */
    private void queued(long urgencyBefore) {
        // A later message with no less patience has a later deadline, so most need no look at the clock.
        if (frame.urgency() != urgencyBefore || frameDeadline == NEVER) {
            hurry(loop.now() + Math.min(frame.urgency(), FOREVER));
        }
        if (frame.isFull()) {
            flush(loop.now());
        } else if (frame.bytes().size() >= AMPLE_FRAME && frameDeadline > 0) {
            hurry(0);
        }
    }

    /** Sends the pending frame if its time has come. Returns when it will, or {@code Long.MAX_VALUE} for none. */
    long flushIfDue(long now) {
        if (due(now) <= now) {
            budget.spend(frame.urgency(), now);
            flush(now);
        }
        return due(now);
    }

    private long due(long now) {
        return Math.max(due(), budget.earliest(frame.urgency(), now));
    }

    private long due() {
        return Math.max(frameDeadline, lastFrame + pace);
    }

    private void hurry(long deadline) {
        if (!frame.isEmpty()) {
            frameDeadline = Math.min(frameDeadline, deadline);
            loop.flushBy(this, due());
        }
    }

    private void flush(long now) {
        if (!frame.isEmpty()) {
            lastFrame = now;
            write(frame.bytes(), frame.patience(), now);
            discardFrame();
        }
    }

    private void discardFrame() {
        frame.clear();
        frameDeadline = NEVER;
    }

    private void write(WireWriter bytes, long patience, long now) {
        if (channel != null) {
            lastWrite = now;
            carried += bytes.size();
            Frames.send(channel, bytes, patience);

            if (channel.isActive() && Buffers.isBackedUp(channel)) {
                abort(WARNING, peer + " is not reading what it is sent");
            }
        }
    }

    /** Sends an empty frame. */
    private void beat(long now) {
        write(new WireWriter(Frames.HEADER), 0, now);
    }

    /** Called a few times a second, just after the sockets have been read. */
    void sweep(long now) {
        if (!open) {
            return;
        }
        unreachable =
                channel != null && quietNanos() >= FailureTimes.LATE_NANOS ? Sockets.unacknowledgedNanos(channel) : 0;
        if (unreachableNanos() >= FailureTimes.UNREACHABLE_NANOS) {
            abort(peer + " has been silent for 2 seconds, and its machine cannot be reached");
            return;
        }
        if (quietNanos() >= FailureTimes.SILENCE_NANOS) {
            abort(peer + " has been silent for 4 seconds");
            return;
        }
        if (now - lastWrite >= FailureTimes.HEARTBEAT_NANOS) {
            beat(now);
        }
        // A busy link would only grow them again.
        if (carried - carriedAtSweep < Frames.KEPT_BYTES) {
            incoming.trim();
            frame.trim();
        }
        carriedAtSweep = carried;
    }

    void checkPeer() {
        if (open && channel != null) {
            PeerCheck.make(loop, this, channel);
        }
    }

    @Override
    public void close() {
        close("closed by this end");
    }

    void close(String reason) {
        if (!open) {
            abort(reason);
            return;
        }
        flush(loop.now());
        if (end(reason) && channel != null) {
            loop.linger(channel.close());
        }
    }

    /** Closes the socket of a loop that has ended, and tells nobody. */
    void abandon() {
        if (channel != null) {
            Sockets.abort(channel);
        }
    }

    /** Closes without sending anything more. */
    void abort(String reason) {
        if (end(reason) && channel != null) {
            Sockets.abort(channel);
        }
    }

    private void abort(System.Logger.Level level, String reason) {
        SocketLoop.log().log(level, "Closing the link with " + peer + ": " + reason);
        abort(reason);
    }

    private boolean end(String reason) {
        if (closed) {
            return false;
        }
        closed = true;
        open = false;
        discardFrame();
        intake.stop();
        loop.ended(this, reason);
        return true;
    }

    private void receive(long patience, byte[] bytes, int start, int end) {
        if (start == end) {
            return;
        }
        if (patience < intake.patience()) {
            frame.urge(patience);
            hurry(loop.now() + Math.min(patience, FOREVER));
        }
        intake.take(new WireReader(bytes, start, end), patience);
    }

    @Override
    public void writabilityChanged() {
        handOn();
    }

    private void handOn() {
        try {
            intake.handOn();
        } catch (RuntimeException | Error e) {
            failed(e);
        }
    }

    @Override
    public void read(ByteBuf bytes) {
        if (open && !loop.hasFailed()) {
            carried += bytes.readableBytes();
            incoming.feed(bytes);
        } else {
            bytes.release();
        }
    }

    /** Any bytes are a sign of life, so a slow link is not taken for a dead one. */
    @Override
    public void heard() {
        lastHeard = loop.attentive();
    }

    @Override
    public void tlsEvent(Object event) {
        if (event instanceof SslCloseCompletionEvent) {
            disconnected();
        }
    }

    @Override
    public void disconnected() {
        intake.finish();
        abort(peer + " closed the connection");
    }

    @Override
    public void failed(Throwable failure) {
        Throwable cause =
                failure instanceof DecoderException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof Error) {
            open = false;
            loop.fail(cause);
        } else if (cause instanceof IOException) {
            abort("lost " + peer + ": " + cause);
        } else if (cause instanceof WireException) {
            abort(WARNING, "malformed input: " + cause.getMessage());
        } else {
            SocketLoop.log().log(ERROR, "Closing the link with " + peer + ", whose input could not be handled", cause);
            close("its input could not be handled: " + cause);
        }
    }

    @Override
    public String toString() {
        return "link with " + peer;
    }
}
