package dev.knotwork.code;

import java.lang.classfile.MethodModel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** What the analyses of one bundle's functions have in common. One thread uses it at a time. */
final class Catalog {
    final Classes classes;

    /** The classes of the program's authors, as opposed to their libraries, in order of name. */
    final Set<String> authored;

    /** The codecs that are registered as services, in order. */
    final List<String> codecs = new ArrayList<>();

    private final Map<String, List<String>> children = new HashMap<>();
    private final Map<Symbol, Facts> facts = new HashMap<>();

    Catalog(Bundle bundle, Classes classes) {
        this.classes = classes;
        this.authored = classes.authored();
        for (String name : classes.bundled()) {
            for (String supertype : classes.header(name).supertypes()) {
                children.computeIfAbsent(supertype, _ -> new ArrayList<>()).add(name);
            }
        }
        for (Library library : bundle.libraries()) {
            Library.Entry services = library.entries().get("META-INF/services/dev.knotwork.Codec");
            if (services != null) {
                new String(services.bytes(), StandardCharsets.UTF_8)
                        .lines()
                        .map(line -> line.replaceFirst("#.*", "").strip().replace('.', '/'))
                        .filter(line -> !line.isEmpty())
                        .forEach(codecs::add);
            }
        }
    }

    Facts facts(MethodModel method) {
        return facts.computeIfAbsent(Symbol.of(method), _ -> new Facts(classes, method));
    }

    /** A type of the bundle and all that extend it. */
    Set<String> subtypes(String type) {
        Set<String> found = new TreeSet<>();
        addSubtypes(type, found);
        return found;
    }

    private void addSubtypes(String type, Set<String> found) {
        if (found.add(type)) {
            children.getOrDefault(type, List.of()).forEach(child -> addSubtypes(child, found));
        }
    }
}
