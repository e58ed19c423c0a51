package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * A fingerprint follows a routine's name, as in {@code name#scrutiny:fields:digests:strictness}. Both sides list the fields
 * that the routine can read, from the bundle alone. The fingerprint says which of them the caller has values for, and
 * has the digests of those values.
 */
public final class FingerprintText {
    static final char SEPARATOR = '#';

    /** Further fields share one digest, so that a name always fits a message. */
    static final int MOST_SEPARATE = 512;

    /** Stands for the digest of a value that has changed or cannot be read, and equals none. */
    static final String UNKNOWN = "?";

    /** Follows a field's digest if memoized suppliers are filled, as in {@code digest~which~digest}. */
    static final String MEMOS = "~";

    /** Follows those if entries of loading caches count, as in {@code digest!keys!digest}. */
    static final String ENTRIES = "!";

    /** A name takes no more keys once it is this long. */
    static final int MOST_CHARS = 8192;

    static final String STRICT = "strict";

    private FingerprintText() {}

    /** The same name, for a call that is to vouch for others. It is refused for any difference, read or not. */
    public static String strict(String routine) {
        return hasFingerprint(routine) ? routine + STRICT : routine;
    }

    /** Whether a later name of a routine has all the digests of an earlier one. It has more if classes were initialized. */
    public static boolean keepsValues(String earlier, String later) {
        return earlier.equals(later)
                || digestsIn(later).entrySet().containsAll(digestsIn(earlier).entrySet());
    }

    private static Map<Integer, String> digestsIn(String routine) {
        Map<Integer, String> found = textsIn(routine);
        found.replaceAll((_, text) -> digestIn(text));
        return found;
    }

    /** Leaves out what a field's text says of suppliers, entries and orders. */
    static String digestIn(String text) {
        return text.split("[" + MEMOS + ENTRIES + TableOrder.MARK + "]", -1)[0];
    }

    /** By the numbers of the fields that have values. */
    static Map<Integer, String> textsIn(String routine) {
        Map<Integer, String> found = new HashMap<>();
        if (hasFingerprint(routine)) {
            String[] print = routine.substring(routine.indexOf(SEPARATOR)).split(":", -1);
            String[] texts = print[2].split(",", -1);
            BitSet.valueOf(Base64.getDecoder().decode(print[1])).stream()
                    .forEach(field -> found.put(field, texts[Math.min(found.size(), MOST_SEPARATE)]));
        }
        return found;
    }

    public static boolean hasFingerprint(String routine) {
        return routine.indexOf(SEPARATOR) >= 0;
    }

    public static String withoutFingerprint(String routine) {
        return hasFingerprint(routine) ? routine.substring(0, routine.indexOf(SEPARATOR)) : routine;
    }

    /** The keys whose entries a caller's digest covers. */
    static String keysIn(String sent) {
        String[] parts = sent.split(ENTRIES, -1);
        return parts.length > 1 ? parts[1] : "";
    }

    /** Picks the suppliers whose values it covers. */
    static BiFunction<Memos, Integer, BitSet> filledIn(String sent) {
        String[] parts = sent.split(ENTRIES, -1)[0].split(MEMOS, -1);
        BitSet filled = BitSet.valueOf(Base64.getDecoder().decode(parts.length > 1 ? parts[1] : ""));
        return (memos, first) -> filled.get(first, first + memos.all().size());
    }

    static List<String> shorten(List<String> digests) {
        if (digests.size() <= MOST_SEPARATE) {
            return digests;
        }
        List<String> texts = new ArrayList<>(digests.subList(0, MOST_SEPARATE));
        List<String> rest = digests.subList(MOST_SEPARATE, digests.size());
        texts.add(
                rest.contains(UNKNOWN)
                        ? UNKNOWN
                        : textOf(new Digest().add(rest.toArray()).finish()));
        return texts;
    }

    static String textOf(Key digest) {
        return Long.toUnsignedString(digest.low(), Character.MAX_RADIX);
    }
}
