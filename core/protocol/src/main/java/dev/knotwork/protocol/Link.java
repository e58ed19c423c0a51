package dev.knotwork.protocol;

/**
 * A stream of messages each way, until it closes. It keeps their order, but that some may pass bulk: see {@link Intake}.
 * Messages travel in frames, as many together as their
 * patience allows. A link sends its own heartbeats, and closes when the other end has been silent for 4 seconds, or
 * unreachable for 2. Only
 * its loop's thread may use it.
 */
public interface Link {
    /** Begins the reason for a close that trying again will not cure: wrong credentials, role or version. */
    String REFUSED = "refused: ";

    /** What the end that opened it said. */
    Hello hello();

    /**
     * Queues a message, or drops it if the link has closed.
     *
     * @param patienceNanos how long it may wait for others to join its frame. With 0 it leaves at the end of this
     *     turn of the loop.
     */
    void send(Message message, long patienceNanos);

    /** The same, for one message as {@link Wire} has written it. The bytes are not kept. */
    default void sendEncoded(byte[] bytes, int start, int end, long patienceNanos) {
        send(Wire.read(new WireReader(bytes, start, end)), patienceNanos);
    }

    /**
     * The least patience of any message in the last frame received: how much of a hurry the other end is in. When it
     * drops, what is queued for that end waits no longer than this. A {@linkplain FrameDraft hurried} message
     * counts only while it is being handled.
     */
    long patience();

    /**
     * How long the other end has not been heard, not counting the time for which this end was paused. Before the link
     * opens, it is how long the dial has had no answer at all.
     */
    long quietNanos();

    /**
     * How long the other end's machine has left packets unanswered, or 0 if it answers or that cannot be known. It is never
     * more than {@link #quietNanos}.
     */
    default long unreachableNanos() {
        return 0;
    }

    /** How many bytes it has sent and received, if it counts them. */
    default long carriedBytes() {
        return 0;
    }

    /** Whether the link is open, and the other end is far behind with reading. The loop takes a turn when that ends. */
    default boolean isBackedUp() {
        return false;
    }

    /** Leaves at least this long between frames, whatever their patience, unless one is full. */
    void pace(long nanos);

    /** The other end has said that this {@link Level} is in force, so messages are written at it from now on. */
    default void speak(int level) {}

    /** Sends what is queued if it can, and closes. {@link Endpoint#closed} follows in a later turn. */
    void close();
}
