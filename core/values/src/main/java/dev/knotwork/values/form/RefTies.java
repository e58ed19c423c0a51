package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.RefsMet.Met;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an object one if it is in several of a value's {@code Ref}s, or in one and beside it, although each content is stored by
 * itself. That is known only once the value has been walked, so it is then walked again, after a {@link TieTable}.
 *
 * <p>An argument that lies beside a {@code Ref} is taken from the content, which all calls share. In a result it is the other way
 * round: the content is given the object, so that a caller who wants only the worst path need not fetch them all.
 */
final class RefTies {
    /**
     * What a second walk must write.
     *
     * @param given for some contents, the objects that they take from the value, by their numbers in the content
     */
    record Found(
            List<Met> contents,
            Object rows,
            Map<Object, RefPlaces.Place> places,
            Map<Met, Map<Integer, Object>> given) {}

    private static final int MOST_REMEMBERED = 1 << 16;

    private final Values values;

    /** By the contents' ids. */
    private final Cache<List<Long>, TieTable> tables = Caffeine.newBuilder()
            .maximumWeight(MOST_REMEMBERED)
            .<List<Long>, TieTable>weigher((ids, _) -> ids.size())
            .softValues()
            .executor(Runnable::run)
            .build();

    /** By the contents' digests and the rows, so that calls share tied copies as they do plain ones. */
    private final Cache<List<Object>, List<Ref<?>>> copies =
            Caffeine.newBuilder().softValues().executor(Runnable::run).build();

    private final Runnable release = this::clear;

    RefTies(Values values) {
        this.values = values;
        HeldNames.onRelease(release);
    }

    private void clear() {
        tables.invalidateAll();
        copies.invalidateAll();
    }

    /** Null if the walk has cut no tie. */
    @Nullable
    Found find(Encoder out, boolean isArguments) {
        Found found = findAmongNamed(out, isArguments);
        Map<Object, RefPlaces.Place> places = takenFromPassed(out);
        if (!places.isEmpty() && values.program.firstAnswersShowSharing()) {
            keepOnlyKeys(places, found == null ? Set.of() : found.places.keySet());
        }
        if (places.isEmpty()) {
            return found;
        } else if (found == null) {
            return new Found(List.of(), List.of(), places, Map.of());
        }
        places.forEach(found.places::putIfAbsent);
        return found;
    }

    /** An outcome's objects that come from its arguments' {@code Ref}s, and that code could tell from their copies. */
    private Map<Object, RefPlaces.Place> takenFromPassed(Encoder out) {
        if (out.passedRefs == null || out.remembered == null || !out.isExact()) {
            return Map.of();
        }
        Map<Object, RefPlaces.Place> places = RefPlaces.ofShared(out, out.passedRefs.opened());
        places.keySet().removeIf(out::isUntied);
        return places;
    }

    /**
     * Earlier releases returned the caller's own only for objects that hash by identity, and for parts of a {@code Ref} that the
     * outcome holds too. To do so for any other would change the key of a first answer that is then passed it.
     */
    private void keepOnlyKeys(Map<Object, RefPlaces.Place> places, Set<Object> besideRefs) {
        Set<Object> inKeys = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Object> keys =
                places.keySet().stream().filter(this::hashesByIdentity).toList();
        keys.forEach(key -> {
            var _ = UnfilledFields.find(key, values.forms, inKeys::add, _ -> false);
        });
        for (Object part : places.keySet()) {
            if (!inKeys.contains(part) && !besideRefs.contains(part)) {
                throw new Refusal("it holds a " + part.getClass().getTypeName() + " from the content of a Ref. Its"
                        + " caller cannot be given its own, since that could change the key of a first answer that takes"
                        + " objects or several collections. Return a copy of it");
            }
        }
        places.keySet().removeIf(part -> !hashesByIdentity(part));
    }

    boolean hashesByIdentity(Object object) {
        return values.forms.bind(object.getClass()).form() instanceof ObjectForm
                && KeptOrder.HASHES_BY_IDENTITY.get(object.getClass());
    }

    private @Nullable Found findAmongNamed(Encoder out, boolean isArguments) {
        List<Ref<?>> refs = out.refs();
        boolean isAlone = refs.size() == 1 && out.remembered == null && out.arguments == null;
        if (refs.isEmpty() || isAlone || !out.isExact() || refs.stream().allMatch(Refs::showsNothing)) {
            return null;
        }
        List<Met> all = out.refsMet();
        PassedRefs passed = out.passedRefs;
        Predicate<Met> isOwn = met -> passed != null && passed.has(met.ref);
        Map<Met, Map<Integer, Object>> given = new HashMap<>();
        for (Met met : all) {
            if (!isArguments && !isOwn.test(met)) {
                beside(met.places, out)
                        .forEach(each ->
                                given.computeIfAbsent(met, _ -> new TreeMap<>()).put(met.places.numberOf(each), each));
            }
        }
        Map<Object, RefPlaces.Place> places = RefPlaces.ofShared(
                out, isArguments ? all : all.stream().filter(isOwn).toList());
        boolean namesInner = places.values().stream().anyMatch(place -> place.content().around != null);
        TieTable table = given.isEmpty() && all.stream().noneMatch(isOwn)
                ? tableOf(all, namesInner)
                : TieTable.of(all, isOwn, given.keySet(), namesInner, values.forms);
        return table.contents().isEmpty() && places.isEmpty()
                ? null
                : new Found(table.contents().stream().map(all::get).toList(), table.rows(), places, given);
    }

