package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands a link's frames to the endpoint, a batch of messages at a time.
 *
 * <p>They go in order while the loop has {@linkplain Lines time}. Beyond that, bulk waits in a line, which other messages pass as
 * far as their {@link Precedence} allows. A saturated node has the whole windows of its workers in front of it, and a small
 * call would otherwise wait behind those several times at each level.
 *
 * <p>Netty takes any number of writes, and one frame of requests can ask for gigabytes. So the serving end holds
 * requests back while its answers are not getting through. It goes on reading, so that it still hears heartbeats and
 * two ends can never wait for each other.
 */
public final class Intake {
    /** A worker's window of short calls fits. Beyond this the line is served whatever the time, which slows the sender. */
    private static final int MOST_LINED_BYTES = 8 << 20;

    /** A link's close leaves a line of this size to be served. A longer one is behind the repeats that will follow. */
    private static final int MOST_LEFT_BYTES = 256 << 10;

    /** What a place in the line takes beside its messages. */
    private static final int PLACE_BYTES = 64;

    /** Bulk, or one message that nothing about its key may pass. */
    private static final class Place {
        WireReader messages;
        final @Nullable Key bound;

        Place(WireReader messages, @Nullable Key bound) {
            this.messages = messages;
            this.bound = bound;
        }
    }

    private final Link link;
    private final FrameDraft answers;
    private final BooleanSupplier isOpen;
    private final Consumer<MessageBatch> endpoint;
    private final MessageBatch batch = new MessageBatch();

    /** The stretches that have not been looked at. All of the line came before them. */
    private final ArrayDeque<Stretch> arrived = new ArrayDeque<>();

    private final ArrayDeque<Place> line = new ArrayDeque<>();

    /** How many places in the line bind each key. */
    private final Map<Key, Integer> bound = new HashMap<>();

    private Lines lines = Lines.unlimited();
    private Runnable resume = this::handOn;

    /** The first message that has arrived waits for the line to end. */
    private boolean fenced;

    private boolean holding;
    private int arrivedBytes;
    private int linedBytes;
    private int mostHeldBytes;
    private int mostLinedBytes = MOST_LINED_BYTES;
    private long patience;

    public Intake(Link link, FrameDraft answers, BooleanSupplier isOpen, Consumer<MessageBatch> endpoint) {
        this.link = link;
        this.answers = answers;
        this.isOpen = isOpen;
        this.endpoint = endpoint;
    }

    /** From now on it may hold back this much. Beyond that it hands on the oldest, however the answers fare. */
    public void holdUpTo(int bytes) {
        mostHeldBytes = bytes;
    }

    /** For a link whose sender is slowed in another way, so that a short line would only move the queue to where nothing passes. */
    public void lineUpTo(int bytes) {
        mostLinedBytes = bytes;
    }

    /**
     * From now on bulk may wait for a later turn, if the link is a worker's or a hub's. The others carry little.
     *
     * @param handOn calls {@link #handOn} in such a turn, and deals with what that throws
     */
    public void waitIn(Lines ofLoop, Runnable handOn) {
        if (link.hello().role() == Hello.Role.WORKER || link.hello().role() == Hello.Role.HUB) {
            lines = ofLoop;
            resume = handOn;
        }
    }

    /** Takes a frame whose bytes are valid only during the call. */
    public void take(WireReader frame, long framePatience) {
        patience = framePatience;
        while (frame.hasMore()) {
            Stretch stretch = Stretch.read(frame);
            if (stretch.messages().hasMore()) {
                arrived.add(stretch);
                arrivedBytes += stretch.messages().remaining();
            }
        }
        try {
            handOn();
        } finally {
            copyWhatIsLeftOf(frame.array());
        }
    }

    private void copyWhatIsLeftOf(byte[] frame) {
        for (Iterator<Place> places = line.descendingIterator(); places.hasNext(); ) {
            Place place = places.next();
            if (place.messages.array() != frame) {
                break;
            }
            place.messages = place.messages.copyOfRest();
        }
        ArrayDeque<Stretch> copies = new ArrayDeque<>(0);
        while (!arrived.isEmpty() && arrived.getLast().messages().array() == frame) {
            Stretch last = arrived.removeLast();
            copies.addFirst(new Stretch(last.isBulk(), last.messages().copyOfRest()));
        }
        arrived.addAll(copies);
    }

    /** See {@link Link#patience}. */
    public long patience() {
        return batch.isHurried() ? FrameDraft.HURRIED_NANOS : patience;
    }

