package dev.knotwork.protocol;

import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.values.Key;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A few dozen consecutive messages of one frame, as arrays. The five that results and their duplicates need get no object: their keys
 * are read out, and the rest stays in the frame, from where it can be {@linkplain #forward forwarded} as it is.
 *
 * <p>A link refills one batch again and again, so nothing may keep it, or its {@link #bytes}.
 */
public final class MessageBatch {
    /** Enough for the cache misses of the keys to overlap, and few enough for a {@code long} to have a bit for each. */
    public static final int CAPACITY = 64;

    public static final byte CLAIM = Wire.CLAIM;
    public static final byte COMMIT = Wire.COMMIT;
    public static final byte WON = Wire.WON;
    public static final byte SAVED = Wire.SAVED;

    /** A {@link Granted} of a call that has never been lost with a worker. */
    public static final byte GRANTED = Wire.GRANTED;

    /** Any other {@link KeyMessage}. */
    public static final byte OTHER_KEY = -1;

    public static final byte NO_KEY = -2;

    /** A {@link SectionMessage.Verdict}, which stands for many answers. */
    public static final byte VERDICT = -4;

    private static final byte[] NO_BYTES = {};

    private final byte[] kinds = new byte[CAPACITY];
    private final long[] highs = new long[CAPACITY];
    private final long[] lows = new long[CAPACITY];

    /** The length of the value in a commit or a {@link Saved}, or the checksum in a {@link Won}. */
    private final int[] numbers = new int[CAPACITY];

    /** Message {@code i} lies between bounds {@code i} and {@code i + 1}. */
    private final int[] bounds = new int[CAPACITY + 1];

    private final @Nullable Message[] others = new Message[CAPACITY];

    /** For each kind, by its low four bits, a bit for each message of that kind. */
    private final long[] ofKind = new long[16];

    private byte[] bytes = NO_BYTES;
    private int size;
    private boolean hurried;

    /** Replaces its messages with the next ones of a frame. */
    public void read(WireReader in) {
        bytes = in.array();
        bounds[0] = in.position();
        hurried = in.hasMore() && isHurried(in);
        Arrays.fill(ofKind, 0);
        for (size = 0; size < CAPACITY && in.hasMore() && hurried == isHurried(in); size++) {
            if (hurried) {
                in.tag();
            }
            readOne(in, size);
            ofKind[kinds[size] & 15] |= 1L << size;
            bounds[size + 1] = in.position();
        }
    }

    private static boolean isHurried(WireReader in) {
        return in.array()[in.position()] == Wire.HURRIED;
    }

    /** Its messages are all hurried, or none is. See {@link FrameDraft}. */
    boolean isHurried() {
        return hurried;
    }

    private void readOne(WireReader in, int i) {
        int tag = in.tag();
        if (tag == CLAIM || tag == COMMIT || tag == GRANTED || tag == WON || tag == SAVED) {
            kinds[i] = (byte) tag;
            highs[i] = in.fixed();
            lows[i] = in.fixed();
            if (tag == COMMIT || tag == SAVED) {
                numbers[i] = in.skipBytes();
            } else if (tag == WON) {
                numbers[i] = in.fixedInteger();
            } else if (tag == GRANTED) {
                CrashCount crashes = CrashCount.read(in);
                if (crashes != CrashCount.NONE) {
                    keep(i, new Granted(key(i), crashes));
                }
            }
        } else {
            keep(i, Wire.read(tag, in));
        }
    }

    private void keep(int i, Message message) {
        others[i] = message;
        kinds[i] = message instanceof SectionMessage.Verdict ? VERDICT : NO_KEY;
        highs[i] = 0;
        lows[i] = 0;
        if (message instanceof KeyMessage about) {
            kinds[i] = OTHER_KEY;
            highs[i] = about.key().high();
            lows[i] = about.key().low();
        }
    }

    /** Appends a {@link #GRANTED} or a {@link #WON} that lies in no frame, and so cannot be forwarded. */
    public void add(byte kind, long high, long low, int checksum) {
        kinds[size] = kind;
        highs[size] = high;
        lows[size] = low;
        numbers[size] = checksum;
        ofKind[kind & 15] |= 1L << size++;
    }

    /** Appends a message of another batch, likewise. */
    public void add(MessageBatch other, int i) {
        byte kind = other.kinds[i];
        if (kind == GRANTED || kind == WON) {
            add(kind, other.highs[i], other.lows[i], other.numbers[i]);
        } else {
            keep(size, other.message(i));
            ofKind[kinds[size] & 15] |= 1L << size++;
        }
    }

    public boolean isFull() {
        return size == CAPACITY;
    }

    /** Drops its messages. A link does this as it closes, so a loop that tests {@link #size} at each step then ends. */
    public void clear() {
        size = 0;
        hurried = false;
        Arrays.fill(ofKind, 0);
        bytes = NO_BYTES;
        Arrays.fill(others, null);
    }

    public int size() {
        return size;
    }

    public byte kind(int i) {
        return kinds[i];
    }

    /** A bit for each message of a kind. A loop over those has no branch for the processor to guess, so its reads overlap. */
    public long all(byte kind) {
        return ofKind[kind & 15];
    }

    /** Where a message begins in {@link #bytes}. */
    public int start(int i) {
        return bounds[i] + (hurried ? 1 : 0);
    }

    public int end(int i) {
        return bounds[i + 1];
    }

    public long high(int i) {
        return highs[i];
    }

    public long low(int i) {
        return lows[i];
    }

    public Key key(int i) {
        return new Key(highs[i], lows[i]);
    }

    /** The frame, in which each commit's value lies. */
    public byte[] bytes() {
        return bytes;
    }

    public int valueStart(int commit) {
        return bounds[commit + 1] - numbers[commit];
    }

    public int valueLength(int commit) {
        return numbers[commit];
    }

    /** A copy of the value in a commit or a {@link Saved}. */
    public byte[] value(int commit) {
        return Arrays.copyOfRange(bytes, valueStart(commit), bounds[commit + 1]);
    }

    /** What a {@link Won} of a commit's value carries. */
    public int valueChecksum(int commit) {
        return Won.checksumOf(bytes, valueStart(commit), valueLength(commit));
    }

    public int checksum(int won) {
        return numbers[won];
    }

    /** Sends a message on as it came. */
    public void forward(int i, Link to, long patienceNanos) {
        to.sendEncoded(bytes, start(i), end(i), patienceNanos);
    }

    /** A message as an object, which may be kept. */
    public Message message(int i) {
        return switch (kinds[i]) {
            case CLAIM -> new Claim(key(i));
            case COMMIT -> new Commit(key(i), value(i));
            case GRANTED -> new Granted(key(i), CrashCount.NONE);
            case WON -> new Won(key(i), numbers[i]);
            case SAVED -> new Saved(key(i), value(i));
            default -> Objects.requireNonNull(others[i]);
        };
    }
}
