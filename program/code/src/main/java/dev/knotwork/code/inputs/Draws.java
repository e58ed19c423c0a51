package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.PossibleCalls;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds where in a program a {@link Draw} may be passed on. */
public final class Draws {
    private final Catalog catalog;
    private final Map<Symbol, Boolean> passedOn = new ConcurrentHashMap<>();
    private final Map<Symbol, Boolean> drawing = new ConcurrentHashMap<>();
    private final Map<Symbol, Boolean> aboveFirstAnswers = new ConcurrentHashMap<>();
    private final Map<Symbol, Set<String>> classesRead = new ConcurrentHashMap<>();
    private volatile @Nullable Set<Symbol> belowFirstAnswers;

    public Draws(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Whether a method can lead to a function that may call one that draws. */
    public boolean isPassedOnBelow(Symbol method) {
        return catalog.classes.resolve(method) != null
                && passedOn.computeIfAbsent(method, _ -> isPassedOnAmong(functionsBelow(resolve(method))));
    }

    /** Whether any function may call one that draws. */
    public boolean isEverPassedOn() {
        return catalog.isKeptAsTrue("draws passed on", () -> isPassedOnAmong(catalog.functions()));
    }

    /** Whether a function that accepts its first answer might call this one, without reflection. */
    public boolean isBelowFirstAnswer(Symbol function) {
        Set<Symbol> known = belowFirstAnswers;
        if (known == null) {
            belowFirstAnswers = known = catalog.functions().stream()
                    .filter(Classes::acceptsFirstAnswer)
                    .flatMap(caller -> PossibleCalls.of(caller, catalog).stream())
                    .collect(Collectors.toSet());
        }
        return known.contains(function);
    }

    /** Whether this function might call one that accepts its first answer, without reflection. That may be itself. */
    public boolean isAboveFirstAnswer(Symbol function) {
        return aboveFirstAnswers.computeIfAbsent(function, _ -> {
            List<MethodModel> possible = PossibleCalls.of(resolve(function), catalog).stream()
                    .map(this::resolve)
                    .toList();
            return possible.stream()
                    .anyMatch(each -> (Classes.acceptsFirstAnswer(each)
                                    && !Symbol.of(each).equals(function))
                            || catalog.facts(each).calls().anyMatch(function::equals));
        });
    }

    /** What an initializer draws can matter only to other code that reads its class's fields, caches aside. */
    public boolean readsFieldsOf(Symbol function, String className) {
        return classesRead
                .computeIfAbsent(
                        function,
                        _ -> new Reach(catalog, List.of(resolve(function)))
                                .methods.values().stream()
                                        .flatMap(this::classesReadBy)
                                        .collect(Collectors.toSet()))
                .contains(className);
    }

    private Stream<String> classesReadBy(MethodModel method) {
        return catalog.facts(method).fields.stream()
                .filter(field -> !catalog.classes.isCache(field))
                .map(Symbol::owner)
                .filter(owner -> !(isInitializer(method)
                        && owner.equals(Symbol.of(method).owner())));
    }

    private List<MethodModel> functionsBelow(MethodModel method) {
        return new Reach(catalog, List.of(method), false)
                .methods.values().stream().filter(Classes::isKnot).toList();
    }

    private boolean isPassedOnAmong(List<MethodModel> functions) {
        Reach reach = new Reach(catalog, functions);
        Set<String> called = reach.methods.values().stream()
                .flatMap(method -> catalog.facts(method).calls())
                .map(Symbol::name)
                .collect(Collectors.toSet());
        return functions.stream()
                .filter(each ->
                        coversAllCode(reach) || called.contains(Symbol.of(each).name()))
                .anyMatch(this::mayDraw);
    }

    /** Whether any code that a method can reach may draw. */
    public boolean mayBeMadeBelow(Symbol method) {
        return drawing.computeIfAbsent(method, _ -> mayDraw(resolve(method)));
    }

    private boolean mayDraw(MethodModel function) {
        Reach reach = new Reach(catalog, List.of(function));
        return coversAllCode(reach)
                || reach.callsLibraries()
                || reach.methods.values().stream()
                        .filter(method ->
                                catalog.facts(method).calls().anyMatch(call -> Draw.ofCall(call, true) != Draw.NONE))
                        .anyMatch(method -> !isInitializer(method)
                                || readsFieldsOf(
                                        Symbol.of(function), Symbol.of(method).owner()));
    }

    private static boolean coversAllCode(Reach reach) {
        return reach.doubt().compareTo(IdentityScope.CODE) >= 0;
    }

    private static boolean isInitializer(MethodModel method) {
        return method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
    }

    private MethodModel resolve(Symbol method) {
        return Objects.requireNonNull(catalog.classes.resolve(method));
    }
}
