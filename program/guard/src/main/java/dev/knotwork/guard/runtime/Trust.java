package dev.knotwork.guard.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fields, classes and methods of the JDK and of well-known libraries whose writes, or uses of the outside,
 * cannot change an answer. Each is listed by its full name, with its reason, in a resource beside this class. Nothing else is taken on trust.
 *
 * <p>A resource has three kinds of line: {@code [Library]}, then {@code kind: reason}, then indented names.
 */
public final class Trust {
    /** What an entry permits. */
    enum Kind {
        /** A field that is filled on first use, and would be filled alike if it were null or zero again. What it holds is watched. */
        LAZY,
        /**
         * A field that its library may assign. Its class may also change the arrays, the JDK's containers and the
         * {@link #PART parts} that only this field leads to. Other objects in there are watched.
         */
        CACHE,
        /** A class with its nested classes, or a package, that its library builds caches from. It is trusted only inside one. */
        PART,
        /** A class with its nested classes, whose objects are caches wherever they are found. The program chooses their entries. */
        CONTAINER,
        /** A method that keeps something under its first {@code Object}, whose {@code equals} must then leave out nothing. */
        KEYED,
        /** A method that uses a listed field to keep a setting. What it writes is a change after all. */
        SETTER,
        /** A method that puts an entry of its caller's choice in a listed field. See {@link ShownCaches}. */
        CHOOSER,

        /** A method that shows such entries. */
        SHOWS,

        /** A method that opens an input for its caller. What the caches gain while it runs is no copy of that input. */
        READER,
        /** A method that fills a listed cache with no lock. The weaver makes it synchronized. */
        LOCKED,
        /**
         * A field or a class that is not watched, and neither is what it holds. A type of the JDK stands for its subtypes
         * in the JDK too, but not for the fields that anybody else's subclass adds.
         */
        UNWATCHED,
        /**
         * A field of an unwatched type of the JDK, whose object is the program's choice and is watched after all. In {@code
         * Type.*}, the star stands for the fields of that type and of its subtypes.
         */
        HOLDER,
        /** The package of a logger. Its classes are not watched. */
        LOGGER,
        /** A method of a semaphore, whose effect {@link Permits} counts. */
        PERMITS,
        /** A method that writes to its object only to work out an answer. */
        QUESTION
    }

    /** What an entry permits outside. Each names a package, a class with its nested classes, or a method. */
    public enum Outside {
        /** It reads a clock, and no answer depends on what it reads. */
        CLOCK,
        /** The same for an unseeded random number. */
        CHANCE,
        /** The same for a file, or a question about one. */
        FILE_READ,
        /** The same for whatever else tells of one machine. */
        MACHINE,
        /** It finds, unpacks and loads its library's native code. That permits no call of the code. */
        UNPACKER,
        /** The native code that it calls only computes. */
        NATIVE_CODE,
        /** It reads the clock only for the year, which is carried like a setting. */
        YEAR,
        /** It only hands a reading or a number to its caller, who is judged in its place. */
        RELAY,
        /**
         * It reads a clock only to seed the generator that it next makes or seeds. That counts as unseeded from then until
         * its {@code setSeed}, and its {@code next} methods draw.
         */
        GENERATOR,
        /** It counts as a draw, since its result depends on a seed that its library has taken from the clock. */
        RANDOM,
        /** It counts as a reading of the clock, where its library could not recover from a later refusal. */
        TIMED
    }

    /** The methods of a container, and of the views around it, whose answers depend on the entries that it has now. */
    static final Set<String> LOOKS = Set.of(
            "containsKey",
            "containsValue",
            "entrySet",
            "equals",
            "estimatedSize",
            "forEach",
            "hashCode",
            "isEmpty",
            "keySet",
            "longSize",
            "size",
            "stats",
            "toString",
            "values");

    /** For each kind, the library of each name. */
    private static final Map<Kind, Map<String, String>> ENTRIES = new EnumMap<>(Kind.class);

    /** The library of each top-level class that has a cache. */
    private static final Map<String, String> KEEPERS = new HashMap<>();

    /** The library of each top-level class that has a setter. */
    private static final Map<String, String> SETTABLE = new HashMap<>();

    /** The beginnings of all names, such as {@code com.google}. */
    private static final Set<String> MAKERS = new HashSet<>();

    private static final Map<Outside, Map<String, String>> OUTSIDE = new EnumMap<>(Outside.class);

    private record Entry(String library, String kind, String name) {}

    static {
        for (Kind kind : Kind.values()) {
            ENTRIES.put(kind, new HashMap<>());
        }
        for (String resource : List.of("trusted-jdk.txt", "trusted-libraries.txt")) {
            for (Entry entry : read(resource)) {
                add(Kind.valueOf(entry.kind), entry.name, entry.library);
            }
        }
        for (Outside kind : Outside.values()) {
            OUTSIDE.put(kind, new HashMap<>());
        }
        for (Entry entry : read("trusted-outside.txt")) {
            Objects.requireNonNull(OUTSIDE.get(Outside.valueOf(entry.kind))).put(entry.name, entry.library);
        }
    }

    private Trust() {}

