package dev.knotwork.code.state;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Effects;
import dev.knotwork.code.flow.Generators;
import dev.knotwork.code.flow.JdkCalls;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Setting;
import dev.knotwork.code.flow.Summaries;
import dev.knotwork.code.heap.Footprints;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a function that reads static state which the rest of the program changes. The rest runs in the user's own
 * process, so a worker would see only what the class initializers left. It is every authored method that no function
 * reaches, with all that those call. Likewise for a variable that only other functions set, since they may run on other
 * workers and it is no part of a call's key.
 */
public final class SharedState {
    /** @param by a method, or an annotation with no member's name */
    private record Change(Symbol by, Effects.Write write) {}

    /** The annotations by which command-line parsers and containers set a field. */
    private static final Pattern INJECTED = Pattern.compile(".*[/$](Option|Parameters?|Argument|Inject);");

    private final boolean hasMain;
    private final Catalog catalog;
    private final Classes classes;
    private final Summaries summaries;
    private final Impurities impurities;
    private final Footprints footprints;
    private final Map<Origin.Root, List<Change>> changes = new LinkedHashMap<>();
    private final Map<Origin.Root, Symbol> setByFunctions = new LinkedHashMap<>();
    private final List<Effects.Alias> aliases = new ArrayList<>();
    private final Map<Boolean, Map<Origin.Root, Symbol>> settings = new ConcurrentHashMap<>();
    private final Map<Origin.Root, List<Symbol>> readBy = new LinkedHashMap<>();
    private boolean surveyed;
    private @Nullable Reach onWorkers;

    /** @param hasMain false for a client's bundle */
    public SharedState(Catalog catalog, boolean hasMain) {
        this.hasMain = hasMain;
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.summaries = new Summaries(catalog, Summaries.Scope.SETTINGS);
        this.impurities = new Impurities(catalog, summaries);
        this.footprints = new Footprints(catalog);
    }

    /** Throws if the function cannot run on a worker. */
    public synchronized void check(MethodModel function, Reach reach) {
        impurities.checkRefs(function, reach);
        if (!Classes.isKnot(function)) {
            impurities.checkClientsLambda(function);
        }
        List<MethodModel> readers =
                reach.methods.values().stream().filter(this::mayReadState).toList();
        if (readers.isEmpty()) {
            return;
        }
        survey();
        Set<Symbol> late = reach.afterInitialization();
        impurities.checkDraws(
                function,
                readers.stream()
                        .filter(reader -> late.contains(Symbol.of(reader)))
                        .toList());
        checkResultsLeft(function, reach, late);
        for (MethodModel reader : readers) {
            Symbol member = Symbol.of(reader);
            for (Origin.Root root : summaries.of(reader).reads) {
                // A library is stopped only if it really gets that far: see SettingGuard.
                if (!(root instanceof Origin.Field) && !catalog.authored.contains(member.owner())) {
                    continue;
                }
                // Nothing else can get at a class's fields before its initializer is done.
                if (!late.contains(member)
                        && root instanceof Origin.Field(Symbol field)
                        && field.owner().equals(member.owner())) {
                    continue;
                }
                for (Change change : changesTo(root)) {
                    if (isMissedBy(reach, late, change)) {
                        throw new KnotworkException(explain(Symbol.of(function), member, root, change));
                    }
                }
                Symbol setter = setByFunctions.get(root);
                if (setter != null && !sets(reach, late, root)) {
                    throw new KnotworkException(Wording.reading(Symbol.of(function), member, root) + ", which "
                            + setter.label() + " sets. Calls run on different workers and are saved by their arguments"
                            + " alone, so pass the value as an argument.");
                }
            }
        }
        checkObjects(Symbol.of(function), reach, hasMain && Classes.isKnot(function));
    }

    /**
     * Follows objects where no {@code StaticWatch} can see a change: in a client, which is not woven, and in a cache, which
     * its initializer leaves empty.
     */
    private void checkObjects(Symbol function, Reach reach, boolean watched) {
        for (Origin.Root root : readByAuthors(reach)) {
            for (Symbol user : readBy.getOrDefault(root, List.of())) {
                if (root instanceof Origin.Field(Symbol field)
                        && catalog.mayBeState(field)
                        && !user.name().equals(CLASS_INIT_NAME)
                        && !reach.methods.containsKey(user)
                        && !runsOnWorkers(user)) {
                    footprints
                            .changedBy(user, function, watched)
                            .map(Origin.Field::new)
                            .ifPresent(changed -> {
                                Effects.Write write = new Effects.Write(new Origin.Part(changed, null), false, null);
                                throw new KnotworkException(
                                        explain(function, function, changed, new Change(user, write)));
                            });
                }
            }
        }
    }

