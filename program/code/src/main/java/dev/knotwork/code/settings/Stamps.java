package dev.knotwork.code.settings;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Key;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.content.Stamped;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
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
 *
 * <p>The resources and libraries that the program has looked for are kept from programs with others in the same way,
 * but only for the functions that can use any. See {@link JoinedStamp}.
 *
 * <p>A first answer cannot be computed again, so its stamp leaves out what was read in passing: the entries that tell how
 * a JVM is tuned, and the properties that the JDK has looked for in vain. Other stamps list those codes last, and end
 * with a byte that counts them. It also leaves out what {@link JdkUpdates} change. Of the rest it lists only its {@link Bindings},
 * with the sure ones last, and counted in the same way.
 */
public final class Stamps {
    private static final int CODES = 1 << Character.SIZE;
    private static final int MOST_CODES = (Stamped.MAX_STAMP_BYTES - Long.BYTES) / Character.BYTES;
    private static final int ALL_BYTES = Long.BYTES + 1;
    private static final int MOST_REMEMBERED = 1024;

    private static final BitSet OF_JDK =
            JdkUpdates.entries().stream().mapToInt(Stamps::codeOf).collect(BitSet::new, BitSet::set, BitSet::or);

    /** Which entries a stamp stands for if it has too many to list. After its digest comes a 0, a 1 or nothing. */
    private enum Every {
        ENTRY,
        LASTING,
        RELEASED;

        static Every in(byte[] stamp) {
            return stamp.length == Long.BYTES
                    ? RELEASED
                    : stamp.length == ALL_BYTES && stamp[Long.BYTES] == 1 ? LASTING : ENTRY;
        }

        boolean includes(String entry) {
            return this == ENTRY
                    || !(entry.startsWith(Environment.ADDED) || (this == LASTING && OF_JDK.get(codeOf(entry))));
        }
    }

    private final Environment environment;
    private final BitSet read = new BitSet();

    /** Those of {@link #read} that were not only read in passing. */
    private final BitSet binding = new BitSet();

    /** For each stamp that has been seen, the one that this environment gives to the same entries. */
    private final Map<ByteBuffer, byte[]> counterparts = new PinnedMap<>();

    private volatile byte @Nullable [] current;

    /** By {@link Sought}, the stamp for a new result, if that has been made since the last change. */
    private final AtomicReferenceArray<byte @Nullable []> joined = new AtomicReferenceArray<>(Sought.values().length);

    private final LookedUp lookedUp;

    /** For first answers, whose identities cover all that they can look up. */
    Stamps(Environment environment) {
        this(environment, new LookedUp(TreeMap::new));
    }

    public Stamps(Environment environment, LookedUp lookedUp) {
        this.environment = environment;
        this.lookedUp = lookedUp;
    }

    public void noteLookup(int code) {
        Pinned.run(this, () -> {
            if (lookedUp.add(code)) {
                forgetJoined();
            }
        });
    }

    private void forgetJoined() {
        for (int i = 0; i < joined.length(); i++) {
            joined.set(i, null);
        }
    }

    /** Notes that the program has read an entry, or found that there is none. */
    public void note(String entry) {
        note(entry, !entry.startsWith(Environment.ADDED));
    }

    /** @param binds whether callers who differ in this entry may get different first answers */
    public void note(String entry, boolean binds) {
        Pinned.run(this, () -> {
            int code = codeOf(entry);
            if (!(binds ? binding : read).get(code)) {
                read.set(code);
                if (binds) {
                    binding.set(code);
                }
                current = stampOf(read, binding, Every.ENTRY);
                forgetJoined();
            }
        });
    }

    /** An event has two codes, since among hundreds of events one often shares a code with some entry that was read. */
    public void noteEvent(String event) {
        note(event);
        note(echoOf(event));
    }

    private static String echoOf(String event) {
        return new StringBuilder(event).reverse().toString();
    }

    /** Whether an event may have been noted, here or for a result that the program has received. */
    public boolean hasNoted(String event) {
        return Pinned.get(this, () -> read.get(codeOf(event)) && read.get(codeOf(echoOf(event))));
    }

    /** It grows whenever an answer of {@link #hasNoted} changes. */
    public int count() {
        return Pinned.get(this, () -> read.cardinality());
    }