    /** Whether requests wait for the answers to get through. Its link must call {@link #handOn} when they have. */
    public boolean isHolding() {
        return holding;
    }

    public void handOn() {
        holding = false;
        while (!(line.isEmpty() && arrived.isEmpty()) && isOpen.getAsBoolean()) {
            holding = arrivedBytes + linedBytes <= mostHeldBytes && link.isBackedUp();
            if (holding) {
                break;
            }
            if (!line.isEmpty() && (isOverfull() || (!lines.holds(this) && lines.hasTime()))) {
                serveLine();
            } else if (!arrived.isEmpty() && (line.isEmpty() || !fenced)) {
                sortNext();
            } else {
                lines.add(this);
                break;
            }
        }
        batch.clear();
    }

    private boolean isOverfull() {
        return linedBytes + (fenced ? arrivedBytes : 0)
                > (lines.holds(this) ? Math.max(mostLinedBytes, mostHeldBytes) : mostLinedBytes);
    }

    /** The size of all that has come and is not handed on. */
    public int waitingBytes() {
        return arrivedBytes + linedBytes;
    }

    boolean isWorkers() {
        return link.hello().role() == Hello.Role.WORKER;
    }

    void resume() {
        resume.run();
    }

    /**
     * The other end has closed the link. Hands on what it sent before, which may say why. Much bulk is dropped unread, since
     * whatever is still wanted of it is repeated on the next link.
     */
    public void finish() {
        if (waitingBytes() > MOST_LEFT_BYTES) {
            line.clear();
            bound.clear();
            linedBytes = 0;
            arrived.removeIf(Stretch::isBulk);
            arrivedBytes = arrived.stream()
                    .mapToInt(stretch -> stretch.messages().remaining())
                    .sum();
        }
        lines = Lines.unlimited();
        resume();
    }

    private void serveLine() {
        Place first = line.getFirst();
        linedBytes -= read(first.messages);
        if (!first.messages.hasMore()) {
            line.removeFirst();
            linedBytes -= PLACE_BYTES;
            if (first.bound != null) {
                bound.computeIfPresent(first.bound, (_, count) -> count == 1 ? null : count - 1);
            }
        }
        deliver();
    }

    private void sortNext() {
        fenced = false;
        WireReader messages = arrived.getFirst().messages();
        if (arrived.getFirst().isBulk()) {
            join(takeArrived(messages.remaining()), null);
        } else if (line.isEmpty()) {
            arrivedBytes -= read(messages);
            dropIfEmpty();
            deliver();
        } else {
            sortOne(new WireReader(messages.array(), messages.position(), messages.position() + messages.remaining()));
        }
    }

    private void sortOne(WireReader ahead) {
        int start = ahead.position();
        Message message = Wire.read(ahead);
        Key key = message instanceof KeyMessage about ? about.key() : null;
        Precedence precedence = Precedence.of(message, ahead.array()[start] == Wire.HURRIED);
        if (precedence == Precedence.FENCE) {
            fenced = true;
        } else if (precedence == Precedence.PASSING && (key == null || !bound.containsKey(key))) {
            read(takeArrived(ahead.position() - start));
            deliver();
        } else {
            join(takeArrived(ahead.position() - start), key);
        }
    }

    private WireReader takeArrived(int bytes) {
        WireReader taken = arrived.getFirst().messages().slice(bytes);
        arrivedBytes -= bytes;
        dropIfEmpty();
        return taken;
    }

    private void dropIfEmpty() {
        if (!arrived.getFirst().messages().hasMore()) {
            arrived.removeFirst();
        }
    }

    private void join(WireReader messages, @Nullable Key key) {
        line.add(new Place(messages, key));
        linedBytes += PLACE_BYTES + messages.remaining();
        if (key != null) {
            bound.merge(key, 1, Integer::sum);
        }
    }

    /** Fills the batch, and returns how many bytes that took. */
    private int read(WireReader messages) {
        int before = messages.remaining();
        batch.read(messages);
        return before - messages.remaining();
    }

    private void deliver() {
        if (batch.isHurried()) {
            answers.hurryAnswersTo(batch);
        }
        endpoint.accept(batch);
    }

    /** The link has closed, perhaps in the middle of a batch. */
    public void stop() {
        batch.clear();
        arrived.clear();
        line.clear();
        bound.clear();
        arrivedBytes = 0;
        linedBytes = 0;
    }
}
