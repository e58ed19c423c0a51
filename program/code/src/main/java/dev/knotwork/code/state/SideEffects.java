package dev.knotwork.code.state;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Effects;
import dev.knotwork.code.flow.JdkCalls;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Summaries;
import dev.knotwork.code.flow.Trace;
import dev.knotwork.code.heap.Footprints;
import dev.knotwork.code.heap.Hazards;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the lambda of a {@code map} or {@code fork} shares a change with other items or with its parent, which
 * plain Java makes in order. A doubt costs only parallelism, so it follows every call. Any thread may use it.
 */
public final class SideEffects {
    private final Catalog catalog;
    private final Classes classes;
    private final Summaries summaries;
    private @Nullable Set<Origin.Root> threadsState;
    private @Nullable Hazards hazards;

    public SideEffects(Catalog catalog) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.summaries = new Summaries(catalog, Summaries.Scope.EVERY_CHANGE);
    }

    private Effects of(MethodModel method) {
        return summaries.of(method);
    }

    /**
     * The instructions of a lambda's body before which an item must wait for the earlier ones.
     *
     * @param captured how many parameters, with a receiver, all the items share
     */
    public synchronized Set<Integer> turns(MethodModel body, int captured) {
        Trace trace = summaries.trace(body);
        Listing code = new Listing(body.code().orElseThrow());
        List<Effects.Write> shared = trace.steps.values().stream()
                .flatMap(step -> step.writes().stream())
                .filter(write -> outlivesItem(write.target())
                        && !(write.target().root() instanceof Origin.Parameter(int index)
                                && index >= captured
                                && isItemsOwn(write, body)))
                .toList();
        Set<Origin.Root> read = trace.steps.values().stream()
                .flatMap(step -> step.reads().stream())
                .map(Origin.Part::root)
                .collect(Collectors.toSet());
        Set<Integer> turns = new TreeSet<>();
        trace.steps.forEach((at, step) -> {
            boolean counts = code.instructions.get(at) instanceof InvokeInstruction call
                    && JdkCalls.isCount(Symbol.of(call.method()));
            if (step.writes().stream()
                            .map(Effects.Write::target)
                            .anyMatch(target -> outlivesItem(target) && (!counts || read.contains(target.root())))
                    || shared.stream().anyMatch(write -> isSeen(write, step))) {
                turns.add(at);
            }
        });
        turns.addAll(sharedUses(body, captured, turns));
        turns.addAll(staticUses(body));
        for (int at = 0; at < code.instructions.size(); at++) {
            if (printsLast(code, at)) {
                turns.add(at);
            }
        }
        // An item that waited with a lock in hand would keep the earlier ones from finishing.
        for (int at = 0; at < code.instructions.size() && !turns.isEmpty(); at++) {
            if (JdkCalls.takesLock(code.instructions.get(at))) {
                turns.add(at);
            }
        }
        return turns;
    }

    /** Another object that an item leads to may be several items' too, as an account is of its trades. */
    private boolean isItemsOwn(Effects.Write write, MethodModel body) {
        Symbol via = write.target().via();
        return via == null
                || !catalog.authored.contains(via.owner())
                || (write.assigns()
                        && Classes.namedIn(body.methodTypeSymbol()
                                        .parameterList()
                                        .getLast()
                                        .descriptorString())
                                .stream()
                                .anyMatch(type -> classes.ancestors(type).contains(via.owner())
                                        || classes.ancestors(via.owner()).contains(type)));
    }

    /** A summary ends at a static field's lambdas and collections, so what they lead to is followed apart. */
    private Set<Integer> staticUses(MethodModel branch) {
        if (of(branch).reads.stream()
                .noneMatch(root -> root instanceof Origin.Field(Symbol field)
                        && field.descriptor().length() > 1
                        && catalog.mayBeState(field))) {
            return Set.of();
        }
        return hazards().usesIn(branch);
    }

    /** A summary also loses an object that passes through a collection or a callback. */
    private Set<Integer> sharedUses(MethodModel branch, int captured, Set<Integer> known) {
        return branch.code().isEmpty() || onlyPassesOn(branch)
                ? Set.of()
                : hazards().sharedUsesIn(branch, captured, known);
    }

    /** A quick test, which spares the usual lambda the rest: it sets and catches nothing, and calls only functions and arithmetic. */
    private boolean onlyPassesOn(MethodModel branch) {
        return of(branch).writes.isEmpty()
                && branch.code().orElseThrow().exceptionHandlers().isEmpty()
                && catalog.facts(branch).calls().allMatch(call -> {
                    MethodModel callee = classes.isBundled(call.owner()) ? classes.resolve(call) : null;
                    return callee == null
                            ? Footprints.isInert(call.owner())
                                    && !call.descriptor().contains("Object;")
                            : Classes.isKnot(callee);
                });
    }

    private Hazards hazards() {
        if (hazards == null) {
            hazards = new Hazards(catalog);
        }
        return hazards;
    }

    /** A bit for each captured variable through which a lambda's body changes something, and the sign for its item. */
    public synchronized long changedCaptures(MethodModel body, int captured) {
        long changed = 0;
        for (Effects.Write write : of(body).writes) {
            if (write.target().root() instanceof Origin.Parameter(int index)) {
                changed |= index < captured ? 1L << index : Long.MIN_VALUE;
            }
        }
        return changed;
    }

    /** Names what a method changes outside itself: that which this instruction touches, if it touches any. */
    public synchronized Optional<String> sharedAt(MethodModel method, int at) {
        Trace.Step step = summaries.trace(method).step(at);
        Set<Effects.Write> writes = of(method).writes;
        return writes.stream()
                .filter(write -> step.writes().contains(write) || isSeen(write, step))
                .findFirst()
                .or(() -> writes.stream().findFirst())
                .map(write -> Wording.describe(method, write.target().root()));
    }

    /** Whether the lambda or method reference that an instruction makes changes anything but objects of its own. */
    public synchronized boolean changes(MethodModel maker, int at) {
        Lambda lambda = Lambda.of(new Listing(maker.code().orElseThrow()).instructions.get(at));
        MethodModel body =
                lambda != null && catalog.authored.contains(lambda.target().owner())
                        ? classes.resolve(lambda.target())
                        : null;
        return summaries.trace(maker).step(at).writes().stream()
                        .map(Effects.Write::target)
                        .anyMatch(target -> target.root() instanceof Origin.Local || outlivesItem(target))
                || (body != null
                        && !Classes.isKnot(body)
                        && !(staticUses(body).isEmpty()
                                && sharedUses(body, Integer.MAX_VALUE, Set.of()).isEmpty()));
    }

    /**
     * Whether the lambda that an instruction makes reads a thread-local which the authors have a library set, or change
     * in place. What they set themselves is noticed as they do it.
     */
    public synchronized boolean readsThreadsState(MethodModel maker, int at) {
        return summaries.trace(maker).step(at).reads().stream()
                .map(Origin.Part::root)
                .anyMatch(
                        root -> Summaries.isThreadLocal(root) && threadsState().contains(root));
    }

    private Set<Origin.Root> threadsState() {
        if (threadsState == null) {
            Summaries settings = new Summaries(catalog, Summaries.Scope.SETTINGS);
            List<Effects.Write> writes = catalog.authored.stream()
                    .flatMap(type -> classes.methods(type).stream())
                    .filter(method -> !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
                    .flatMap(method -> settings.of(method).writes.stream())
                    .filter(write -> !isLibrarysCache(write))
                    .toList();
            threadsState =
                    writes.stream().map(write -> write.target().root()).collect(Collectors.toCollection(HashSet::new));
            for (Effects.Write write : writes) {
                if (write.replacesRoot() && !settings.isLibrarys(write.target().root())) {
                    threadsState.remove(write.target().root());
                }
            }
        }
        return threadsState;
    }

    /** It is filled in answering a question, or is a pool somewhere beneath the thread-local. */
    private boolean isLibrarysCache(Effects.Write write) {
        Symbol filler = write.filler();
        return filler != null
                && !catalog.authored.contains(filler.owner())
                && (!filler.descriptor().endsWith(")V") || write.target().via() != null);
    }

    /** Whether what the lambda that an instruction makes can read may be changed while it runs. */
    public synchronized boolean isOvertaken(MethodModel maker, int at, Lambda lambda, boolean joins) {
        Trace trace = summaries.trace(maker);
        Listing code = new Listing(maker.code().orElseThrow());
        for (Origin.Part used : List.copyOf(trace.step(at).reads())) {
            if (!joins
                    && used.root() instanceof Origin.Parameter
                    && takesContainer(lambda.site().typeSymbol())) {
                return true; // Its caller gets the fork, and is free to change what it passed.
            }
            Set<Origin.Root> keepers = trace.steps.values().stream()
                    .filter(step -> step.reads().contains(used))
                    .flatMap(step -> step.writes().stream())
                    .map(write -> write.target().root())
                    .filter(root -> !root.equals(used.root()))
                    .collect(Collectors.toSet());
            for (int later : code.following(at, used.root() instanceof Origin.Local(int made) ? made : -1)) {
                if (changesPart(code, trace.step(later), keepers)
                        || trace.step(later).writes().stream()
                                .anyMatch(write -> overlap(write.target(), used)
                                        && (used.root() instanceof Origin.Local || outlivesItem(write.target())))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The parameters whose objects a method may change after an instruction. */
    public synchronized List<Integer> parametersChangedAfter(MethodModel method, int at) {
        Trace trace = summaries.trace(method);
        return new Listing(method.code().orElseThrow())
                .following(at, -1).stream()
                        .flatMap(later -> trace.step(later).writes().stream())
                        .map(write -> write.target().root() instanceof Origin.Parameter(int index) ? index : -1)
                        .filter(index -> index >= 0)
                        .distinct()
                        .toList();
    }

    /** Whether a step changes something that it took out of one of these objects, as opposed to a container itself. */
    private boolean changesPart(Listing code, Trace.Step step, Set<Origin.Root> keepers) {
        List<Origin.Part> targets =
                step.writes().stream().map(Effects.Write::target).toList();
        return targets.stream().anyMatch(target -> keepers.contains(target.root()))
                && targets.stream()
                        .anyMatch(target -> (target.via() != null
                                        && catalog.authored.contains(
                                                target.via().owner()))
                                || (target.root() instanceof Origin.Local(int made)
                                        && code.instructions.get(made) instanceof InvokeInstruction call
                                        && call.typeSymbol().returnType().equals(ConstantDescs.CD_Object)));
    }

    /** Printing is no part of an answer, so it is put in order only where that holds up no call. */
    private boolean printsLast(Listing code, int at) {
        return code.instructions.get(at) instanceof InvokeInstruction print
                && prints(Symbol.of(print.method()))
                && code.following(at, -1).stream()
                        .noneMatch(later -> code.instructions.get(later) instanceof InvokeInstruction call
                                && mayWait(Symbol.of(call.method())));
    }

    /** Whether it is a method of a print stream, or a helper that calls one and nothing but the JDK. */
    private boolean prints(Symbol method) {
        MethodModel helper = catalog.authored.contains(method.owner()) ? classes.resolve(method) : null;
        if (helper == null || Classes.isKnot(helper)) {
            return method.owner().equals("java/io/PrintStream");
        }
        Facts facts = catalog.facts(helper);
        return facts.calls().allMatch(call -> call.owner().startsWith("java/"))
                && facts.virtual.stream().anyMatch(this::prints);
    }

    private boolean mayWait(Symbol method) {
        return !method.owner().startsWith("java/") && !prints(method);
    }

    public static boolean takesContainer(MethodTypeDesc type) {
        return type.parameterList().stream()
                .map(ClassDesc::descriptorString)
                .anyMatch(name -> name.matches("\\[.*|Ljava/util/\\w+;"));
    }

    private static boolean outlivesItem(Origin.Part target) {
        return !(target.root() instanceof Origin.Local);
    }

    private static boolean isSeen(Effects.Write write, Trace.Step step) {
        return step.reads().stream().anyMatch(read -> overlap(write.target(), read))
                || (write.assigns() && step.loads().contains(write.target()));
    }

    /** Only two fields of one class are known to be apart. */
    private static boolean overlap(Origin.Part one, Origin.Part other) {
        return one.root().equals(other.root()) && !areSiblings(one.via(), other.via());
    }

    private static boolean areSiblings(@Nullable Symbol one, @Nullable Symbol other) {
        return one != null && other != null && one.owner().equals(other.owner()) && !one.equals(other);
    }
}
