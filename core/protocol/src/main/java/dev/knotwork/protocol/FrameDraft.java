package dev.knotwork.protocol;

/**
 * The messages that wait to leave on one link.
 *
 * <p>A message with a patience of {@link #HURRIED_NANOS} or less, but not none, is <em>hurried</em>: a small run waits for
 * it, perhaps beside much bulk. It is marked, passes that bulk at each {@link Intake}, and leaves its frame's patience as it is. Otherwise every message
 * beside it would be hurried too, to every shard. The answers about a hurried key are hurried in turn, however late they come.
 */
public final class FrameDraft {
    public static final long HURRIED_NANOS = 16;

    /** A frame of this size leaves whatever its patience. */
    public static final int FULL_BYTES = 256 * 1024;

    private static final int KEPT_BYTES = 64 * 1024;

    /** A batch ends with its stretch and cannot be interrupted, so this bounds one of sections or of large values. */
    private static final int STRETCH_BYTES = 12 * 1024;

    private static final long NONE = -1;

    private final int header;
    private WireWriter bytes;
    private long patience = NONE;
    private long lastPatience;
    private long urgency = Long.MAX_VALUE;
    private boolean hasHurried;

    private final AwaitedKeys awaited = new AwaitedKeys();

    /** Where the messages of the last {@link Stretch} start. */
    private int stretch;

    private boolean inBulk;

    /** @param header how many bytes to leave at the start of each frame */
    public FrameDraft(int header) {
        this.header = header;
        bytes = new WireWriter(header);
    }

    public static boolean isHurried(long patience) {
        return patience > 0 && patience <= HURRIED_NANOS;
    }

    /** See {@link Link#speak}. */
    public void speak(int level) {
        bytes.speak(level);
    }

    /** One that cannot be encoded leaves nothing behind. */
    public void add(Message message, long patienceNanos) {
        boolean awaits = !awaited.isEmpty()
                && message instanceof KeyMessage about
                && isAwaited(
                        about.key().low(), !(about instanceof KeyMessage.Granted || about instanceof KeyMessage.Wait));
        int start = bytes.size();
        int stretchBefore = stretch;
        boolean inBulkBefore = inBulk;
        begin(patienceNanos, awaits, Precedence.of(message, false) == Precedence.BULK);
        try {
            Wire.write(message, bytes);
        } catch (RuntimeException e) {
            bytes.truncate(start);
            stretch = stretchBefore;
            inBulk = inBulkBefore;
            throw e;
        }
        Stretch.extend(bytes, stretch);
    }

    /** Adds one message as {@link Wire} has written it. */
    public void add(byte[] encoded, int start, int end, long patienceNanos) {
        begin(patienceNanos, !awaited.isEmpty() && isAwaited(encoded, start), Precedence.isBulk(encoded[start]));
        bytes.append(encoded, start, end);
        Stretch.extend(bytes, stretch);
    }

    private void begin(long patienceNanos, boolean awaits, boolean isBulkUnlessHurried) {
        long own = Math.max(0, awaits ? HURRIED_NANOS : patienceNanos);
        urgency = Math.min(urgency, own);
        boolean isBulk = isBulkUnlessHurried && !isHurried(own);
        if (isEmpty() || isBulk != inBulk || bytes.size() - stretch >= STRETCH_BYTES) {
            stretch = Stretch.begin(bytes, isBulk);
            inBulk = isBulk;
        }
        if (isHurried(own)) {
            bytes.tag(Wire.HURRIED);
            hasHurried = true;
        } else if (patience == NONE || own < patience) {
            patience = own;
        }
    }

    private boolean isAwaited(byte[] encoded, int start) {
        int tag = encoded[start];
        return (tag == Wire.GRANTED || tag == Wire.WON || tag == Wire.SAVED)
                && isAwaited((long) WireWriter.LONG.get(encoded, start + 1 + Long.BYTES), tag != Wire.GRANTED);
    }

    private boolean isAwaited(long low, boolean lastAnswer) {
        return lastAnswer ? awaited.remove(low) : awaited.contains(low);
    }

    /** Takes note of hurried messages from the other end. */
    void hurryAnswersTo(MessageBatch batch) {
        for (int i = 0; i < batch.size(); i++) {
            Message other = batch.kind(i) == MessageBatch.OTHER_KEY ? batch.message(i) : null;
            if (batch.kind(i) == MessageBatch.CLAIM
                    || batch.kind(i) == MessageBatch.COMMIT
                    || other instanceof KeyMessage.Watch) {
                awaited.add(batch.low(i));
            } else if (other instanceof KeyMessage.Release || other instanceof KeyMessage.Fail) {
                awaited.remove(batch.low(i));
            }
        }
    }

    public boolean isEmpty() {
        return bytes.size() == header;
    }

    public boolean isFull() {
        return bytes.size() >= FULL_BYTES;
    }

    /** The room for the header, and the messages. */
    public WireWriter bytes() {
        return bytes;
    }

    /** What the other end is told: the least patience of the messages that are not hurried, or else what it was last told. */
    public long patience() {
        return patience == NONE ? lastPatience : patience;
    }

    /** The least patience of all, or that of a hurried message if it has any. */
    public long urgency() {
        return hasHurried ? HURRIED_NANOS : urgency;
    }

    /** The other end has said that it has only this much patience. */
    public void urge(long patienceNanos) {
        urgency = isEmpty() ? urgency : Math.min(urgency, patienceNanos);
    }

    /** Begins the next frame. */
    public void clear() {
        lastPatience = patience();
        patience = NONE;
        urgency = Long.MAX_VALUE;
        hasHurried = false;
        bytes.truncate(header);
    }

    /** Lets go of a large buffer that is empty, so that many links need little memory. */
    public void trim() {
        if (isEmpty() && bytes.array().length > KEPT_BYTES) {
            int level = bytes.level();
            bytes = new WireWriter(header);
            bytes.speak(level);
        }
    }
}