    /** An outcome as it is to be saved. */
    public byte[] apply(byte[] outcome, Sought sought) {
        byte[] stamp = sought == Sought.NOTHING ? current : joined.get(sought.ordinal());
        if (stamp == null && sought != Sought.NOTHING) {
            stamp = join(sought);
        }
        return stamp == null ? outcome : Stamped.wrap(outcome, stamp);
    }

    private byte[] join(Sought sought) {
        return Pinned.get(this, () -> {
            byte[] entries = Objects.requireNonNullElse(current, new byte[0]);
            if (entries.length > JoinedStamp.ROOM - LookedUp.LEAST_ROOM) {
                BitSet all = new BitSet();
                all.set(0, CODES);
                entries = stampOf(all, all, Every.ENTRY);
            }
            byte[] stamp =
                    new JoinedStamp(entries, lookedUp.partFor(sought, JoinedStamp.ROOM - entries.length)).bytes();
            joined.set(sought.ordinal(), stamp);
            return stamp;
        });
    }

    /** A first answer's, or null if it holds for every caller. */
    public byte @Nullable [] ofFirstAnswer(Bindings bindings) {
        return lastingStampOf(bindings.possible(), bindings.sure());
    }

    /** The same for one that may also rest on all that the program has read, as through a cache. */
    public byte @Nullable [] ofFirstAnswerAndProgram(Bindings bindings) {
        return Pinned.get(this, () -> {
            BitSet possible = bindings.possible();
            possible.or(binding);
            return lastingStampOf(possible, bindings.sure());
        });
    }

    /** One that sets apart only those callers whose inputs surely differ. */
    public byte @Nullable [] ofSure(Bindings bindings) {
        return lastingStampOf(bindings.sure(), bindings.sure());
    }

    private byte @Nullable [] lastingStampOf(BitSet codes, BitSet sure) {
        codes.andNot(OF_JDK);
        codes.clear(codeOf(Environment.CORES));
        codes.clear(codeOf(Environment.PARALLELISM));
        BitSet leading = (BitSet) codes.clone();
        leading.andNot(sure);
        return codes.isEmpty() ? null : stampOf(codes, leading, Every.LASTING);
    }

    /** Notes that the program has met a first answer, none of whose entries were read in passing. */
    public void noteFirstAnswer(byte[] stamp) {
        Pinned.run(this, () -> {
            BitSet codes = codesIn(stamp, 0);
            codes.andNot(binding);
            if (!codes.isEmpty()) {
                read.or(codes);
                binding.or(codes);
                current = stampOf(read, binding, Every.ENTRY);
                forgetJoined();
            }
        });
    }

    /** Whether a first answer's call may have read none of the entries in its stamp. Earlier releases never said. */
    public static boolean isUnsure(byte[] stamp) {
        return stamp.length <= ALL_BYTES || stamp.length % Character.BYTES == 0;
    }

    /** Whether a first answer with this stamp holds in this environment. */
    public boolean agreesWith(byte[] stamp) {
        return ByteBuffer.wrap(stamp).getLong() == digestOf(environment, codesIn(stamp, 0), Every.in(stamp));
    }

    /** The first few of this environment's entries that a first answer's stamp lists. */
    public List<String> entriesIn(byte[] stamp) {
        BitSet codes = codesIn(stamp, 0);
        return environment.entries().keySet().stream()
                .filter(entry -> codes.get(codeOf(entry)))
                .limit(8)
                .toList();
    }

    /** Whether a stamp depends on the edition of the zone rules, as those of earlier releases' first answers can. */
    public static boolean coversZoneRules(byte[] stamp) {
        return codesIn(stamp, 0).get(codeOf(Environment.ZONE_RULES));
    }

    /** Whether it depends on something else that an update of the JDK changes, whose old value cannot be known. */
    public static boolean coversRestOfJdk(byte[] stamp) {
        BitSet codes = codesIn(stamp, 0);
        codes.clear(codeOf(Environment.ZONE_RULES));
        return codes.intersects(OF_JDK);
    }

    /** Those of the same caller with each other edition of the zone rules. */
    public Stream<Stamps> underOtherEditions() {
        return JdkUpdates.withOtherEditions(environment).map(Stamps::new);
    }

