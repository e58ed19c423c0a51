package dev.knotwork.code.library;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Tells the classes that a program's authors wrote from their libraries. A fat jar mixes the two, so packages decide:
 * all of {@code com/acme} is authored if any of it uses Knotwork or is the main class.
 */
public final class Authors {
    private Authors() {}

    public static SortedMap<String, Library.Entry> classes(String mainClass, List<Library> libraries) {
        Set<String> domains = new HashSet<>();
        if (!mainClass.isEmpty()) {
            domains.add(domain(mainClass.replace('.', '/')));
        }
        for (Library library : libraries) {
            library.entries().forEach((file, entry) -> {
                if (entry.header() != null && entry.header().usesKnotwork()) {
                    domains.add(domain(file));
                }
            });
        }
        SortedMap<String, Library.Entry> authored = new TreeMap<>();
        for (Library library : libraries) {
            library.entries().forEach((file, entry) -> {
                if (entry.header() != null && domains.contains(domain(file))) {
                    authored.putIfAbsent(Library.className(file), entry);
                }
            });
        }
        return authored;
    }

    private static String domain(String className) {
        int second = className.indexOf('/', className.indexOf('/') + 1);
        return second < 0 ? Classes.packageOf(className) : className.substring(0, second);
    }
}
