package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Intake;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.TrunkMessage;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import dev.knotwork.protocol.WireReader;

/** One end of a link within a trunk. What it is sent joins the trunk as the turn ends, and waits for company there. */
abstract class TrunkLane implements Link {

    final long number;
    private final Lanes lanes;
    private final Hello hello;
    private final Intake intake;
    private final FrameDraft unsent = new FrameDraft(0);
    private boolean open;
    private boolean closed;

    /** Whether it is among those that wait for a hub's next round. */
    boolean awaitsRound;

    private boolean isListed;

    TrunkLane(Lanes lanes, long number, Hello hello, int mostHeldBytes) {
        this.lanes = lanes;
        this.number = number;
        this.hello = hello;
        intake = new Intake(this, unsent, () -> open, batch -> lanes.role().received(this, batch));
        intake.holdUpTo(mostHeldBytes);
        intake.waitIn(lanes.loop.lines(), this::handOn);
    }

    /** Sends on the trunk. */
    abstract void post(TrunkMessage message, long patience);

    /** Tells the other end that this one has closed. */
    abstract void hangUp();

    /** Calls {@link Intake#handOn}, and deals with what that throws. */
    abstract void handOn();

    final void open() {
        if (!open && !closed) {
            open = true;
            lanes.role().opened(this);
        }
    }

    final void receive(LaneFrame frame) {
        if (open) {
            intake.take(new WireReader(frame.messages(), 0, frame.messages().length), Math.max(0, frame.patience()));
        }
    }

    final Intake intake() {
        return intake;
    }

    @Override
    public final Hello hello() {
        return hello;
    }

    @Override
    public final long patience() {
        return intake.patience();
    }

    @Override
    public final void pace(long nanos) {
        throw new UnsupportedOperationException("A lane has the pace of its trunk");
    }

    @Override
    public final void send(Message message, long patienceNanos) {
        if (prepare()) {
            unsent.add(message, patienceNanos);
            flushIfFull();
        }
    }

    @Override
    public final void sendEncoded(byte[] bytes, int start, int end, long patienceNanos) {
        if (prepare()) {
            unsent.add(bytes, start, end, patienceNanos);
            flushIfFull();
        }
    }

    /** Returns whether a message may be sent. */
    private boolean prepare() {
        if (!open && !closed) {
            throw new IllegalStateException("The " + this + " has not opened yet");
        }
        if (open && !isListed) {
            isListed = true;
            lanes.flushSoon(this);
        }
        return open;
    }

    private void flushIfFull() {
        if (unsent.isFull()) {
            flush();
        }
    }

    /** The least patience of what is unsent. */
    final long urgency() {
        return unsent.urgency();
    }

    /** Keeps what is unsent beyond this turn, unless that is nothing or fills a packet. Returns whether it does. */
    final boolean keep() {
        isListed = false;
        return !unsent.isEmpty() && unsent.bytes().size() < Rounds.PACKET_BYTES;
    }

    final void flush() {
        flush(Long.MAX_VALUE);
    }

    /** @param mostPatience for the trunk. The other end is told the messages' own all the same. */
    final void flush(long mostPatience) {
        isListed = false;
        if (open && !unsent.isEmpty()) {
            post(
                    new LaneFrame(number, unsent.patience(), unsent.bytes().toArray()),
                    Math.min(unsent.urgency(), mostPatience));
            unsent.clear();
            unsent.trim();
        }
    }

    @Override
    public final void close() {
        if (!closed) {
            flush();
            end("closed by this end");
            hangUp();
        }
    }

    /** Closes without a word to the other end. */
    final void end(String reason) {
        if (!closed) {
            closed = true;
            open = false;
            intake.stop();
            lanes.loop.execute(() -> lanes.role().closed(this, reason));
        }
    }

    @Override
    public final String toString() {
        return "lane from " + hello.name() + " to shard " + hello.service();
    }
}
