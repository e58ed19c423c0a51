package dev.knotwork.code.settings;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Jdk;
import dev.knotwork.values.Key;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code main} sees of its machine, as text by name. It travels with a program's code, but only the JDK is part of a
 * function's identity. For the rest, see {@link Stamps}.
 *
 * <p>Properties and variables may be secrets, so their entries hold a digest, or only {@link #UNTOLD}.
 */
public record Environment(SortedMap<String, String> entries) {
    public static final String ZONE = "zone";
    public static final String ZONE_RULES = "zone rules";
    public static final String LOCALE = "locale";
    public static final String FORMAT_LOCALE = "format locale";
    public static final String DISPLAY_LOCALE = "display locale";
    public static final String CHARSET = "charset";
    public static final String LINE_SEPARATOR = "line separator";
    public static final String CORES = "cores";
    public static final String PARALLELISM = "parallelism";
    public static final String YEAR = "year";
    public static final String PROVIDERS = "security providers";

    /** The names of the entries that were added after 0.2.0 begin with this. See {@link Stamps}. */
    public static final String ADDED = "+";

    public static final String HEAP = ADDED + "heap";
    public static final String USER = ADDED + "user";
    public static final String JDK = ADDED + "JDK";
    public static final String ZONE_COUNT = ADDED + "number of zones";

    /** It is there if the program names {@code user.timezone}, and that is unset. Its own entry is always filled in. */
    public static final String ZONE_UNSET = ADDED + "unset zone";

    /** It is there if the caller's JDK is not patched. See {@code ClientOrders}. */
    public static final String DRAWS_ORDERS = ADDED + "drawn orders";

    /** Begins the names of entries with variables' digests, which only a program with a first answer has. They are in no stamp. */
    public static final String FOR_PROCESSES = ADDED + "digest of ";

    /** It differs for each caller's process, so that a result which has it in its stamp serves no other. See {@code OpenedLibraries}. */
    public static final String PROCESS = ADDED + "process";

    /** Begins the names of the entries that hold a {@code MachineDescription}. */
    public static final String DESCRIPTION = ADDED + "machine's ";

    /** These two are there only if the caller has enabled assertions, or has set a property of the JDK's. */
    public static final String ASSERTIONS = ADDED + "assertions";

    public static final String JDK_PROPERTIES = ADDED + "properties of the JDK";

    /** Begins the names of entries in calls that an earlier release has accepted. They are no part of any stamp. */
    static final String CORRECTED = "corrected ";

    /** The run's limit on a call's own time, in milliseconds, if it has one. It is no part of any stamp either. */
    static final String CALL_LIMIT = "call limit";

    /** These three begin the names of a family of entries. */
    static final String MATH = "Math.";

    public static final String PROPERTY = "system property ";
    public static final String VARIABLE = "environment variable ";

    /** Stands for every property that the user has set, for code that lists them. */
    public static final String ALL_PROPERTIES = "all system properties";

    /** The value of an entry that is set, and of which nothing more is told. */
    public static final String UNTOLD = "?";

    /** A property of the JDK's has a second entry, with its digest, or with this and then its value. */
    public static final String TOLD = "=";

    /** {@code writeUTF} takes this many of any characters, and a class path can have more. */
    private static final int PIECE = 65_535 / 3;

    public static Environment read(DataInput in) throws IOException {
        SortedMap<String, String> entries = new TreeMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            entries.merge(in.readUTF(), in.readUTF(), String::concat);
        }
        return new Environment(entries);
    }

    public void write(DataOutput out) throws IOException {
        List<Map.Entry<String, String>> pieces = new ArrayList<>();
        entries.forEach((name, value) -> {
            for (int from = 0; from <= value.length(); from += PIECE) {
                pieces.add(Map.entry(name, value.substring(from, Math.min(from + PIECE, value.length()))));
            }
        });
        out.writeInt(pieces.size());
        for (Map.Entry<String, String> entry : pieces) {
            out.writeUTF(entry.getKey());
            out.writeUTF(entry.getValue());
        }
    }

    public Environment with(Map<String, String> more) {
        SortedMap<String, String> all = new TreeMap<>(entries);
        all.putAll(more);
        return new Environment(all);
    }

    /** The JDK that computes its calls. Earlier releases did not tell theirs, so for them it is this process's. */
    public String jdk() {
        return entries.getOrDefault(JDK, Jdk.HERE);
    }

    /** A failure is shared only among callers with one environment, so a run's limit fails no other run's calls. */
    public Environment withCallLimit(Duration limit) {
        return limit.isZero() ? this : with(Map.of(CALL_LIMIT, Long.toString(limit.toMillis())));
    }

    /** It is zero if there is none. */
    public Duration callLimit() {
        return Duration.ofMillis(Long.parseLong(entries.getOrDefault(CALL_LIMIT, "0")));
    }

    /** A digest of all but some entries. It has the run's call limit. */
    public Key digestOfAllBut(Set<String> left) {
        Digest digest = new Digest();
        entries.forEach((entry, value) -> {
            if (!left.contains(entry)) {
                digest.add(entry, value);
            }
        });
        return digest.finish();
    }

    /** The entries that a user chooses, as opposed to those that come with the machine or the date. */
    public Stream<String> chosenEntries() {
        return Stream.concat(
                Stream.of(ZONE, LOCALE, FORMAT_LOCALE, DISPLAY_LOCALE, CHARSET, LINE_SEPARATOR),
                entries.keySet().stream().filter(entry -> entry.startsWith(PROPERTY) || entry.startsWith(VARIABLE)));
    }

    public boolean enablesAssertions() {
        return has(ASSERTIONS);
    }

    /** An entry that every environment has. */
    public String get(String name) {
        return Objects.requireNonNull(entries.get(name), name);
    }

    public boolean has(String name) {
        return entries.containsKey(name);
    }

    /** Whether a property or variable is known to have this value, where null means that it is not set. */
    public boolean agrees(String name, @Nullable String value) {
        if (value == null) {
            return !has(name);
        }
        String digest = digest(name, value);
        return digest.equals(entries.get(name)) || digest.equals(entries.get(ADDED + name)) || value.equals(told(name));
    }

    /** A property's value, if that has travelled. */
    public @Nullable String told(String name) {
        String value = entries.get(ADDED + name);
        return value != null && value.startsWith(TOLD) ? value.substring(TOLD.length()) : null;
    }

    public static String digest(String name, String value) {
        return new Digest().add(name, value).finish().toString();
    }
}
