package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Stamped;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a result that depended on its caller's environment from callers with another.
 *
 * <p>What a function reads is known only once it has run, which is too late for its key, and with the whole environment
 * in every key no two analysts would share anything. So the saved result carries a stamp: which entries were read, and
 * a digest of their values. A caller takes the same digest of its own environment. If that agrees, the function would
 * have read the same and done the same. If not, the caller derives another key from the first one and its own digest,
 * and asks again. Callers who agree derive the same key, so they still share one result.
 *
 * <p>Initializers and caches keep what they have read, and nothing says which later call relies on that. So a stamp
 * lists all that the program has read on this worker, with all that the results which it received had read. A program
 * that reads nothing has no stamps. An entry is listed by a 16-bit code, and entries that share a code count together.
 */
public final class Stamps {
    private static final int CODES = 1 << Character.SIZE;
    private static final int MOST_CODES = (Stamped.MAX_STAMP_BYTES - Long.BYTES) / Character.BYTES;
    private static final int MOST_REMEMBERED = 1024;

    private final Environment environment;
    private final BitSet read = new BitSet();

    /** For each stamp that has been seen, the one that this environment gives to the same entries. */
    private final Map<ByteBuffer, byte[]> counterparts = new ConcurrentHashMap<>();

    private volatile byte @Nullable [] current;

    Stamps(Environment environment) {
        this.environment = environment;
    }

    /** Notes that the program has read an entry, or found that there is none. */
    synchronized void note(String entry) {
        int code = codeOf(entry);
        if (!read.get(code)) {
            read.set(code);
            current = stampOf(read);
        }
    }

    /** An outcome as it is to be saved. */
    public byte[] apply(byte[] outcome) {
        byte[] stamp = current;
        return stamp == null ? outcome : Stamped.wrap(outcome, stamp);
    }

    /** Returns null if the program may use a result that has this key and stamp, and otherwise the key to ask for. */
    public @Nullable Key keyInstead(Key key, byte[] stamp) {
        if (Arrays.equals(stamp, current)) {
            return null;
        }
        byte[] own = counterparts.get(ByteBuffer.wrap(stamp));
        if (own == null) {
            own = learn(stamp);
        }
        return Arrays.equals(stamp, own) ? null : Key.ofCall(key, own);
    }

    private synchronized byte[] learn(byte[] stamp) {
        BitSet codes = new BitSet();
        if (stamp.length == Long.BYTES) {
            codes.set(0, CODES);
        }
        ByteBuffer.wrap(stamp).position(Long.BYTES).asCharBuffer().chars().forEach(codes::set);
        byte[] own = stampOf(codes);
        if (Arrays.equals(stamp, own)) {
            read.or(codes);
            current = stampOf(read);
        }
        if (counterparts.size() >= MOST_REMEMBERED) {
            counterparts.clear();
        }
        counterparts.put(ByteBuffer.wrap(stamp), own);
        return own;
    }

    /** The digest, and then the codes. With too many to list it has none, and stands for every entry. */
    private byte[] stampOf(BitSet codes) {
        boolean all = codes.cardinality() > MOST_CODES;
        Digest digest = new Digest();
        environment.entries().forEach((entry, value) -> {
            if (all || codes.get(codeOf(entry))) {
                digest.add(entry, value);
            }
        });
        ByteBuffer stamp = ByteBuffer.allocate(Long.BYTES + (all ? 0 : codes.cardinality() * Character.BYTES));
        stamp.putLong(digest.finish().low());
        if (!all) {
            codes.stream().forEach(code -> stamp.putChar((char) code));
        }
        return stamp.array();
    }

    private static int codeOf(String entry) {
        int hash = entry.hashCode();
        return (hash ^ (hash >>> Character.SIZE)) & (CODES - 1);
    }
}