    /** Returns null if the program may use a result that has this key and stamp, and otherwise the key to ask for. */
    public @Nullable Key keyInstead(Key key, byte[] stamp) {
        if (Arrays.equals(stamp, current) || Arrays.equals(stamp, joined.get(Sought.BOTH.ordinal()))) {
            return null;
        }
        byte[] own = counterparts.get(ByteBuffer.wrap(stamp));
        if (own == null) {
            own = learn(stamp);
        }
        return Arrays.equals(stamp, own) ? null : Key.ofCall(key, own);
    }

    private byte[] learn(byte[] stamp) {
        return Pinned.get(this, () -> {
            byte[] own;
            if (JoinedStamp.is(stamp)) {
                JoinedStamp parts = JoinedStamp.split(stamp);
                byte[] entries = parts.environment();
                own = new JoinedStamp(
                                entries.length == 0 ? entries : learnEntries(entries), lookedUp.learn(parts.lookups()))
                        .bytes();
            } else {
                own = learnEntries(stamp);
            }
            forgetJoined();
            if (counterparts.size() >= MOST_REMEMBERED) {
                counterparts.clear();
            }
            counterparts.put(ByteBuffer.wrap(stamp), own);
            return own;
        });
    }

    private byte[] learnEntries(byte[] stamp) {
        BitSet codes = codesIn(stamp, 0);
        BitSet bound = leadingCodesIn(stamp);
        byte[] own = stampOf(codes, bound, Every.in(stamp));
        // Also where they differ, these entries have chosen the result that the program gets.
        read.or(codes);
        binding.or(bound);
        current = stampOf(read, binding, Every.ENTRY);
        return own;
    }

    /**
     * The digest, and then the codes. With too many to list it stands for {@link Every} entry of a kind.
     *
     * @param bound those of the codes that bind a first answer
     */
    private byte[] stampOf(BitSet codes, BitSet bound, Every every) {
        boolean all = codes.cardinality() > MOST_CODES;

        ByteBuffer stamp = ByteBuffer.allocate(Stamped.MAX_STAMP_BYTES);
        stamp.putLong(digestOf(environment, codes, every));
        int inPassing = codes.cardinality() - bound.cardinality();
        if (!all) {
            bound.stream().forEach(code -> stamp.putChar((char) code));
            codes.stream().filter(code -> !bound.get(code)).forEach(code -> stamp.putChar((char) code));
        }
        if (all ? every != Every.RELEASED : inPassing > 0) {
            stamp.put((byte) (!all ? inPassing : every == Every.LASTING ? 1 : 0));
        }
        return Arrays.copyOf(stamp.array(), stamp.position());
    }

    private static long digestOf(Environment environment, BitSet codes, Every every) {
        boolean all = codes.cardinality() > MOST_CODES;
        Digest digest = new Digest();
        environment.entries().forEach((entry, value) -> {
            if (!entry.startsWith(Environment.CORRECTED)
                    && !entry.equals(Environment.CALL_LIMIT)
                    && (all ? every.includes(entry) : codes.get(codeOf(entry)))) {
                digest.add(entry, value);
            }
        });
        return digest.finish().low();
    }

    /** The codes of a stamp's entries, without those that it lists last and counts. */
    static BitSet leadingCodesIn(byte[] whole) {
        byte[] stamp = JoinedStamp.is(whole) ? JoinedStamp.split(whole).environment() : whole;
        return stamp.length == 0
                ? new BitSet()
                : codesIn(stamp, stamp.length % Character.BYTES == 0 ? 0 : stamp[stamp.length - 1]);
    }

    /** The codes that a stamp stands for, without so many of the last that it lists. */
    static BitSet codesIn(byte[] stamp, int without) {
        BitSet codes = new BitSet();
        if (stamp.length <= ALL_BYTES) {
            codes.set(0, CODES);
        } else {
            CharBuffer listed = ByteBuffer.wrap(stamp).position(Long.BYTES).asCharBuffer();
            listed.chars().limit((long) listed.length() - without).forEach(codes::set);
        }
        return codes;
    }

    static int codeOf(String entry) {
        int hash = entry.hashCode();
        return (hash ^ (hash >>> Character.SIZE)) & (CODES - 1);
    }
}
