package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.form.ValueSurvey;
import dev.knotwork.values.form.Values;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the lambda of a map has captured, in one state. If that is large it is stored once, and the calls name it. A
 * stored value is cut off from the rest of its call, so that is done only where no object is both in it and outside it.
 */
final class Captures {
    private static final String PURPOSE = "Cannot send a captured value";

    private final Values values;
    private final Class<?>[] types;
    private final @Nullable Object[] captured;
    private final List<ValueSurvey> surveys;
    private final Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    private @Nullable Object @Nullable [] stored;
    private final Set<Object> outlines = new HashSet<>();
    private final boolean mayChange;
    private boolean decided;

    Captures(Values values, Class<?>[] types, @Nullable Object[] captured) {
        this.values = values;
        this.types = types;
        this.captured = captured;
        this.surveys = Arrays.stream(captured)
                .map(value -> ValueSurvey.of(values, value, PURPOSE))
                .toList();
        surveys.forEach(survey -> objects.addAll(survey.objects()));
        mayChange = surveys.stream().anyMatch(ValueSurvey::mayChange);
    }

    /** The same object, unless what was captured has changed. */
    Captures now() {
        Captures now = mayChange ? new Captures(values, types, captured) : this;
        return now.isSameAs(this) ? this : now;
    }

    boolean isSameAs(Captures other) {
        return equals(other)
                || (objects.size() == other.objects.size()
                        && IntStream.range(0, captured.length)
                                .allMatch(i -> surveys.get(i)
                                        .digest()
                                        .equals(other.surveys.get(i).digest())));
    }

    @Nullable
    Object[] whole() {
        return captured;
    }

    /** Stores the values, unless two of them share an object. Only the first call does anything. */
    void store() {
        if (decided) {
            return;
        }
        decided = true;
        if (surveys.stream().mapToInt(survey -> survey.objects().size()).sum() == objects.size()
                && surveys.stream().noneMatch(survey -> survey.holdsInRef(objects))
                && !ValueSurvey.haveTiedRefs(values, surveys)) {
            @Nullable Object[] standIns = captured.clone();
            Arrays.setAll(standIns, i -> mayBeShared(i) ? values.byDigest(captured[i], i) : captured[i]);
            objects.forEach(object -> outlines.add(outline(object)));
            for (Object object : objects) {
                if (object instanceof Object[] array) {
                    outlines.add(outline(Arrays.asList(array)));
                }
            }
            stored = standIns;
        }
    }

    /** A worker's calls share a stored value, and the program's own caches may not be safe for threads. */
    private boolean mayBeShared(int index) {
        return !types[index].isPrimitive() && !surveys.get(index).hasOwnCaches();
    }

    /** What may stand for the values beside this item, or null if they must go whole. */
    @Nullable
    Object @Nullable [] storedBeside(ValueSurvey item) {
        return stored == null || maySharePartWith(item) ? null : stored;
    }

    private boolean maySharePartWith(ValueSurvey item) {
        if (item.objects().isEmpty() && item.refs().isEmpty()) {
            return false;
        }
        return item.objects().stream().anyMatch(objects::contains)
                || item.holdsInRef(objects)
                || surveys.stream().anyMatch(survey -> survey.holdsInRef(item.objects()))
                || ValueSurvey.haveTiedRefs(
                        values, Stream.concat(surveys.stream(), Stream.of(item)).toList());
    }

    /** Whether a result may hold a copy of a stored object, where it should hold that object. Then they go whole from now on. */
    boolean mayBeCopiedIn(@Nullable Object result) {
        if (outlines.isEmpty()) {
            return false;
        }
        ValueSurvey survey = ValueSurvey.of(values, result, "Cannot read a result");
        boolean may = survey.holdsView()
                || !survey.refs().isEmpty()
                || survey.objects().stream().map(Captures::outline).anyMatch(outlines::contains);
        if (may) {
            stored = null;
        }
        return may;
    }

    /** The same for an exception, which ends the map and so is not worth searching. */
    boolean mayBeCopiedInThrown(Throwable thrown) {
        return !outlines.isEmpty() && !(thrown instanceof KnotworkException);
    }

    /** Something that is equal for an object and any copy of it, and is quick to find. */
    private static Object outline(Object object) {
        return switch (object) {
            case Collection<?> collection -> List.of(Collection.class, collection.size());
            case Map<?, ?> map -> List.of(Map.class, map.size());
            case Object[] array -> List.of(array.getClass(), array.length);
            default ->
                object.getClass().isArray()
                        ? List.of(
                                object.getClass(), Array.getLength(object), Arrays.deepHashCode(new Object[] {object}))
                        : object.getClass();
        };
    }
}
