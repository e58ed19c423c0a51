package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.OwnCalls;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the functions whose authors' code uses chance: an unseeded random number, a reading of a clock, or the process's id. */
public final class Draws {
    private static final Pattern CHANCE = Pattern.compile(String.join(
            "|",
            "java/lang/(Strict)?Math\\.random.*",
            "java/lang/(ProcessHandle\\.pid|System\\.identityHashCode).*",
            "java/security/SecureRandom\\..*",
            "java/util/(Splittable)?Random\\.<init>\\(\\)V",
            "java/util/(UUID\\.randomUUID|concurrent/ThreadLocalRandom\\.current).*",
            "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)V",
            "java/util/random/.*\\.(getDefault\\(|create\\(\\)).*",
            "java/util/random/.*Generator\\.of\\(.*"));
    private static final List<String> CLOCKS = List.of(ClockFlow.STOPWATCH, "nanoTime");

    private final Catalog catalog;
    private final Map<Symbol, Boolean> made = new ConcurrentHashMap<>();
    private final Map<Symbol, Boolean> passedOn = new ConcurrentHashMap<>();
    private volatile @Nullable OwnCalls calls;

    public Draws(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Whether a function may draw, short of its callees. */
    public boolean isMadeBy(Symbol function) {
        return made.computeIfAbsent(function, _ -> {
            Collection<MethodModel> own =
                    calls().from(List.of(resolve(function))).values();
            return own.stream().anyMatch(method -> draws(method) && isUsed(method, own));
        });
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

    private List<MethodModel> functionsBelow(MethodModel method) {
        return new Reach(catalog, List.of(method), false)
                .methods.values().stream().filter(Classes::isKnot).toList();
    }

    private boolean isPassedOnAmong(List<MethodModel> functions) {
        List<String> drawing = functions.stream()
                .map(Symbol::of)
                .filter(this::isMadeBy)
                .map(Symbol::name)
                .toList();
        return !drawing.isEmpty()
                && calls().from(functions).values().stream()
                        .flatMap(method -> catalog.facts(method).calls())
                        .anyMatch(call -> drawing.contains(call.name())
                                || call.owner().matches("java/lang/(reflect|invoke)/Method.*"));
    }

    /** What an initializer draws can matter only to code that reads its class's fields. */
    private boolean isUsed(MethodModel method, Collection<MethodModel> own) {
        String owner = Symbol.of(method).owner();
        return !isInitializer(method)
                || own.stream()
                        .filter(other -> !Symbol.of(other).equals(Symbol.of(method)))
                        .flatMap(other -> catalog.facts(other).fields.stream())
                        .anyMatch(field -> field.owner().equals(owner));
    }

    private static boolean isInitializer(MethodModel method) {
        return method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
    }

    private boolean draws(MethodModel method) {
        return catalog.facts(method)
                .calls()
                .anyMatch(call -> CLOCKS.contains(call.name())
                        ? keepsReading(method, call.name())
                        : CHANCE.matcher(call.toString()).matches());
    }

    private static boolean keepsReading(MethodModel method, String clock) {
        ClockFlow flow = new ClockFlow(Symbol.of(method).owner(), true, clock);
        for (Instruction step : new Listing(method.code().orElseThrow()).instructions) {
            if (flow.next(step) == ClockFlow.Use.ESCAPE) {
                return true;
            }
        }
        return false;
    }

    private MethodModel resolve(Symbol method) {
        return Objects.requireNonNull(catalog.classes.resolve(method));
    }

    private OwnCalls calls() {
        OwnCalls known = calls;
        if (known == null) {
            calls = known = new OwnCalls(catalog);
        }
        return known;
    }
}
