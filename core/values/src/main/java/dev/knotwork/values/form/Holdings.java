package dev.knotwork.values.form;

import dev.knotwork.Cache;
import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.program.ProgramClasses.StaticField;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects with an identity that one static field leads to, each with a path that is the same on every JVM.
 *
 * <p>A path is a hash of steps. A step is a position where positions are the same everywhere, and in a hash table it is
 * the content of the key. Objects that a hash table's order alone tells apart have no path.
 */
public final class Holdings {
    public static final long ITSELF = 0;

    /** A library's static fields lead to much that is its own business. */
    private static final int LIBRARY_DEPTH = 4;

    private static final ScopedValue<Boolean> SEARCHING = ScopedValue.newInstance();

    /** What lies behind more lazy fields than this, as far along a chain, is no constant. */
    private static final int MOST_LAZY_STEPS = 8;

    /** In a name, it comes before the path of each lazy field on the way from the static one. */
    static final String LAZY_STEP = "/";

    /**
     * @param ownWay whether no library's object lies on the way, so that every JVM has the same object there
     * @param hidden whether a lazy field is on the way, or a holder that is not copied by its fields
     * @param inRef whether a {@code Ref} is
     */
    public record Place(
            Holdings holdings, long path, boolean ownWay, boolean ambiguous, boolean hidden, boolean inRef) {}

    /** The digests of keys may take this many objects each, and {@link #SPARE_OBJECTS} more in all. */
    private static final int OBJECTS_PER_KEY = 64;

    private static final int SPARE_OBJECTS = 5_000_000;

    /** An {@code Error}, so that nothing on the way up takes it for a fault of the value. */
    private static final class TooLong extends Error {
        private static final long serialVersionUID = 1;

        TooLong() {
            super(null, null, false, false);
        }
    }

    private record Site(Object owner, ObjectForm form, LazyField field) {}

    private record Visit(Object object, Place place, int depth, boolean hashed) {}

    public final StaticField name;
    final boolean isFinal;
    final boolean inLibrary;
    final IdentityHashMap<Object, Place> places = new IdentityHashMap<>(2);
    private final Map<Long, Object> byPath = new HashMap<>();

    private final Values values;

    /** Those that lead to the lazy field from which these start, outermost first. */
    private final List<Holdings> around;

    private final Map<Long, Site> sites = new HashMap<>();
    private final Map<Long, Holdings> behind = new ConcurrentHashMap<>(0);

    Holdings(Field field, Object root, Values values) {
        this(
                new StaticField(field.getDeclaringClass().getName(), field.getName()),
                Modifier.isFinal(field.getModifiers()),
                values.program.isLibrary(field.getDeclaringClass()),
                List.of(),
                root,
                values);
    }

    private Holdings(
            StaticField name, boolean isFinal, boolean inLibrary, List<Holdings> around, Object root, Values values) {
        this.name = name;
        this.isFinal = isFinal;
        this.inLibrary = inLibrary;
        this.around = around;
        this.values = values;
        ScopedValue.where(SEARCHING, true).run(() -> {
            try {
                new Search(false).from(root);
            } catch (TooLong _) {
                places.clear();
                byPath.clear();
                sites.clear();
                new Search(true).from(root);
            }
        });
    }

    /** The paths of the program's lazy fields among these objects. */
    Set<Long> lazyFields() {
        return sites.keySet();
    }

    /**
     * What one of those leads to, or null while it is empty.
     *
     * @param fills whether to call its getter, as the sender of an object has
     */
    @Nullable
    Holdings behind(long path, boolean fills) {
        Site site = sites.get(path);
        if (site == null || behind.containsKey(path)) {
            return behind.get(path);
        }
        Object root = fills && values.statics.fillerOf(site.field.member.field) != null
                ? site.field.filledIn(site.owner, site.form, values)
                : site.field.member.get(site.owner);
        if (root != null) {
            behind.putIfAbsent(
                    path,
                    new Holdings(
                            new StaticField(name.owner(), name.name() + LAZY_STEP + path),
                            false,
                            false,
                            Stream.concat(around.stream(), Stream.of(this)).toList(),
                            root,
                            values));
        }
        return behind.get(path);
    }

    /** Whether this thread is finding paths. The digests that make those up must not ask for paths in turn. */
    static boolean areBeingFound() {
        return SEARCHING.isBound();
    }

    @Nullable
    Object at(long path) {
        return byPath.get(path);
    }

    private final class Search {
        private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        private final Deque<Visit> open = new ArrayDeque<>();

        /** These wait, in case there is a better way to them. */
        private final Deque<Visit> doubtful = new ArrayDeque<>();

        private final Deque<Visit> hidden = new ArrayDeque<>();

        /** Whether large keys count as alike, since a search that told them apart took too long. */
        private final boolean skipsLarge;

