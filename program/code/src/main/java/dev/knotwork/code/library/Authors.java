package dev.knotwork.code.library;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the classes that a program's authors wrote from their libraries. A fat jar mixes the two, so packages decide:
 * all of {@code com/acme} is authored if any of it uses Knotwork or is the main class.
 */
public final class Authors {
    private Authors() {}

    static Set<String> domains(String mainClass, List<Library> libraries) {
        Set<String> domains = new HashSet<>();
        if (!mainClass.isEmpty()) {
            domains.add(Domain.of(mainClass.replace('.', '/')));
        }
        for (Library library : libraries) {
            library.domains().stream()
                    .filter(domain -> domain.summary.usesKnotwork())
                    .forEach(domain -> domains.add(domain.name));
        }
        return domains;
    }
}
