package dev.knotwork.code.statics;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the static fields whose values depend on the class at which a cycle of initializers is entered. Each
 * worker enters where its first call does. Any thread may use it.
 */
final class InitializerCycles {
    private static final Pattern FILLS = Pattern.compile("(put|add|remove|compute|replace).*|set|merge|fill|sort");
    private static final Pattern RUNS_LAMBDA =
            Pattern.compile("java/util/(stream/|Optional).*|.*\\.(forEach|compute\\w*|merge|setAll|replaceAll)");

    private final Catalog catalog;
    private final boolean inLibraries;
    private final Predicate<String> isWalked;
    private final Map<String, Walk> walks = new ConcurrentHashMap<>();

    /**
     * @param inLibraries whether to walk libraries too. Calls then lead only to the overrides and lambdas that the same
     *     initializer has made or has read from a static field, since a guess at all others takes minutes, and finds cycles that never run.
     */
    InitializerCycles(Catalog catalog, boolean inLibraries) {
        this.inLibraries = inLibraries;
        this.isWalked = inLibraries ? catalog.classes::isBundled : catalog.authored::contains;
        this.catalog = catalog;
    }

    /** A field of another class that may not be ready when this one is worked out from it. */
    Optional<Symbol> readTooSoonFor(Symbol field) {
        return from(field.owner()).started.stream()
                .filter(entry -> from(entry).spoiled.containsKey(field) && canComeFirst(entry))
                .findFirst()
                .map(entry -> from(entry).spoiled.get(field));
    }

    /**
     * All such fields in the cycles that an initializer leads to, wherever they are entered.
     *
     * @param covered gains the classes for which this would find nothing more
     */
    Map<Symbol, Symbol> spoiledAround(String type, Set<String> covered) {
        Walk whole = new Walk();
        whole.start(type);
        Map<Symbol, Symbol> all = new HashMap<>();
        whole.inCycles.stream()
                .filter(entry -> !covered.contains(entry))
                .filter(entry -> !extendsOneOf(entry, whole.inCycles) || canComeFirst(entry))
                .forEach(entry -> all.putAll(from(entry).spoiled));
        covered.addAll(whole.started);
        return all;
    }

    /** Libraries often keep a subclass's constant in its superclass, and then reach it only from there. */
    private boolean extendsOneOf(String type, Set<String> others) {
        return catalog.classes.ancestors(type).stream()
                .anyMatch(above -> !above.equals(type) && others.contains(above));
    }

    private Walk from(String entry) {
        return walks.computeIfAbsent(entry, _ -> {
            Walk walk = new Walk();
            walk.start(entry);
            return walk;
        });
    }

    /** No value is worked out from a logger, or from the flag of a class's assertions. */
    private static boolean onlyReports(Symbol field) {
        return field.name().equals("$assertionsDisabled") || field.descriptor().matches(".*(Logger|/Log);");
    }

    /** Whether anything but an initializer uses the class. */
    private boolean canComeFirst(String type) {
        return catalog.authored.stream()
                .flatMap(user -> catalog.classes.methods(user).stream())
                .filter(method -> !method.methodName().equalsString(CLASS_INIT_NAME))
                .anyMatch(method -> {
                    if (Symbol.of(method).owner().equals(type)) {
                        return Classes.isKnot(method) || method.methodName().equalsString("main");
                    }
                    Facts facts = catalog.facts(method);
                    return Stream.concat(facts.calls(), facts.fields.stream())
                            .anyMatch(used -> used.owner().equals(type));
                });
    }

    /**
     * An initializer that has begun.
     *
     * @param borrowed the fields of unfinished classes that it has read since it last set one of its own
     */
    private record Running(
            String type, Set<Symbol> methods, Set<Symbol> borrowed, Callables made, Callables unstored) {}

    /** The classes of the objects, and the lambdas, that a call may lead to. */
    private record Callables(Set<String> types, Set<Lambda> lambdas) {
        Callables() {
            this(new LinkedHashSet<>(), new LinkedHashSet<>());
        }

        /** Returns whether it has gained any. */
        boolean add(Callables more) {
            boolean hasMoreTypes = types.addAll(more.types);
            return lambdas.addAll(more.lambdas) || hasMoreTypes;
        }
    }

    /** Goes through initializers as the JVM would from one class, taking every branch. */
    private final class Walk {
        final Set<String> started = new LinkedHashSet<>();

        /** Each field that was worked out from one which changed later, with that one. */
        final Map<Symbol, Symbol> spoiled = new HashMap<>();

        /** The classes that were running when one of them, or one further out, was used again. */
        final Set<String> inCycles = new LinkedHashSet<>();

        private final List<Running> running = new ArrayList<>();
        private final Map<Symbol, Set<Symbol>> derived = new HashMap<>();
        private final Callables madeByAny = new Callables();

        /** What each static field may hold: all that its initializer has made since it set the one before. */
        private final Map<Symbol, Callables> held = new HashMap<>();