    /** Refuses a function that only fills a static collection or array, which the rest of the program then reads. */
    private void checkResultsLeft(MethodModel function, Reach reach, Set<Symbol> late) {
        Set<Origin.Root> readBack = readByAuthors(reach);
        for (Symbol filler : late.stream()
                .filter(method -> catalog.authored.contains(method.owner()))
                .toList()) {
            for (Effects.Write write : summaries.of(Objects.requireNonNull(reach.methods.get(filler))).writes) {
                if (write.target().root() instanceof Origin.Field(Symbol field)
                        && (field.descriptor().matches("\\[.*|Ljava/util/.*(List|Set|Map|Queue|Deque|Collection);")
                                || JdkCalls.isAccumulator(field.descriptor()))
                        && !readBack.contains(write.target().root())) {
                    for (Symbol reader : readBy.getOrDefault(write.target().root(), List.of())) {
                        if (!runsOnWorkers(reader)) {
                            throw new KnotworkException(Wording.sourceName(Symbol.of(function)) + " changes the field "
                                    + field.label() + ", which " + Wording.sourceName(reader)
                                    + " reads. It runs on a worker,"
                                    + " so your process would not see the change. Return the value instead.");
                        }
                    }
                }
            }
        }
    }

    /** Whether a function may give the variable its value by itself, as with a lazy cache or a scratch buffer. */
    private boolean sets(Reach reach, Set<Symbol> late, Origin.Root root) {
        return reach.methods.entrySet().stream()
                .filter(method -> late.contains(method.getKey())
                        && catalog.authored.contains(method.getKey().owner()))
                .flatMap(method -> summaries.of(method.getValue()).writes.stream())
                .anyMatch(write -> write.target().root().equals(root));
    }

    /** Whether it gives one of the authors' variables a new value. A change within a collection may be a cache's. */
    private boolean setsVariable(Effects.Write write) {
        return write.target().root() instanceof Origin.Field(Symbol field)
                && catalog.authored.contains(field.owner())
                && write.replacesRoot();
    }

    /** The state that the authors' own code reads. */
    public synchronized Set<Origin.Root> readByAuthors(Reach reach) {
        Set<Origin.Root> reads = new LinkedHashSet<>();
        reach.methods.forEach((member, method) -> {
            if (catalog.authored.contains(member.owner()) && mayReadState(method)) {
                reads.addAll(summaries.of(method).reads);
            }
        });
        return reads;
    }

    /** A quick test, which spares most programs the survey. */
    private boolean mayReadState(MethodModel method) {
        Facts facts = catalog.facts(method);
        return facts.fields.stream().anyMatch(catalog::mayBeState)
                || facts.calls()
                        .anyMatch(call ->
                                !Setting.readBy(classes, call, null).isEmpty() || JdkCalls.readsSurroundings(call));
    }

    private void survey() {
        if (surveyed) {
            return;
        }
        for (String type : catalog.authored) {
            for (MethodModel method : classes.methods(type)) {
                Symbol by = Symbol.of(method);
                Effects effects = summaries.of(method);
                if (Classes.isKnot(method)) {
                    effects.writes.stream()
                            .filter(this::setsVariable)
                            .forEach(write ->
                                    setByFunctions.putIfAbsent(write.target().root(), by));
                    continue;
                }
                effects.reads.forEach(root ->
                        readBy.computeIfAbsent(root, _ -> new ArrayList<>()).add(by));
                aliases.addAll(effects.aliases);
                surveyReflection(method);
                for (Effects.Write write : effects.writes) {
                    Origin.Root root = write.target().root();
                    boolean initial = by.name().equals(CLASS_INIT_NAME)
                            && root instanceof Origin.Field(Symbol field)
                            && field.owner().equals(type);
                    if (!initial && !(root instanceof Origin.Parameter)) {
                        add(new Change(by, write));
                    }
                }
            }
            for (FieldModel field : assignable(type)) {
                Classes.annotations(field)
                        .filter(annotation ->
                                INJECTED.matcher(annotation.className()).matches())
                        .forEach(annotation -> assigned(
                                field,
                                new Symbol(
                                        Classes.namedIn(annotation.className().stringValue())
                                                .getFirst(),
                                        "",
                                        "")));
            }
        }
        surveyed = true;
    }

