package dev.knotwork.code.settings;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.library.SearchPath;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a program's lookups can find, by the codes that stamps list. A code's upper half stands for a group, which is a
 * folder or else the libraries. Its lower half stands for a name there, or is zero for the whole group. Names that share
 * a code count together. A library is all the classes of one {@link Domain}.
 */
public final class Findable {
    /** No stamp lists this. It only tells which jars have the program's own classes. */
    static final int OWN_CLASSES = -1;

    public static final int ALL_LIBRARIES = 0;
    static final int GROUP_SIZE = 1 << Character.SIZE;
    public static final int ALL_RESOURCES = GROUP_SIZE;

    private static final int FIRST_FOLDER = 2;
    private static final int FOLDERS = Short.MAX_VALUE - FIRST_FOLDER;
    private static final Key FOLDER = new Key(0, 0);

    /** @param places for each thing under a code, the position of its jar or folder on the class path */
    public record Found(Key digest, List<Integer> places) {
        static final Found NOTHING = new Found(new Key(0, 0), List.of());
    }

    private final SearchPath path;
    private final Catalog catalog;
    private volatile @Nullable NavigableMap<Integer, Found> digests;

    public Findable(SearchPath path, Catalog catalog) {
        this.path = path;
        this.catalog = catalog;
    }

    public List<Library> libraries() {
        return path.all();
    }

    public static int codeOfResource(String name) {
        return (FIRST_FOLDER + Math.floorMod(Classes.packageOf(name).hashCode(), FOLDERS)) * GROUP_SIZE
                + codeInGroup(name);
    }

    public static int codeOfLibrary(String className) {
        return codeInGroup(Domain.of(className));
    }

    private static int codeInGroup(String name) {
        return 1 + Math.floorMod(name.hashCode(), GROUP_SIZE - 1);
    }

    static int groupOf(int code) {
        return code - code % GROUP_SIZE;
    }

    /** Whether a class is the program's own, or would be. */
    public boolean isOwn(String className) {
        return catalog.libraries.isOwnDomain(Domain.of(className));
    }

    public boolean hasClass(String className) {
        return catalog.classes.isBundled(className);
    }

    public boolean isFolder(String name) {
        return path.all().stream().anyMatch(library -> library.folders().contains(name));
    }

    public List<String> linesOf(String resource) {
        return catalog.classes.listedIn(resource);
    }

    /** A digest for each code under which there is anything. */
    public NavigableMap<Integer, Found> digests() {
        NavigableMap<Integer, Found> known = digests;
        if (known == null) {
            digests = known = digestAll();
        }
        return known;
    }

    /** A digest of all resources and libraries. */
    public Key digestOfAll() {
        return new Digest().add(path.resources(), catalog.libraries.digest()).finish();
    }

    private NavigableMap<Integer, Found> digestAll() {
        NavigableMap<Integer, Found> all = new TreeMap<>();
        List<Library> libraries = path.all();
        for (int i = 0; i < libraries.size(); i++) {
            Library library = libraries.get(i);
            List<Integer> place = List.of(i);
            library.resourceDigests()
                    .forEach((name, digest) -> add(all, codeOfResource(Library.plainName(name)), name, digest, place));
            for (Domain domain : library.domains()) {
                add(all, codeInGroup(domain.name), domain.name, domain.summary.digest(), place);
                add(all, catalog.libraries.isOwnDomain(domain.name) ? OWN_CLASSES : ALL_LIBRARIES, "", "", place);
            }
            add(all, ALL_RESOURCES, "", library.listedFolders(), place);
        }
        libraries.stream()
                .flatMap(library -> library.folders().stream())
                .distinct()
                .sorted()
                .forEach(folder -> add(all, codeOfResource(folder), folder, FOLDER, List.of()));
        add(all, ALL_LIBRARIES, "", catalog.libraries.digest(), List.of());
        add(all, ALL_RESOURCES, "", path.resources(), List.of());
        return all;
    }

    private static void add(
            NavigableMap<Integer, Found> all, int code, String name, Object digest, List<Integer> place) {
        Found before = all.getOrDefault(code, Found.NOTHING);
        all.put(
                code,
                new Found(
                        new Digest().add(before.digest, name, digest).finish(),
                        Stream.concat(before.places.stream(), place.stream()).toList()));
    }
}