        private long objectsLeft = SPARE_OBJECTS;

        Search(boolean skipsLarge) {
            this.skipsLarge = skipsLarge;
        }

        void from(Object root) {
            Place start = new Place(Holdings.this, ITSELF, true, false, !around.isEmpty(), false);
            open.add(new Visit(root, start, around.size(), false));
            while (!open.isEmpty() || !doubtful.isEmpty() || !hidden.isEmpty()) {
                Visit next = (!open.isEmpty() ? open : !doubtful.isEmpty() ? doubtful : hidden).remove();
                if (around.stream().anyMatch(outer -> outer.places.containsKey(next.object))) {
                    continue;
                }
                Form form = formOf(next.object);
                if (isTied(next, form)) {
                    places.putIfAbsent(next.object, next.place);
                    if (!next.place.ambiguous) {
                        byPath.putIfAbsent(next.place.path, next.object);
                    }
                }
                try {
                    if ((!inLibrary || next.depth < LIBRARY_DEPTH) && seen.add(next.object)) {
                        visit(next, form);
                    }
                } catch (ConcurrentModificationException _) {
                    // What another thread is changing is not the same on every JVM.
                }
            }
        }

        private @Nullable Form formOf(Object object) {
            try {
                return object.getClass().getName().startsWith("dev.knotwork.")
                                && !(object instanceof Collection || object instanceof Map)
                        ? null
                        : values.forms.bind(object.getClass()).form();
            } catch (Refusal | LinkageError _) {
                return null;
            }
        }

        private boolean isTied(Visit visit, @Nullable Form form) {
            if (visit.object instanceof Throwable) {
                return true;
            }
            return form != null
                    && (form.nature == Form.Nature.MUTABLE
                            || form.isTied(visit.object)
                            || (form instanceof ObjectForm
                                    && (visit.depth == 0 || !Immutability.isUnchanging(visit.object, values))));
        }

        private void visit(Visit at, @Nullable Form form) {
            Object object = at.object;
            boolean listed = form instanceof ContainerForm || (form == null && Member.isJdk(object.getClass()));
            if (form instanceof ObjectForm ordinary) {
                if (!ordinary.isDeclaredImmutable() || !inLibrary) {
                    addInOrder(at, ordinary.parts(object), !ordinary.isLibrary(), ordinary.hashes.areKept());
                }
                addLazyFields(at, ordinary);
            } else if (object instanceof Ref<?> ref) {
                addInOrder(hide(at), new Object[] {inLibrary ? null : ref.get()}, false, false);
            } else if (object instanceof CompletableFuture<?> future && future.state() == Future.State.SUCCESS) {
                addInOrder(hide(at), new Object[] {inLibrary ? null : future.resultNow()}, false, false);
            } else if (object instanceof Enum<?> constant) {
                addInOrder(at, fieldsOf(constant, constant.getDeclaringClass()), true, false);
            } else if (object instanceof AtomicReference<?> holder && Member.isJdk(object.getClass())) {
                addInOrder(at, new Object[] {holder.get()}, false, false);
            } else if (form instanceof ViewForm) {
                addInOrder(at, new Object[] {Views.backing(object)}, true, false);
            } else if (listed && (object instanceof Map || object instanceof Set)) {
                if (!inLibrary || !(object instanceof ConcurrentMap)) {
                    addByContent(at, ContainerForm.elements(object), object instanceof Map ? 2 : 1, isOrdered(object));
                }
            } else if (listed && object instanceof Collection) {
                addInOrder(at, ContainerForm.elements(object), true, false);
            } else if (at.hashed && object instanceof Object[] table) {
                addByContent(at, table, 1, false);
            } else if ((form == null || form instanceof SimpleForm) && isAuthored(object.getClass())) {
                visitByReflection(hide(at));
            } else if (form != null) {
                addInOrder(at, form.parts(object), true, false);
            } else if (object.getClass().isHidden()) {
                addInOrder(
                        at,
                        capturedBy(object),
                        !values.program.isLibrary(object.getClass().getNestHost()),
                        false);
            }
        }

        private void addLazyFields(Visit at, ObjectForm form) {
            if (form.isLibrary() || at.place.ambiguous || around.size() == MOST_LAZY_STEPS) {
                return;
            }
            for (LazyField field : form.layout.lazyFields()) {
                if (field.mayHoldState() && field.isUsedByFunctions(values)) {
                    long path = step(at.place.path, field.member.toString().hashCode());
                    sites.put(path, new Site(at.object, form, field));
                }
            }
        }

        private Visit hide(Visit at) {
            Place place = new Place(
                    Holdings.this,
                    at.place.path,
                    false,
                    at.place.ambiguous,
                    true,
                    at.place.inRef || at.object instanceof Ref);
            return new Visit(at.object, place, at.depth, false);
        }