    /** A method that sets fields by reflection is taken to set those of the classes that it names. */
    private void surveyReflection(MethodModel method) {
        Facts facts = catalog.facts(method);
        if (facts.virtual.stream()
                .anyMatch(call -> call.owner().equals("java/lang/reflect/Field")
                        && call.name().matches("set(?!Accessible).*"))) {
            facts.types.forEach(type -> assignable(type).forEach(field -> assigned(field, Symbol.of(method))));
        }
    }

    private List<FieldModel> assignable(String type) {
        ClassModel model = classes.isBundled(type) ? classes.model(type) : null;
        return model == null
                ? List.of()
                : model.fields().stream()
                        .filter(field -> field.flags().has(AccessFlag.STATIC)
                                && !field.flags().has(AccessFlag.FINAL))
                        .toList();
    }

    private void assigned(FieldModel field, Symbol by) {
        add(new Change(by, new Effects.Write(new Origin.Part(new Origin.Field(Symbol.of(field)), null), true, null)));
    }

    private void add(Change change) {
        changes.computeIfAbsent(change.write().target().root(), _ -> new ArrayList<>())
                .add(change);
    }

    /** The changes to this state, under its own name or another. */
    private List<Change> changesTo(Origin.Root root) {
        List<Change> found = new ArrayList<>(changes.getOrDefault(root, List.of()));
        if (root instanceof Origin.Property read) {
            // Where a name is computed it may be any.
            changes.forEach((other, made) -> {
                if (other instanceof Origin.Property set && (set.name() == null) != (read.name() == null)) {
                    found.addAll(made);
                }
            });
        }
        Set<Origin.Root> same = new LinkedHashSet<>();
        addAliases(root, same);
        same.remove(root);
        for (Origin.Root other : same) {
            changes.getOrDefault(other, List.of()).stream()
                    .filter(change -> !change.write().replacesRoot())
                    .forEach(found::add);
        }
        return found;
    }

    private void addAliases(Origin.Root root, Set<Origin.Root> same) {
        if (!(root instanceof Origin.Field) || !same.add(root)) {
            return;
        }
        for (Effects.Alias alias : aliases) {
            if (alias.value() instanceof Origin.Part part && part.root().equals(root)) {
                addAliases(alias.field(), same);
            } else if (alias.value() instanceof Origin.Part part
                    && alias.field().equals(root)) {
                addAliases(part.root(), same);
            } else if (alias.value() instanceof Origin.Holder holder
                    && alias.field().equals(root)) {
                addAliases(holder.root(), same);
            }
        }
    }

    /** Whether a function with this reach could see the change in plain Java, and would not on a worker. */
    private boolean isMissedBy(Reach reach, Set<Symbol> late, Change change) {
        Symbol via = change.write().target().via();
        Symbol filler = change.write().filler();
        if (reach.methods.containsKey(change.by())
                || (via != null && classes.isBundled(via.owner()) && !reach.fields.contains(via))
                || (filler != null && late.contains(filler) && !Generators.SEEDED.equals(via))) {
            return false;
        }
        if (change.by().name().equals(CLASS_INIT_NAME)) {
            return true; // On a worker it would have run or not, depending on the calls that came before.
        }
        return !runsOnWorkers(change.by());
    }

    private boolean runsOnWorkers(Symbol method) {
        if (onWorkers == null) {
            onWorkers = new Reach(catalog, catalog.functions());
        }
        return onWorkers.methods.containsKey(method);
    }

    /** The JVM's settings and properties that the authors change, in code that workers run or not, and by what. */
    Map<Origin.Root, Symbol> settingsChanged(boolean onWorkersToo) {
        return settings.computeIfAbsent(onWorkersToo, this::findSettings);
    }

    private synchronized Map<Origin.Root, Symbol> findSettings(boolean onWorkersToo) {
        survey();
        Map<Origin.Root, Symbol> found = new LinkedHashMap<>();
        changes.forEach((root, made) -> made.stream()
                .filter(change -> (root instanceof Setting || root instanceof Origin.Property)
                        && runsOnWorkers(change.by()) == onWorkersToo)
                .forEach(change -> found.putIfAbsent(root, change.by())));
        return found;
    }

    private static String explain(Symbol function, Symbol reader, Origin.Root root, Change change) {
        Origin.Root changed = change.write().target().root();
        return Wording.reading(function, reader, root)
                + ", and " + Wording.sourceName(change.by()) + " can change "
                + (changed.equals(root) ? "it" : Wording.describe(changed))
                + ". Workers do not share static state with your process, so they would not see the change. Pass the"
                + " value as an argument (in a Ref if it is large), or set it only in its class's initializer.";
    }
}
