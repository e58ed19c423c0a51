package dev.knotwork.code;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Part;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.code.reach.Shapes;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.Key;
import java.lang.classfile.MethodModel;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Everything that one function's identity covers: what it reaches, and what counts beyond that where there is doubt. */
final class Coverage {
    /** Changes with the rules, so that no result is trusted that weaker ones let through. */
    private static final int VERSION = 12;

    /**
     * A first answer cannot be computed again, so no release may give its function another identity. This never changes,
     * and nor may the parts that such a function's identity covers.
     */
    private static final int FIRST_ANSWER_VERSION = 11;

    final Reach reach;
    final SortedMap<Part, String> parts;

    private final Symbol function;
    private final int version;

    Coverage(Bundle bundle, Catalog catalog, Symbol function) {
        this.function = function;
        MethodModel method = Objects.requireNonNull(catalog.classes.resolve(function));
        version = Classes.acceptsFirstAnswer(method) ? FIRST_ANSWER_VERSION : VERSION;
        reach = new Reach(catalog, List.of(method));
        parts = new TreeMap<>(reach.parts());
        add(Part.method(function), catalog.facts(method).digest + Shapes.genericType(method));
        IdentityScope doubt = reach.doubt();
        boolean allCode = doubt.compareTo(IdentityScope.CODE) >= 0;
        Salts salts = allCode ? bundle.salts() : bundle.salts().of(reach.methods.keySet());
        if (reach.isFrozen) {
            salts = Salts.ofFirstAnswer(salts, () -> new Reach(catalog, List.of(method), false).methods.keySet());
        }
        add(Part.of(Part.Kind.SETTINGS), List.of(salts, catalog.classes.listedIn(StaticChecks.VOUCHED)));
        if (allCode) {
            catalog.own()
                    .forEach(name -> add(Part.whole(name), catalog.whole(name).digest()));
        }
        if (doubt == IdentityScope.EVERYTHING) {
            add(
                    Part.of(Part.Kind.BYTES),
                    bundle.libraries().stream()
                            .flatMap(library -> library.domains().stream())
                            .map(domain -> domain.summary.digest())
                            .toList());
        }
        if (allCode || reach.countsLibraries()) {
            add(Part.of(Part.Kind.LIBRARIES), catalog.libraries.digest());
        }
        if (doubt != IdentityScope.NONE || reach.callsLibraries()) {
            add(
                    Part.of(Part.Kind.RESOURCES),
                    bundle.libraries().stream().map(Library::resources).toList());
        }
        if (!reach.isFrozen) {
            add(Part.of(Part.Kind.PROVIDERS), catalog.providersToJdk());
            addPromises(catalog.classes);
        }
    }

    /** A result that rested on a promise must not outlast it. */
    private void addPromises(Classes classes) {
        Stream.concat(
                        reach.fields.stream().filter(classes::isCache),
                        reach.methods.values().stream()
                                .filter(Classes::acceptsFirstAnswer)
                                .map(Symbol::of))
                .forEach(member -> add(new Part(Part.Kind.PROMISE, member.toString()), true));
    }

    private void add(Part part, Object digest) {
        parts.put(part, digest.toString());
    }

    Key identity() {
        Digest digest = new Digest().add(version, Runtime.version().feature(), function);
        parts.forEach((part, value) -> digest.add(part.kind(), part.subject(), value));
        return digest.finish();
    }
}