    private static List<Entry> read(String resource) {
        String text;
        try (InputStream in = Objects.requireNonNull(Trust.class.getResourceAsStream(resource), resource)) {
            text = new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<Entry> entries = new ArrayList<>();
        String library = "";
        String kind = null;
        for (String line : text.split("\n", -1)) {
            if (line.startsWith("[")) {
                library = line;
                kind = null;
            } else if (line.startsWith(" ")) {
                entries.add(new Entry(library, Objects.requireNonNull(kind, line), line.strip()));
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                kind = line.substring(0, line.indexOf(':')).toUpperCase(Locale.ROOT);
            }
        }
        return entries;
    }

    private static void add(Kind kind, String name, String library) {
        MAKERS.add(makerOf(name));
        named(kind).put(name, library);
        if (kind == Kind.CACHE || kind == Kind.SETTER || kind == Kind.CHOOSER) {
            (kind == Kind.CACHE ? KEEPERS : SETTABLE).put(topLevel(name.substring(0, name.lastIndexOf('.'))), library);
        }
    }

    /** Whether an entry of this kind may name this class, or one of its methods. */
    public static boolean mentions(Outside kind, String type) {
        return Objects.requireNonNull(OUTSIDE.get(kind)).keySet().stream().anyMatch(name -> name.startsWith(type));
    }

    /** Whether an entry of this kind covers a method of the class with this binary name. */
    public static boolean lists(Outside kind, String type, String method) {
        Map<String, String> names = Objects.requireNonNull(OUTSIDE.get(kind));
        return libraryIn(names, type) != null || names.containsKey(String.join(".", type, method));
    }

    /**
     * Whether a copy of an object may leave this field null or zero, since it is filled again on first use.
     *
     * @param field by the class that declares it, such as {@code org.locationtech.jts.geom.Geometry.envelope}
     */
    public static boolean isLazy(String field) {
        return has(Kind.LAZY, field);
    }

    /** Whether what this field holds is listed as no part of any answer, so that it may differ between two processes. */
    public static boolean isHarmless(String field) {
        String owner = field.substring(0, Math.max(0, field.lastIndexOf('.')));
        return isLazy(field)
                || has(Kind.UNWATCHED, field)
                || (has(Kind.CACHE, field) && !hasSetter(owner))
                || has(Kind.UNWATCHED, owner)
                || isLogger(owner);
    }

    /** @param method such as {@code org.lib.Table.row} */
    public static boolean needsLock(String method) {
        return has(Kind.LOCKED, method);
    }

    public static boolean takesKey(String method) {
        return libraryOf(Kind.KEYED, method) != null;
    }

    /** Whether this method of a listed container tells how many entries it has, or which. */
    public static boolean showsEntries(String type, String method) {
        return LOOKS.contains(method) && has(Kind.CONTAINER, type);
    }

    /** Whether this method of a class around a listed container tells how often that has been used. */
    public static boolean showsStatistics(String type, String method) {
        return method.equals("stats") && keeperOf(type) != null;
    }

    static boolean listsMakerOf(String type) {
        return MAKERS.contains(makerOf(type));
    }

    private static String makerOf(String name) {
        int end = name.indexOf('.', name.indexOf('.') + 1);
        return end < 0 ? name : name.substring(0, end);
    }

    /** The names of a class's methods that are listed with this kind. */
    static List<String> methodsOf(Kind kind, String type) {
        return named(kind).keySet().stream()
                .filter(name -> name.startsWith(type + "."))
                .map(name -> name.substring(type.length() + 1))
                .toList();
    }

    static boolean has(Kind kind, String name) {
        return named(kind).containsKey(name);
    }

    static boolean isUnwatched(Class<?> type, boolean isJdks) {
        if (!isJdks) {
            return has(Kind.UNWATCHED, type.getName()) || isLogger(type.getName());
        }
        Class<?> above = type.getSuperclass();
        if (type == Object.class
                || has(Kind.UNWATCHED, type.getName())
                || (above != null && above != Object.class && isUnwatched(above, true))) {
            return true;
        }
        for (Class<?> implemented : type.getInterfaces()) {
            if (isUnwatched(implemented, true)) {
                return true;
            }
        }
        return false;
    }

    static boolean holdsObjects(Class<?> type) {
        for (String entry : named(Kind.HOLDER).keySet()) {
            if (extendsOwnerOf(entry, type)) {
                return true;
            }
        }
        return false;
    }

    static boolean isHolder(Class<?> type, String field) {
        for (Class<?> above = type; above != null; above = above.getSuperclass()) {
            if (has(Kind.HOLDER, above.getName() + ".*")) {
                return true;
            }
        }
        return has(Kind.HOLDER, type.getName() + "." + field);
    }

    private static boolean extendsOwnerOf(String field, @Nullable Class<?> type) {
        return type != null
                && ((field.lastIndexOf('.') == type.getName().length() && field.startsWith(type.getName()))
                        || extendsOwnerOf(field, type.getSuperclass()));
    }

    private static boolean isLogger(String type) {
        return libraryOf(Kind.LOGGER, type) != null;
    }

    static boolean hasSetter(String type) {
        return SETTABLE.containsKey(topLevel(type));
    }

    /** The library whose caches this class may write to, if any. */
    static @Nullable String keeperOf(String type) {
        String library = KEEPERS.get(topLevel(type));
        library = library != null ? library : libraryOf(Kind.PART, type);
        return library != null ? library : libraryOf(Kind.CONTAINER, type);
    }

    /** The library that lists this class, a class around it, or a package around it. Packages end in a dot. */
    static @Nullable String libraryOf(Kind kind, String type) {
        return libraryIn(named(kind), type);
    }

    private static @Nullable String libraryIn(Map<String, String> names, String type) {
        String library = names.get(type);
        for (int end = type.length() - 1; library == null && end > 0; end--) {
            char next = type.charAt(end);
            if (next == '$' || next == '.') {
                library = names.get(type.substring(0, next == '$' ? end : end + 1));
            }
        }
        return library;
    }

    private static Map<String, String> named(Kind kind) {
        return Objects.requireNonNull(ENTRIES.get(kind));
    }

    private static String topLevel(String type) {
        int nested = type.indexOf('$');
        return nested < 0 ? type : type.substring(0, nested);
    }
}