    /** The objects of a content that the walk has written, or that its reader has already. */
    private Stream<Object> beside(RefPlaces content, Encoder out) {
        return Stream.concat(
                        out.remembered == null ? Stream.empty() : content.among(out.remembered.keySet()),
                        out.arguments == null ? Stream.empty() : content.among(out.arguments.objects()))
                .filter(each ->
                        !content.isUntied(each) && !out.isUntied(each) && RefPlaces.hasIdentity(each, values.forms));
    }

    boolean areTied(List<Ref<?>> refs) {
        return !tableOf(RefsMet.under(refs), false).contents().isEmpty();
    }

    private TieTable tableOf(List<Met> all, boolean namesInner) {
        if (all.size() < 2 || all.stream().allMatch(met -> met.places.isPlainCopy())) {
            return TieTable.EMPTY;
        }
        List<Long> ids = new ArrayList<>();
        all.forEach(met -> ids.add(met.places == RefPlaces.NONE ? met.key.low() : met.places.id));
        ids.add(namesInner ? 0 : all.stream().filter(met -> met.around == null).count());
        TieTable table = tables.getIfPresent(ids);
        if (table == null) {
            table = TieTable.of(all, _ -> false, Set.of(), namesInner, values.forms);
            tables.put(ids, table);
        }
        return table;
    }

    /** Begins the second walk. */
    static void writeTable(Encoder out, Found found) {
        out.inRefs = found.places;
        if (!found.contents.isEmpty()) {
            out.writeByte(Form.TIED_REFS);
            out.writeNumber(found.contents.size());
            Map<Met, Integer> rows = new HashMap<>();
            for (Met met : found.contents) {
                out.write(met.ref, Slot.ANY);
                rows.put(met, rows.size());
            }
            out.write(found.rows, Slot.ANY);
            out.writeByte(found.given.isEmpty() ? 0 : 1);
            out.tiedRefs = rows;
        }
    }

    /** Ends it. */
    static void writeGiven(Encoder out, Found found) {
        if (!found.given.isEmpty()) {
            for (Met met : found.contents) {
                Map<Integer, Object> objects = found.given.getOrDefault(met, Map.of());
                out.writeNumber(objects.size());
                objects.forEach((number, object) -> {
                    out.writeNumber(number);
                    out.write(object, Slot.ANY);
                });
            }
        }
    }

    /** Reads a table, and the value after it. */
    @Nullable
    Object read(Decoder in, Slot slot) {
        List<Ref<?>> named = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            named.add((Ref<?>) Objects.requireNonNull(in.read(Slot.ANY)));
        }
        Object rows = Objects.requireNonNull(in.read(Slot.ANY));
        boolean gives = in.readByte() != 0;
        List<Ref<?>> tied = gives || in.outcomeRefs != null || !named.stream().allMatch(Refs::isPlainCopy)
                ? tie(named, rows, in.outcomeRefs)
                : share(named, rows);
        in.useTable(tied);
        Object value = in.read(slot);
        for (Ref<?> ref : gives ? tied : List.<Ref<?>>of()) {
            Map<Integer, Object> objects = new HashMap<>();
            for (int left = in.readCount(); left > 0; left--) {
                objects.put(in.readInt(), Objects.requireNonNull(in.read(Slot.ANY)));
            }
            if (!objects.isEmpty()) {
                values.refs.give(ref, objects);
            }
        }
        return value;
    }

    private List<Ref<?>> share(List<Ref<?>> named, Object rows) {
        List<Object> names = new ArrayList<>(List.of(rows instanceof Ref<?> ref ? unheldName(ref) : rows));
        named.forEach(ref -> names.add(unheldName(ref)));
        List<Ref<?>> known = copies.getIfPresent(names);
        if (known != null) {
            return known;
        }
        List<Ref<?>> tied = tie(named, rows, null); // It may fetch, so no lock is held.
        return copies.get(names, _ -> tied);
    }

    /** The original would keep the content from being forgotten. */
    private static Key unheldName(Ref<?> ref) {
        Key key = Refs.nameOf(ref);
        return new Key(key.high(), key.low());
    }

    private List<Ref<?>> tie(List<Ref<?>> named, Object rows, @Nullable OutcomeRefs outcome) {
        Iterator<Integer> numbers = ((List<?>) Objects.requireNonNull(rows instanceof Ref<?> ref ? ref.get() : rows))
                .stream().map(Integer.class::cast).iterator();
        List<Ref<?>> tied = new ArrayList<>();
        for (Ref<?> plain : named) {
            int first = numbers.next();
            tied.add(
                    first == TiedCopy.PLAIN
                            ? plain
                            : values.refs.newCopy(Refs.nameOf(plain), new TiedCopy(first, numbers, tied), outcome));
        }
        return tied;
    }
}
