package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Stamped;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a result rests on beyond its key and its stamp. It lies where earlier releases put their assumptions about files.
 *
 * @param names a digest of its function's variables' names, if it may hold one of the {@link NullMessages}
 * @param libraries see {@link NativeLibraries}
 * @param run the only run that may use it, if it may hold what that run has put in a cache
 * @param harmed for whom it holds, if it came of a harm that {@code contain} has kept
 * @param contained the keys of the {@code ContainedCall}s that it came of, in order
 */
public record Footnote(
        @Nullable String names,
        List<Library> libraries,
        @Nullable String run,
        @Nullable Harmed harmed,
        List<Key> contained) {
    /** A result lists no more than so many, and one more to show that there are others. */
    public static final int MOST_CONTAINED = 1000;

    /** It stands first among those keys if a cache is the only way by which the result can have come of some. */
    public static final Key THROUGH_CACHE = new Key(Long.MIN_VALUE, 0);

    private static final String CONTAINED = Stamped.CITATION;
    private static final Pattern CONTAINED_KEY = Pattern.compile(CONTAINED + "\\p{XDigit}{32}");
    private static final String END = "\0";
    private static final String NAMES = "names ";
    private static final String RUN = "run ";
    private static final String LIBRARY = "library ";
    private static final String HARMED = "harmed ";

    private static final Pattern HARMED_ENTRY = Pattern.compile(HARMED + "(SURROUNDINGS|CALL_LIMIT) \\p{XDigit}+");

    record Harmed(Circumstances under, String digest) {}

    record Library(String name, String digest) implements Comparable<Library> {
        @Override
        public int compareTo(Library other) {
            return Comparator.comparing(Library::name)
                    .thenComparing(Library::digest)
                    .compare(this, other);
        }
    }

    /** What it cannot read counts as the names of some other build. */
    static Footnote read(byte[] bytes) {
        String names = null;
        String run = null;
        Harmed harmed = null;
        List<Library> libraries = new ArrayList<>();
        List<Key> contained = new ArrayList<>();
        for (String entry : new String(bytes, UTF_8).split(END, -1)) {
            int space = entry.indexOf(' ', LIBRARY.length());
            if (entry.startsWith(LIBRARY) && space > 0) {
                libraries.add(new Library(entry.substring(space + 1), entry.substring(LIBRARY.length(), space)));
            } else if (CONTAINED_KEY.matcher(entry).matches()) {
                contained.add(Key.parse(entry.substring(CONTAINED.length())));
            } else if (HARMED_ENTRY.matcher(entry).matches()) {
                String[] words = entry.split(" ", -1);
                harmed = new Harmed(Circumstances.valueOf(words[1]), words[2]);
            } else if (entry.startsWith(RUN)) {
                run = entry.substring(RUN.length());
            } else if (!entry.isEmpty()) {
                names = entry.startsWith(NAMES) ? entry.substring(NAMES.length()) : entry;
            }
        }
        return new Footnote(names, libraries, run, harmed, contained);
    }

    /** It begins with a letter, and so cannot be taken for the note of an outcome's origins. */
    byte[] toBytes() {
        StringBuilder text = new StringBuilder(names == null ? "" : NAMES + names + END);
        libraries.forEach(each -> text.append(LIBRARY + each.digest + ' ' + each.name + END));
        contained.forEach(key -> text.append(CONTAINED + key + END));
        text.append(harmed == null ? "" : HARMED + harmed.under + " " + harmed.digest + END);
        return text.append(run == null ? "" : RUN + run + END).toString().getBytes(UTF_8);
    }

    byte[] around(byte[] outcome) {
        return names == null && libraries.isEmpty() && run == null && harmed == null && contained.isEmpty()
                ? outcome
                : Stamped.withAssumptions(outcome, toBytes());
    }

    /** An outcome with the part of its footnote that its client must check or list. */
    public static byte[] forClient(byte[] outcome, byte @Nullable [] footnote) {
        if (footnote == null || Outcomes.isFailure(outcome)) {
            return outcome;
        }
        Footnote whole = read(footnote);
        return new Footnote(null, whole.libraries, null, null, whole.contained).around(outcome);
    }

    /** The contained failures that a top-level call's answer came of. */
    public static List<Key> containedIn(byte[] answer) {
        return Stamped.hasAssumptions(answer) ? read(Stamped.assumptionsOf(answer)).contained : List.of();
    }

    /** A top-level call's bare outcome, or a failure if this process would have loaded another version of a library. */
    public static byte[] confirmed(byte[] answer) {
        if (!Stamped.hasAssumptions(answer)) {
            return answer;
        }
        for (Library used : read(Stamped.assumptionsOf(answer)).libraries) {
            if (!NativeFiles.digestOf(used.name).orElse(used.digest).equals(used.digest)) {
                return Outcomes.failure("A worker has used another version of the native library " + used.name
                        + " than your process finds. Install the same file on every worker, and run the program"
                        + " again. If they have it already, restart them.");
            }
        }
        return Stamped.withoutAssumptions(answer);
    }
}
