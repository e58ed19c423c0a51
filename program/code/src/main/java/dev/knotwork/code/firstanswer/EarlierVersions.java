package dev.knotwork.code.firstanswer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.library.LibraryIndex;
import dev.knotwork.code.library.SearchPath;
import dev.knotwork.code.library.WorkingFolder;
import dev.knotwork.values.Key;
import dev.knotwork.values.program.ProgramClasses;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a program may have been before the two edits that Knotwork itself asks for: packing a newer API into it, and
 * adding a line to its list of caches. The identity of a first answer covers both, so it is looked for in these too.
 */
public final class EarlierVersions {
    /** Each order of a list's entries takes a look-up. */
    private static final int MOST_ENTRIES_REORDERED = 4;

    private static final String API = "META-INF/maven/dev.knotwork/knotwork-api/";

    /** Knotwork's client has one, which no other way of calling has. */
    private static final Pattern LICENCE = Pattern.compile("META-INF/(LICENSE|NOTICE)(\\.txt|\\.md)?");

    /** The digests of the files that describe the API's jar in release 0.1.0. */
    private static final Map<String, Key> RELEASED_API = Map.of(
            API + "pom.xml",
            new Key(0x84cab2f3e6249f3dL, 0x8b0c8016aa589c9bL),
            API + "pom.properties",
            Key.ofContent("artifactId=knotwork-api\ngroupId=dev.knotwork\nversion=0.1.0\n".getBytes(UTF_8)));

    /** The program with the API of release 0.1.0, and with the text that each library's list of caches then had. */
    public final class Version {
        private final Map<Library, String> lists;

        private Version(Map<Library, String> lists) {
            this.lists = new LinkedHashMap<>(lists);
        }

        public List<String> caches() {
            return lists.values().stream().flatMap(Classes::entriesOf).toList();
        }

        /** Whether the list is short enough for all its {@link #orders} to be tried. */
        public boolean isShort() {
            return caches().size() <= MOST_ENTRIES_REORDERED;
        }

        /** Its entries in each order, beginning with their own. */
        public Stream<List<String>> orders() {
            return ordersOf(caches());
        }

        private Version without(String entry) {
            Version shorter = new Version(lists);
            shorter.lists.replaceAll((_, list) -> Stream.of(list.split("(?<=\n)", -1))
                    .filter(line -> Classes.entriesOf(line).noneMatch(entry::equals))
                    .collect(Collectors.joining()));
            return shorter;
        }

        /** What {@link SearchPath#firstAnswerResources} was. */
        public List<Key> resources() {
            List<Key> all = new ArrayList<>(path.firstAnswerResources());
            for (Library library : path.withPayload()) {
                String list = lists.get(library);
                if (list == null && RELEASED_API.keySet().stream().allMatch(file -> library.read(file) == null)) {
                    continue;
                }
                NavigableMap<String, Key> files =
                        new TreeMap<>(resources.computeIfAbsent(library, LibraryIndex::resourcesIn));
                if (!LibraryIndex.digestOf(files).equals(library.resources())) {
                    continue; // It is a working folder, and some of its files stayed behind.
                }
                RELEASED_API.forEach(files::replace);
                if (list != null) {
                    files.compute(
                            Classes.VOUCHED, (_, _) -> list.isEmpty() ? null : Key.ofContent(list.getBytes(UTF_8)));
                }
                int place = all.indexOf(library.resources());
                if (library.domains().isEmpty() && files.keySet().stream().allMatch(Library::isPackaging)) {
                    all.remove(place);
                } else {
                    all.set(place, LibraryIndex.digestOf(files));
                }
            }
            return all;
        }
    }

    private final SearchPath path;
    private final Map<Library, SortedMap<String, Key>> resources = new HashMap<>();
    private final Map<Boolean, Key> digests = new HashMap<>();

    public EarlierVersions(SearchPath path) {
        this.path = path;
    }

    /**
     * A digest of the resources that were sent, but for the files that describe a jar and the lists of caches and codecs. The
     * order of the jars counts only among files of one name.
     */
    public Key lastingResources() {
        return digests.computeIfAbsent(false, this::digestOfResources);
    }

    /** The same as releases up to commit c6f78b27 had it, with the files that stayed behind in a folder. */
    public Key formerResources() {
        return path.withholdsAny() ? digests.computeIfAbsent(true, this::digestOfResources) : lastingResources();
    }

    private Key digestOfResources(boolean countsWithheld) {
        SortedMap<String, List<Key>> contents = new TreeMap<>();
        for (Library library : path.all()) {
            library.files().stream()
                    .filter(file -> !file.endsWith(Library.CLASS)
                            && !file.endsWith("/")
                            && !Library.isPackaging(file)
                            && !LICENCE.matcher(file).matches()
                            && !file.equals(Classes.VOUCHED)
                            && !file.equals(Classes.CODECS)
                            && (countsWithheld || !file.equals(WorkingFolder.WITHHELD)))
                    .forEach(file -> contents.computeIfAbsent(file, _ -> new ArrayList<>())
                            .add(Key.ofContent(Objects.requireNonNull(library.read(file)))));
        }
        Digest digest = new Digest();
        contents.forEach(digest::add);
        return digest.finish();
    }

    /** The longest comes first. A short list may have lacked any of its entries, and a long one only those at its end. */
    public List<Version> list() {
        Map<Library, String> lists = new LinkedHashMap<>();
        for (Library library : path.withPayload()) {
            byte[] list = library.read(Classes.VOUCHED);
            if (list != null) {
                lists.put(library, new String(list, UTF_8));
            }
        }
        List<Version> versions = new ArrayList<>(List.of(new Version(lists)));
        if (lists.values().stream().flatMap(Classes::entriesOf).distinct().count()
                <= ProgramClasses.MOST_ENTRIES_COMBINED) {
            for (String entry : new LinkedHashSet<>(versions.getFirst().caches()).reversed()) {
                versions.addAll(
                        versions.stream().map(version -> version.without(entry)).toList());
            }
        }
        for (Library library : List.copyOf(lists.keySet())) {
            for (String text : shorter(Objects.requireNonNull(lists.get(library)))) {
                lists.put(library, text);
                versions.add(new Version(lists));
            }
        }
        versions.sort(Comparator.comparingInt(version -> -version.caches().size()));
        return versions;
    }

    private static Stream<List<String>> ordersOf(List<String> entries) {
        if (entries.isEmpty()) {
            return Stream.of(entries);
        }
        return IntStream.range(0, entries.size()).boxed().flatMap(place -> {
            List<String> rest = new ArrayList<>(entries);
            String first = rest.remove((int) place);
            return ordersOf(rest)
                    .map(order ->
                            Stream.concat(Stream.of(first), order.stream()).toList());
        });
    }

    /** The beginnings of a list that end with an entry, the longest first, and then the empty one. */
    private static List<String> shorter(String list) {
        List<String> beginnings = new ArrayList<>(List.of(""));
        StringBuilder text = new StringBuilder();
        for (String line : list.split("(?<=\n)", -1)) {
            text.append(line);
            if (Classes.entriesOf(line).findAny().isPresent()) {
                beginnings.add(text.toString());
            }
        }
        return beginnings.reversed();
    }
}
