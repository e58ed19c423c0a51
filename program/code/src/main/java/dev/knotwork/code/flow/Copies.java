package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Follows the elements of some state through one method's shallow copies of it. A change to such a copy leaves the state
 * alone, and a change to one of its elements does not.
 */
final class Copies {
    private static final Pattern COPIES_FIRST = Pattern.compile("[^.]*\\.(clone|toArray|toList|copyOf(Range)?)");
    private static final Pattern COLLECTION = Pattern.compile("java/util/[\\w/]*(List|Set|Map|Queue|Deque|Vector)");
    private static final Pattern GATHERS = Pattern.compile("to(Unmodifiable)?(List|Set)|toCollection");
    private static final Pattern ADDS_NOTHING =
            Pattern.compile("sort|reverse|shuffle|swap|rotate|(remove|retain|poll).*|pop|next|previous");

    /** A library's copies are not followed. */
    private final boolean followed;

    /** The state whose copies are given other elements. That is how a copy is made deep, so these are let go. */
    private final Set<Origin.Root> refilled = new HashSet<>();

    Copies(boolean followed) {
        this.followed = followed;
    }

    /** Repeats an analysis until it lets go of nothing more, since what it found before then may not hold. */
    <T> T settle(Supplier<T> analysis) {
        while (true) {
            int known = refilled.size();
            T found = analysis.get();
            if (refilled.size() == known) {
                return found;
            }
        }
    }

    /** This value may be given new elements. */
    void refill(Set<Origin> value) {
        for (Origin origin : value) {
            if (origin instanceof Origin.Copy copy) {
                refilled.add(copy.of().root());
            }
        }
    }

    /** Those origins of a container to which this change matters. A copy that is only sorted keeps its elements. */
    static Set<Origin> changedBy(Symbol change, Set<Origin> container) {
        Set<Origin> changed = new LinkedHashSet<>(container);
        changed.removeIf(origin -> origin instanceof Origin.Copy
                && ADDS_NOTHING.matcher(change.name()).matches());
        return changed;
    }

    /** A new container with the elements of this one. */
    Set<Origin> of(Set<Origin> container) {
        Set<Origin> copies = new LinkedHashSet<>();
        for (Origin origin : followed ? container : Set.<Origin>of()) {
            if (origin instanceof Origin.Part part) {
                copies.add(new Origin.Copy(part, false));
            } else if (origin instanceof Origin.Copy) {
                copies.add(origin);
            }
        }
        return copies;
    }

    /** A new container that also has these values. */
    Set<Origin> with(Set<Origin> container, Set<Origin> values) {
        Set<Origin> state = new LinkedHashSet<>(values);
        state.removeIf(Origin.Copy.class::isInstance);
        Set<Origin> all = of(state);
        all.addAll(container);
        return all;
    }

    /** What is taken out of a container. The state itself is not told from its elements. */
    Set<Origin> elements(Set<Origin> container) {
        Set<Origin> elements = new LinkedHashSet<>();
        for (Origin origin : container) {
            if (!(origin instanceof Origin.Copy copy)) {
                elements.add(origin);
            } else if (!refilled.contains(copy.of().root())) {
                elements.add(copy.entries() ? new Origin.Copy(copy.of(), false) : copy.of());
            }
        }
        return elements;
    }

    /** The origins of what a method of the JDK returns or constructs. */
    Set<Origin> resultOf(Symbol method, boolean isStatic, List<Set<Origin>> arguments) {
        String name = method.name();
        if (method.owner().equals("java/util/stream/Collectors")) {
            return GATHERS.matcher(name).matches() ? Set.of(new Origin.Gatherer()) : Set.of();
        }
        if (arguments.isEmpty()) {
            return Set.of();
        }
        Set<Origin> first = arguments.getFirst();
        boolean ofCollection = COLLECTION.matcher(method.owner()).matches();
        if (ofCollection && name.equals(ConstantDescs.INIT_NAME)) {
            return method.descriptor().matches("\\(Ljava/util/\\w*(Collection|Set|Map);.*")
                    ? of(arguments.get(1))
                    : Set.of();
        }
        if (ofCollection && name.equals("of")) {
            return method.descriptor().startsWith("([")
                    ? of(first)
                    : arguments.stream().reduce(Set.of(), this::with);
        }
        if (name.matches("map|mapToObj|flatMap") && method.owner().matches("java/util/(stream/.*|Optional)")) {
            return mapped(elements(first), arguments.getLast());
        }
        if (name.matches("getOrDefault|orElse|requireNonNullElse")) {
            Set<Origin> either = new LinkedHashSet<>(isStatic ? first : elements(first));
            either.addAll(arguments.getLast());
            return either;
        }
        if (COPIES_FIRST.matcher(method.owner() + "." + name).matches()
                || (name.equals("collect") && arguments.getLast().contains(new Origin.Gatherer()))) {
            return of(first);
        }
        if (!JdkCalls.returnsAPart(method) && !JdkCalls.selects(method)) {
            return Set.of();
        }
        if (name.equals("entrySet")) {
            Set<Origin> entries = new LinkedHashSet<>();
            first.forEach(origin ->
                    entries.add(origin instanceof Origin.Copy copy ? new Origin.Copy(copy.of(), true) : origin));
            return entries;
        }
        if (isStatic && name.startsWith("of") && !method.descriptor().startsWith("([")) {
            // An Optional of a copy gives back the copy, and not its elements.
            refill(first);
        }
        boolean takesOne =
                method.type().returnType().equals(ConstantDescs.CD_Object) && (!isStatic || JdkCalls.selects(method));
        return takesOne ? elements(first) : first;
    }

    private static Set<Origin> mapped(Set<Origin> elements, Set<Origin> function) {
        Set<Origin> results = new LinkedHashSet<>();
        for (Origin origin : function) {
            if (origin instanceof Origin.Giver(Origin.Part part)) {
                results.addAll(
                        part.root().equals(CallEffects.LATER.root())
                                ? CallEffects.follow(elements, part.via())
                                : Set.of(part));
            }
        }
        return results;
    }
}