        private boolean isAuthored(Class<?> type) {
            return !Member.isJdk(type)
                    && !type.isHidden()
                    && !type.getName().startsWith("dev.knotwork.")
                    && !values.program.isLibrary(type);
        }

        /** Such an object has a codec, or extends one of the JDK's classes. */
        private void visitByReflection(Visit at) {
            Object object = at.object;
            addInOrder(at, fieldsOf(object, object.getClass()), false, false);
            if (object instanceof Map || object instanceof Set) {
                boolean ordered = object instanceof SequencedMap || object instanceof SequencedCollection;
                addByContent(at, ContainerForm.elements(object), object instanceof Map ? 2 : 1, ordered);
            } else if (object instanceof Collection) {
                add(at, ContainerForm.elements(object), 0, false, false, false);
            }
        }

        private static @Nullable Object[] capturedBy(Object lambda) {
            return Stream.of(lambda.getClass().getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
                    .sorted(Comparator.comparing(Field::getName))
                    .map(field -> RawObjects.get(field, lambda))
                    .toArray();
        }

        private @Nullable Object[] fieldsOf(Object object, Class<?> type) {
            return FieldLayout.hierarchy(type).stream()
                    .filter(owner -> !values.program.isLibrary(owner))
                    .flatMap(owner -> Member.declaredBy(owner).stream())
                    .filter(field -> !field.isAnnotationPresent(Cache.class))
                    .map(field -> RawObjects.get(field, object))
                    .toArray();
        }

        private static boolean isOrdered(Object table) {
            return table instanceof SequencedMap
                    || table instanceof SequencedCollection
                    || !Member.isJdk(table.getClass());
        }

        private void addInOrder(Visit from, @Nullable Object[] parts, boolean ownWay, boolean hashed) {
            for (int i = 0; i < parts.length; i++) {
                add(from, parts[i], i + 1, ownWay, false, hashed);
            }
        }

        /** @param entries runs of {@code width} values, each starting with its key */
        private void addByContent(Visit from, @Nullable Object[] entries, int width, boolean ordered) {
            Map<Long, List<Integer>> byKey = new HashMap<>();
            for (int at = 0; at < entries.length; at += width) {
                if (mayLead(entries[at]) || mayLead(entries[at + width - 1])) {
                    byKey.computeIfAbsent(contentOf(entries[at]), _ -> new ArrayList<>(1))
                            .add(at);
                }
            }
            Map<Long, List<Integer>> byEntry = new TreeMap<>();
            byKey.forEach((key, alike) -> alike.forEach(at -> byEntry.computeIfAbsent(
                            alike.size() == 1 ? key : step(key, contentOf(entries[at + width - 1])),
                            _ -> new ArrayList<>(1))
                    .add(at)));
            byEntry.forEach((key, alike) -> {
                for (int i = 0; i < alike.size(); i++) {
                    for (int side = 0; side < width; side++) {
                        long step = step(key, 2L * i + side);
                        add(from, entries[alike.get(i) + side], step, true, alike.size() > 1 && !ordered, false);
                    }
                }
            });
        }

        /** Keys that are parts of one large graph would each take a walk of all of it, so deep ones count as alike. */
        private long contentOf(@Nullable Object part) {
            objectsLeft = OBJECTS_PER_KEY + (skipsLarge ? 0 : objectsLeft);
            try {
                Key digest = Depth.<@Nullable Key>shallow(() -> SideWalks.tryDigest(values, part, this::countObject));
                return digest == null ? 0 : digest.high();
            } catch (TooLong e) {
                if (skipsLarge) {
                    return 0;
                }
                throw e;
            }
        }

        private void countObject() {
            if (--objectsLeft < 0) {
                throw new TooLong();
            }
        }

        private boolean mayLead(@Nullable Object part) {
            return part != null
                    && (part instanceof Enum
                            ? !Member.isJdk(part.getClass()) && !values.program.isLibrary(part.getClass())
                            : part instanceof Ref || !Forms.isLeaf(part.getClass()));
        }

        private void add(
                Visit from, @Nullable Object part, long step, boolean ownWay, boolean ambiguous, boolean hashed) {
            if (part != null && mayLead(part)) {
                Place place = new Place(
                        Holdings.this,
                        step(from.place.path, step),
                        from.place.ownWay && ownWay && !inLibrary,
                        from.place.ambiguous || ambiguous,
                        from.place.hidden,
                        from.place.inRef);
                (place.hidden ? hidden : place.ambiguous ? doubtful : open)
                        .add(new Visit(part, place, from.depth + 1, hashed));
            }
        }
    }

    private static long step(long path, long step) {
        long mixed = (Long.rotateLeft(path, 23) + step + 1) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 31)) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 29);
    }
}
