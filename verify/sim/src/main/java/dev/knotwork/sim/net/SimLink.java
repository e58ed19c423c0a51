package dev.knotwork.sim.net;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.FrameBudget;
import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Intake;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.Stretch;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireReader;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a link. Messages go through the real encoding, in frames that keep to the rules of {@link Link}. */
public final class SimLink implements Link {

    private static final long CONNECT_NANOS = 1300 * MILLIS;
    private static final long FIRST_WORD_NANOS = 3 * SECONDS;
    private static final long NEVER = Long.MAX_VALUE;

    public final Node node;
    public final Machine remote;

    private final SimLoop loop;
    private final Hello hello;
    private final Pipe pipe;
    private final FrameDraft frame = new FrameDraft(0);
    private final Intake intake = new Intake(this, frame, this::isOpen, this::handOn);
    private final SectionKeys sections = new SectionKeys();
    private @Nullable SimLink peer;
    private long dialLimit = CONNECT_NANOS;
    private boolean open;
    private boolean closed;

    private FrameBudget budget = FrameBudget.unlimited();
    private long deadline = NEVER;

    private long pace;
    private long lastFrame = -SECONDS;
    private long lastWrite;
    private long lastHeard;
    private long unreachable;

    SimLink(SimLoop loop, Hello hello, Machine remote) {
        this.loop = loop;
        this.hello = hello;
        this.remote = remote;
        node = loop.node;
        pipe = new Pipe(node.network, node.machine, remote);
        lastHeard = node.attentive();
        loop.links.add(this);
        intake.waitIn(loop.lines(), intake::handOn);
    }

    void dial() {
        budget = hello.service() == Hello.TRUNK ? loop.trunkFrames : budget;
        pipe.send(() -> {
            if (closed || !remote.reaches(node.machine)) {
                return;
            }
            SimLoop server = remote.nodes.isEmpty()
                    ? null
                    : remote.nodes.getFirst().loops.get(hello.service());
            if (server == null) {
                loop.execute(() -> end("connection refused"));
            } else {
                dialLimit = FIRST_WORD_NANOS;
                server.execute(() -> new SimLink(server, hello, node.machine).accept(this));
            }
        });
    }

    private void accept(SimLink caller) {
        peer = caller;
        caller.peer = this;
        transmit(SimLink::open);
        open();
    }

    private void open() {
        open = true;
        lastWrite = loop.now();
        loop.endpoint().opened(this);
    }

    public boolean isOpen() {
        return open;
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
        return node.attentive() - lastHeard;
    }

    @Override
    public long unreachableNanos() {
        if (closed) {
            return unreachable;
        }
        if (!open) {
            return dialLimit == CONNECT_NANOS ? quietNanos() : 0;
        }
        return Math.min(quietNanos(), pipe.unacknowledgedNanos());
    }

    @Override
    public void pace(long nanos) {
        pace = nanos;
    }

    @Override
    public void send(Message meant, long patienceNanos) {
        if (!closed) {
            node.censor.apply(meant).forEach(message -> queue(message, patienceNanos));
        }
    }

    private void queue(Message message, long patienceNanos) {
        Violation.unless(open, () -> node + " sent " + message + " on a link that has not opened");
        if (message instanceof Section section) {
            sections.note(section);
        }
        eachWithin(message, false, plain -> node.network.taps.forEach(tap -> tap.sent(this, plain)));
        if (frame.isEmpty()) {
            loop.unflushed.add(this);
        }
        frame.add(message, patienceNanos);
        spendOnMessage();
        hurry(frame.urgency());
        if (frame.isFull()) {
            flush();
        }
    }

    /** A trunk only copies bytes. The role pays for their messages, in {@link LaneCosts}. */
    private void spendOnMessage() {
        loop.spend(hello.service() == Hello.TRUNK ? 0 : loop.costs().message());
    }

