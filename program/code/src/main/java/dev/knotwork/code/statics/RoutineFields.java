package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The static fields that each routine can read, is foreseen to read, and has compared. */
final class RoutineFields {
    private record Reader(Symbol routine, boolean inLibraries) {}

    private final Catalog catalog;
    private final ClassLoader loader;
    private final Exempt exempt;
    private final Map<Symbol, StaticField> fields = new ConcurrentHashMap<>();
    private final Map<Reader, List<Symbol>> reads = new ConcurrentHashMap<>();
    private final Map<Map.Entry<String, Scrutiny>, List<StaticField>> compared = new ConcurrentHashMap<>();
    private final Map<Reader, Set<Symbol>> foreseen = new ConcurrentHashMap<>();
    private final Map<Symbol, Boolean> givesFirstAnswers = new ConcurrentHashMap<>();

    RoutineFields(Catalog catalog, ClassLoader loader, Exempt exempt) {
        this.catalog = catalog;
        this.loader = loader;
        this.exempt = exempt;
    }

    /** Those of some fields, such as {@code com.acme.Config.rate}, that a function can read. */
    List<Symbol> readsAmong(Symbol function, Set<String> names) {
        if (catalog.classes.resolve(function) == null) {
            return List.of();
        }
        List<String> inLibraries = names.stream()
                .filter(field -> catalog.isOpaque(
                        field.substring(0, field.lastIndexOf('.')).replace('.', '/')))
                .toList();
        boolean isHidden = !inLibraries.isEmpty() && StaticReads.entersLibraryOf(inLibraries, catalog, function);
        return readsOf(function, isHidden).stream()
                .filter(field -> names.contains(StaticReads.nameOf(field)))
                .toList();
    }

    boolean givesFirstAnswers(Symbol routine) {
        return givesFirstAnswers.computeIfAbsent(
                routine,
                _ -> StaticReads.reachOf(catalog, routine).methods.values().stream()
                        .anyMatch(Classes::acceptsFirstAnswer));
    }

    /** A first answer is kept for good, and may be older than the notes, so there whatever could be read counts. */
    boolean isForeseen(Symbol routine, Symbol field) {
        return givesFirstAnswers(routine)
                || foreseenFor(routine, false).contains(field)
                || (catalog.isOpaque(field.owner())
                        && foreseenFor(routine, true).contains(field));
    }

    private Set<Symbol> foreseenFor(Symbol routine, boolean inLibraries) {
        return foreseen.computeIfAbsent(
                new Reader(routine, inLibraries),
                reader -> Set.copyOf(catalog.kept(
                        "foreseen statics of " + reader,
                        () -> StaticReads.from(
                                catalog,
                                List.of(Objects.requireNonNull(catalog.classes.resolve(routine))),
                                false,
                                inLibraries))));
    }

    List<StaticField> comparedFor(String routine, Scrutiny scrutiny) {
        return compared.computeIfAbsent(Map.entry(routine, scrutiny), _ -> {
            Symbol method = Symbol.parse(routine);
            return catalog.classes.resolve(method) == null
                    ? List.of()
                    : readsOf(method, scrutiny == Scrutiny.UNWATCHED).stream()
                            .filter(field -> !exempt.covers(field, scrutiny))
                            .map(this::field)
                            .filter(field -> scrutiny != Scrutiny.WATCHED || !field.isLazy())
                            .toList();
        });
    }

    List<Symbol> readsOf(Symbol routine, boolean inLibraries) {
        return reads.computeIfAbsent(
                new Reader(routine, inLibraries), _ -> StaticReads.all(catalog, routine, inLibraries));
    }

    StaticField field(Symbol symbol) {
        return fields.computeIfAbsent(symbol, _ -> new StaticField(loader, symbol, exempt.getterOf(symbol)));
    }
}