        void start(String type) {
            if (isWalked.test(type) && started.add(type)) {
                running.add(new Running(
                        type,
                        new HashSet<>(),
                        new HashSet<>(),
                        inLibraries ? new Callables() : madeByAny,
                        new Callables()));
                start(catalog.classes.header(type).superclass());
                run(catalog.classes.declared(type, CLASS_INIT_NAME, "()V"));
                running.removeLast();
            } else if (!running.isEmpty() && !running.getLast().type.equals(type)) {
                running.stream()
                        .map(Running::type)
                        .dropWhile(outer -> !outer.equals(type))
                        .forEach(inCycles::add);
            }
        }

        private void run(@Nullable MethodModel method) {
            if (method == null
                    || !isWalked.test(Symbol.of(method).owner())
                    || method.code().isEmpty()
                    || !running.getLast().methods.add(Symbol.of(method))) {
                return;
            }
            start(Symbol.of(method).owner());
            // The array or collection with which the present statement began, and the lambda just made.
            Symbol table = null;
            Lambda fresh = null;
            for (CodeElement step : method.code().orElseThrow()) {
                boolean fills = step instanceof ArrayStoreInstruction;
                switch (step) {
                    case FieldInstruction access -> table = access(access, table);
                    case NewObjectInstruction object -> {
                        running.getLast().made.types.add(object.className().asInternalName());
                        running.getLast().unstored.types.add(object.className().asInternalName());
                        start(object.className().asInternalName());
                    }
                    case InvokeDynamicInstruction site -> {
                        fresh = Lambda.of(site);
                        Stream.ofNullable(fresh).forEach(running.getLast().made.lambdas::add);
                        Stream.ofNullable(fresh).forEach(running.getLast().unstored.lambdas::add);
                    }
                    case InvokeInstruction call -> {
                        Symbol callee = Symbol.of(call.method());
                        call(callee, fresh);
                        fresh = null;
                        fills = callee.owner().startsWith("java/util/")
                                && FILLS.matcher(callee.name()).matches();
                    }
                    case StoreInstruction _, NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
                        table = null;
                    default -> {}
                }
                if (fills && table != null) {
                    write(table);
                    table = null;
                }
            }
        }

        /** Returns the table that the statement may go on to fill. */
        private @Nullable Symbol access(FieldInstruction access, @Nullable Symbol table) {
            boolean isRead = access.opcode() == Opcode.GETSTATIC;
            FieldModel declared = (isRead || access.opcode() == Opcode.PUTSTATIC)
                            && isWalked.test(access.owner().asInternalName())
                    ? catalog.classes.resolveField(Symbol.of(access.field()))
                    : null;
            if (declared == null) {
                return table;
            }
            Symbol field = Symbol.of(declared);
            start(field.owner());
            if (inLibraries) {
                followObjects(field, isRead);
            }
            if (!field.owner().equals(running.getLast().type)) {
                if (isRead
                        && !onlyReports(field)
                        && running.stream().anyMatch(outer -> outer.type.equals(field.owner()))) {
                    running.getLast().borrowed.add(field);
                }
                return table;
            }
            if (!isRead) {
                write(field);
                return null;
            }
            return table == null && field.descriptor().matches("\\[.*|Ljava/util/.*") ? field : table;
        }

        private void followObjects(Symbol field, boolean isRead) {
            Running inner = running.getLast();
            if (!isRead) {
                held.computeIfAbsent(field, _ -> new Callables()).add(inner.unstored);
                inner.unstored.types.clear();
                inner.unstored.lambdas.clear();
            } else if (held.containsKey(field)
                    && !LibraryCycles.SOUND.matcher(field.owner()).matches()) {
                inner.made.add(held.get(field));
            }
        }

        private void write(Symbol field) {
            derived.getOrDefault(field, Set.of()).forEach(early -> spoiled.putIfAbsent(early, field));
            Set<Symbol> sources = running.getLast().borrowed;
            for (Symbol source : sources) {
                if (derived.computeIfAbsent(source, _ -> new HashSet<>()).add(field)) {
                    running.getLast().methods.clear(); // The next field may come of the same methods.
                }
            }
            sources.clear();
        }

        private void call(Symbol callee, @Nullable Lambda given) {
            if (callee.owner().startsWith("[")) {
                return;
            }
            if (isWalked.test(callee.owner())) {
                run(catalog.classes.resolve(callee));
            }
            Callables made = running.getLast().made;
            for (String type : callee.name().startsWith("<") ? List.<String>of() : List.copyOf(made.types)) {
                if (isWalked.test(type) && catalog.classes.ancestors(type).contains(callee.owner())) {
                    run(catalog.classes.resolve(new Symbol(type, callee.name(), callee.descriptor())));
                }
            }
            List<Lambda> called = new ArrayList<>(made.lambdas);
            called.removeIf(lambda -> !lambda.site().name().equalsString(callee.name())
                    || !Symbol.typeOf(lambda.site().typeSymbol().returnType()).equals(callee.owner()));
            if (given != null
                    && RUNS_LAMBDA.matcher(callee.owner() + "." + callee.name()).matches()) {
                called.add(given);
            }
            called.stream()
                    .map(Lambda::target)
                    .filter(target -> isWalked.test(target.owner()))
                    .forEach(target -> run(catalog.classes.resolve(target)));
        }
    }
}
