package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.library.Library;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Divides a bundle's classes by how an identity covers them, from the libraries' indexes alone.
 *
 * <p>Reading a real library method by method takes seconds, and ends at a reflective call, after which anything could
 * run. So a domain that is large or uses reflection is <em>opaque</em>: it is not read, and counts by its digest. So is
 * every domain that it refers to. The program's <em>own</em> classes are the authors', and any others in the authors'
 * jars that are plainly not a bundled library. They are what changes from day to day, and always count method by method.
 */
public final class OpaqueLibraries {
    /** A domain with more classes than this is not worth reading. */
    private static final int MOST_CLASSES_READ = 300;

    private final Map<String, List<Domain>> byName = new HashMap<>();
    private final List<Library> jars;
    private final Set<String> opaque;
    private final Set<String> own = new HashSet<>();
    private final List<Library> ownJars = new ArrayList<>();

    /** @param any whether any library is to be opaque */
    OpaqueLibraries(Classes classes, boolean any) {
        jars = classes.libraries();
        Set<String> authored = classes.authoredDomains();
        for (Library library : classes.libraries()) {
            library.domains()
                    .forEach(domain -> byName.computeIfAbsent(domain.name, _ -> new ArrayList<>())
                            .add(domain));
        }
        byName.keySet().removeAll(authored);
        opaque = closure(classes.libraries().stream()
                .flatMap(library -> library.domains().stream())
                .filter(domain -> any && (domain.summary.reflective() || domain.summary.size() > MOST_CLASSES_READ))
                .map(domain -> domain.name)
                .toList());
        own.addAll(authored);
        for (Library library : classes.libraries()) {
            List<String> names =
                    library.domains().stream().map(domain -> domain.name).toList();
            if (names.isEmpty() || names.stream().anyMatch(authored::contains)) {
                ownJars.add(library);
                if (any && names.stream().noneMatch(opaque::contains)) {
                    own.addAll(names);
                }
            }
        }
    }

    /** The libraries' domains among these, and all that they refer to. */
    Set<String> closure(Collection<String> start) {
        Set<String> found = new HashSet<>();
        List<String> open = new ArrayList<>(start);
        while (!open.isEmpty()) {
            String name = open.removeLast();
            List<Domain> parts = byName.get(name);
            if (parts != null && found.add(name)) {
                parts.forEach(part -> open.addAll(part.summary.refersTo()));
            }
        }
        return found;
    }

    public boolean exist() {
        return !opaque.isEmpty();
    }

    /** Whether the bundle has any class that is not the program's own. */
    boolean anyLibrary() {
        return !own.containsAll(byName.keySet());
    }

    /** Whether one of the authors' lists of services names a class. */
    boolean isProvider(Classes classes, String name) {
        return ownJars.stream()
                .flatMap(jar -> jar.files().stream())
                .filter(file -> file.startsWith("META-INF/services/"))
                .anyMatch(file -> classes.listedIn(file).contains(name));
    }

    boolean isOpaque(String className) {
        return !opaque.isEmpty() && opaque.contains(Domain.of(className));
    }

    public boolean isOwnDomain(String domain) {
        return own.contains(domain);
    }

    /** A digest of every class that is not the program's own, in order, since the first of a name is the one loaded. */
    public Key digest() {
        return digestOf(_ -> true);
    }

    /** The same for some domains. */
    Key digestOf(Predicate<String> counts) {
        Digest digest = new Digest();
        jars.stream()
                .flatMap(library -> library.domains().stream())
                .filter(domain -> !own.contains(domain.name) && counts.test(domain.name))
                .forEach(domain -> digest.add(domain.summary.digest()));
        return digest.finish();
    }

    Set<String> ownDomains() {
        return own;
    }

    /** The domains whose code is read. */
    public Set<String> readDomains() {
        Set<String> read = new HashSet<>(byName.keySet());
        read.addAll(own);
        read.removeAll(opaque);
        return read;
    }

    /** The authors' jars and folders, and those that hold only resources. */
    List<Library> ownJars() {
        return ownJars;
    }

    /** Whether a library was compiled against the program's own classes, and so may call any of them. */
    public boolean referToOwnCode() {
        return byName.values().stream()
                .flatMap(List::stream)
                .filter(domain -> !own.contains(domain.name))
                .anyMatch(domain -> domain.summary.refersTo().stream().anyMatch(own::contains));
    }
}