    /** Taps see through a trunk, a section and a verdict that goes to a worker. */
    private void eachWithin(Message message, boolean hasArrived, Consumer<Message> action) {
        if (message instanceof LaneFrame frame) {
            for (WireReader in = new WireReader(frame.messages(), 0, frame.messages().length); in.hasMore(); ) {
                for (WireReader messages = Stretch.read(in).messages(); messages.hasMore(); ) {
                    SectionKeys.open(Wire.read(messages), action);
                }
            }
        } else if (message instanceof Verdict verdict && hello.role() == Hello.Role.WORKER) {
            (hasArrived ? this : Objects.requireNonNull(peer)).sections.open(verdict, hasArrived, action);
        } else {
            SectionKeys.open(message, action);
        }
    }

    private void hurry(long patience) {
        if (!frame.isEmpty()) {
            frame.urge(patience);
            deadline = Math.min(deadline, loop.now() + patience);
        }
    }

    /** Returns when it will send its frame, or {@code Long.MAX_VALUE} if it has none. */
    long flushIfDue() {
        if (due() <= loop.now()) {
            budget.spend(frame.urgency(), loop.now());
            flush();
        }
        return due();
    }

    private long due() {
        return Math.max(Math.max(deadline, lastFrame + pace), budget.earliest(frame.urgency(), loop.now()));
    }

    private void flush() {
        if (!frame.isEmpty()) {
            byte[] bytes = frame.bytes().toArray();
            long patience = frame.patience();
            discardFrame();
            lastFrame = loop.now();
            loop.spendOnFrame();
            node.network.record(bytes);
            pipe.load(bytes.length);
            transmit(other -> other.receive(bytes, patience));
        }
    }

    private void discardFrame() {
        frame.clear();
        deadline = NEVER;
    }

    /** Has the other end do something on its loop. One that has closed answers with a reset. */
    private void transmit(Consumer<SimLink> arrival) {
        SimLink other = Objects.requireNonNull(peer);
        lastWrite = loop.now();
        pipe.send(() -> {
            if (other.closed) {
                other.reset();
                return;
            }
            other.loop.execute(() -> {
                if (!other.closed) {
                    other.lastHeard = other.node.attentive();
                    arrival.accept(other);
                }
            });
        });
    }

    private void receive(byte[] bytes, long patience) {
        if (patience < intake.patience()) {
            hurry(patience);
        }

        loop.spendOnFrame();
        intake.take(new WireReader(bytes, 0, bytes.length), patience);
    }

    private void handOn(MessageBatch batch) {
        for (int i = 0; i < batch.size(); i++) {
            spendOnMessage();
            eachWithin(batch.message(i), true, plain -> node.network.taps.forEach(tap -> tap.received(this, plain)));
        }
        loop.endpoint().received(this, batch);
    }

    void sweep() {
        if (quietNanos() >= (open ? FailureTimes.SILENCE_NANOS : dialLimit)
                || (open && unreachableNanos() >= FailureTimes.UNREACHABLE_NANOS)) {
            abort("silence");
        } else if (open && loop.now() - lastWrite >= FailureTimes.HEARTBEAT_NANOS) {
            loop.spendOnFrame();
            transmit(other -> other.loop.spendOnFrame());
        }
    }

    @Override
    public void close() {
        if (open) {
            flush();
            transmit(other -> {
                other.intake.finish();
                other.end("closed by the other end");
            });
        }
        end("closed by this end");
    }

    /** Closes, and loses whatever is on its way. */
    public void abort(String reason) {
        end(reason);
        reset();
    }

    /** Its process has died. */
    void orphan() {
        discardFrame();
        if (node.machine.powered) {
            close();
        } else {
            abort("power lost");
        }
    }

    private void reset() {
        SimLink other = peer;
        pipe.reset(() -> {
            if (other != null && !other.closed) {
                other.loop.execute(() -> other.end("reset"));
            }
        });
    }

    private void end(String reason) {
        if (!closed) {
            unreachable = unreachableNanos();
            closed = true;
            open = false;
            discardFrame();
            intake.stop();
            loop.links.remove(this);
            loop.execute(() -> loop.endpoint().closed(this, reason));
        }
    }

    @Override
    public String toString() {
        return node + "/" + remote + "/" + Node.nameOf(hello.service());
    }
}
