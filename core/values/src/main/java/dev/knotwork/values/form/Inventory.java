package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Ref;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The kinds of ordinary object in a call's arguments, in their constants and in the content of their {@code Ref}s. */
public final class Inventory {
    /** @param apart the {@code Ref}s, constants and large values in it, each of which is walked once for all calls */
    private record Part(
            Set<ObjectForm> forms,
            Set<ObjectForm> repeated,
            List<Object> apart,
            boolean hasMemos,
            boolean hasChanceOrder,
            boolean hasDrawnOrder,
            boolean skipsHook) {}

    /** Takes inventories of one program's values. */
    public static final class Taker {
        private final Values values;
        private final Cache<Object, Part> known =
                Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

        private final Runnable release = known::invalidateAll;

        public Taker(Values values) {
            this.values = values;
            HeldNames.onRelease(release);
        }

        /** @param mayFetch if not, it leaves out the content that this process does not have */
        public Inventory of(@Nullable Object[] arguments, boolean mayFetch) {
            Inventory all = new Inventory(values, arguments);
            Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
            Deque<Part> open = new ArrayDeque<>(List.of(walk(arguments)));
            while (!open.isEmpty()) {
                Part part = open.remove();
                all.forms.addAll(part.forms);
                all.repeated.addAll(part.repeated);
                all.hasMemos |= part.hasMemos;
                all.hasChanceOrder |= part.hasChanceOrder;
                all.hasDrawnOrder |= part.hasDrawnOrder;
                all.skipsHook |= part.skipsHook;
                for (Object next : part.apart.stream().filter(seen::add).toList()) {
                    if (!(next instanceof Ref<?> ref)) {
                        open.add(partOf(next));
                        all.namesRefInConstant |=
                                !isLarge(next) && open.getLast().apart.stream().anyMatch(Ref.class::isInstance);
                    } else if (mayFetch || !Refs.isUnread(ref)) {
                        all.refs.add(ref);
                        open.add(partOf(ref));
                    } else {
                        all.isComplete = false;
                    }
                }
            }
            return all;
        }

        private Part partOf(Object value) {
            Part part = known.getIfPresent(value);
            if (part == null) {
                part = walk(value instanceof Ref<?> ref ? ref.get() : value);
                known.put(value, part);
            }
            return part;
        }

        @SuppressWarnings("ReferenceEquality") // Only the root itself must be entered.
        private Part walk(@Nullable Object root) {
            Set<ObjectForm> forms = new HashSet<>();
            Set<ObjectForm> repeated = new HashSet<>();
            List<Object> apart = new ArrayList<>();
            boolean hasMemos = false;
            boolean hasChanceOrder = false;
            boolean hasDrawnOrder = false;
            boolean skipsHook = false;
            Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
            Deque<Object> open = new ArrayDeque<>(Stream.ofNullable(root).toList());
            while (!open.isEmpty()) {
                Object next = open.removeLast();
                hasMemos |= values.statics.isMemo(next) || values.statics.isCache(next);
                try {
                    Form form = values.forms.bind(next.getClass()).form();
                    if (form.nature == Form.Nature.LEAF && !(next instanceof Ref)) {
                        continue;
                    }
                    if (!seen.add(next)) {
                        if (form instanceof ObjectForm object && !form.isConstant(next)) {
                            repeated.add(object);
                        }
                    } else if (next instanceof Ref || (next != root && (form.isConstant(next) || isLarge(next)))) {
                        apart.add(next);
                    } else {
                        if (form instanceof ObjectForm object) {
                            forms.add(object);
                            skipsHook = skipsHook || object.remaking.isHookSkipped(next);
                        }
                        hasChanceOrder = hasChanceOrder || hadChanceOrder(next);
                        hasDrawnOrder = hasDrawnOrder || HashTables.hasDrawnOrder(next);
                        Arrays.stream(form.parts(next)).filter(Objects::nonNull).forEach(open::add);
                    }
                } catch (Refusal | LinkageError _) {
                    // It is inside a constant, whose digest does not go by its fields.
                }
            }
            return new Part(forms, repeated, apart, hasMemos, hasChanceOrder, hasDrawnOrder, skipsHook);
        }

        private boolean hadChanceOrder(Object table) {
            if (!HashTables.isInHashOrder(table)) {
                return false;
            }
            Object[] keys = (table instanceof Map<?, ?> map ? map.keySet() : (Set<?>) table).toArray();
            return keys.length > 1 && StoredHashes.onceLedToIdentityHash(Arrays.asList(keys), values.forms);
        }

        private boolean isLarge(Object value) {
            return values.largeMerged.recall(value) != null || values.large.recall(value) != null;
        }
    }

    final Set<ObjectForm> forms = new HashSet<>();

    /** Those of which one object, other than a constant, is in several places. */
    final Set<ObjectForm> repeated = new HashSet<>();

    final List<Ref<?>> refs = new ArrayList<>();
    boolean hasMemos;

    /** Whether it has a hash table that each process of an earlier release put in another order. */
    boolean hasChanceOrder;

    private boolean hasDrawnOrder;
    private boolean skipsHook;
    private boolean isComplete = true;

    private boolean namesRefInConstant;
    private final Values values;

    private final @Nullable Object[] arguments;

    private Inventory(Values values, @Nullable Object[] arguments) {
        this.values = values;
        this.arguments = arguments;
    }

    /** Whether an object with no {@code hashCode} is both in the content of a {@code Ref} and beside it. */
    public boolean hasKeyBesideItsRef() {
        if (refs.isEmpty()) {
            return false;
        }
        Set<Object> beside = Collections.newSetFromMap(new IdentityHashMap<>());
        var _ = UnfilledFields.find(arguments, values.forms, beside::add, _ -> false);
        return RefsMet.under(refs).stream()
                .flatMap(met -> met.places.among(beside))
                .anyMatch(values.ties::hashesByIdentity);
    }

    public boolean isComplete() {
        return isComplete;
    }

    /** Whether it holds something that this keying may show otherwise than the usual one. */
    public boolean mayDifferIn(Keying keying) {
        return switch (keying) {
            case USUAL -> false;
            case WITH_REGISTERED_COPIES, WITH_REGISTERED_FIELDS ->
                forms.stream().anyMatch(form -> form.remaking.mayBeRegistered());
            case IN_ANY_ORDER -> hasDrawnOrder;
        };
    }

    /** See {@link Remaking#isHookSkipped}. */
    public boolean skipsHook() {
        return skipsHook;
    }

    public boolean holdsRefs() {
        return !isComplete || !refs.isEmpty();
    }

    /** Whether it has one, or a lazy field, whose content may be in an encoding. */
    public boolean holdsCaches() {
        return hasMemos
                || forms.stream()
                        .flatMap(form -> form.layout.entries.stream())
                        .anyMatch(entry -> entry.role() == FieldLayout.Role.SERIAL
                                || entry.role() == FieldLayout.Role.EMPTIED
                                || entry.role() == FieldLayout.Role.LAZY);
    }

    /** The fields that are on the program's list of caches. */
    public List<String> listedCaches() {
        return forms.stream()
                .flatMap(form -> form.listedCaches.stream())
                .distinct()
                .toList();
    }

    public List<KeyedFields> keyedFields() {
        return Stream.concat(
                        forms.stream()
                                .filter(form -> !form.layout.entries.isEmpty())
                                .map(KeyedFields::of),
                        namesRefInConstant ? Stream.of(KeyedFields.ofRefInConstant(values)) : Stream.empty())
                .toList();
    }
}
