package dev.knotwork.code.library;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the classes that a program's authors wrote from their libraries. A fat jar mixes the two, so packages decide:
 * all of {@code com/acme} is authored if any of it uses Knotwork or is the main class. So is the rest of a jar that
 * holds too little else to be a fat one, such as a package {@code util} beside {@code app}.
 */
public final class Authors {
    private static final int FEW_CLASSES = 50;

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
        Set<String> beside = new HashSet<>();
        for (Library library : libraries) {
            List<Domain> others = library.domains().stream()
                    .filter(domain -> !domains.contains(domain.name))
                    .toList();
            if (others.size() < library.domains().size()
                    && others.stream().mapToInt(domain -> domain.summary.size()).sum() <= FEW_CLASSES) {
                others.forEach(domain -> beside.add(domain.name));
            }
        }
        domains.addAll(beside);
        return domains;
    }
}
