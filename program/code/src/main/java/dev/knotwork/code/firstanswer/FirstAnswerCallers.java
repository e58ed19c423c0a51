package dev.knotwork.code.firstanswer;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.PossibleCalls;
import java.lang.classfile.MethodModel;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The functions of a program that might call one that accepts its first answer, without reflection. That may be itself. */
public final class FirstAnswerCallers {
    private final Catalog catalog;
    private final Map<Symbol, Boolean> known = new ConcurrentHashMap<>();

    public FirstAnswerCallers(Catalog catalog) {
        this.catalog = catalog;
    }

    public boolean include(Symbol function) {
        return known.computeIfAbsent(
                function,
                _ -> PossibleCalls.of(resolve(function), catalog).stream()
                        .map(this::resolve)
                        .anyMatch(each -> (Classes.acceptsFirstAnswer(each)
                                        && !Symbol.of(each).equals(function))
                                || catalog.facts(each).calls().anyMatch(function::equals)));
    }

    private MethodModel resolve(Symbol method) {
        return Objects.requireNonNull(catalog.classes.resolve(method));
    }
}
