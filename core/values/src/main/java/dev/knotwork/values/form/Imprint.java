package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.raw.Primitive;
import dev.knotwork.values.raw.RecordMaker;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What each place in a value that can be written to held at one moment. While they all hold the same, the value has not
 * changed. Otherwise it may have. Unlike a {@link Snapshot} it makes no copies, and so it can be taken of any value.
 */
final class Imprint {
    private final List<BooleanSupplier> places;

    private Imprint(List<BooleanSupplier> places) {
        this.places = places;
    }

    /** Null if some part cannot be looked into, or is half built. */
    static @Nullable Imprint of(@Nullable Object value, Values values) {
        try {
            return values.forms.halfBuilt.mayBeIn(value) ? null : new Imprint(new Walk(values).over(value));
        } catch (RuntimeException _) {
            return null;
        }
    }

    boolean holds() {
        try {
            for (BooleanSupplier place : places) {
                if (!place.getAsBoolean()) {
                    return false;
                }
            }
            return true;
        } catch (RuntimeException _) {
            return false; // A view throws once what it views has changed.
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean areSame(@Nullable Object[] some, @Nullable Object[] others) {
        boolean same = some.length == others.length;
        for (int i = 0; same && i < some.length; i++) {
            same = some[i] == others[i];
        }
        return same;
    }

    private static final class Walk {
        private final Values values;
        private final List<BooleanSupplier> places = new ArrayList<>();
        private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        private final Deque<Object> unopened = new ArrayDeque<>();

        /** The parts that are compared by their digest. */
        private final List<Object> hashed = new ArrayList<>();

        private long roomForArrays = 4 * Snapshot.MOST_BYTES;

        Walk(Values values) {
            this.values = values;
        }

        List<BooleanSupplier> over(@Nullable Object value) {
            meet(value);
            while (!unopened.isEmpty()) {
                open(unopened.removeLast());
            }
            if (!hashed.isEmpty()) {
                Refs refs = values.refs;
                Object[] rest = hashed.toArray();
                Key digest = refs.digest(rest);
                places.add(() -> refs.digest(rest).equals(digest));
            }
            return places;
        }

        private void meet(@Nullable Object part) {
            if (part != null
                    && !(part instanceof Enum)
                    && (part instanceof Ref || !Forms.isLeaf(part.getClass()))
                    && !(formOf(part) instanceof RecordForm flat && flat.weightOfPrimitives >= 0)
                    && seen.add(part)) {
                unopened.add(part);
            }
        }

        private Form formOf(Object part) {
            return values.forms.bind(part.getClass()).form();
        }

        private void open(Object part) {
            Form form = formOf(part);
            meet(form.traitOf(part));
            Primitive element =
                    part.getClass().isArray() ? Primitive.of(part.getClass().componentType()) : null;
            if (element != null) {
                openNumbers(part, (long) Array.getLength(part) * element.width);
                return;
            }
            switch (form) {
                case ObjectForm object
                when object.layout.base == null && !object.isConstant(part) ->
                    object.layout.entries.forEach(entry -> openField(part, entry));
                case ViewForm _ when Views.backing(part) != null -> openParts(part, form, true);
                case ArrayForm _, ContainerForm _ -> openParts(part, form, !PlainData.isFixedContainer(part, form));
                case RecordForm _ -> openParts(part, form, false);
                default -> hashed.add(part);
            }
        }

        private void openNumbers(Object array, long bytes) {
            if (bytes > roomForArrays) {
                hashed.add(array);
            } else {
                roomForArrays -= bytes;
                Snapshot.Numbers then = new Snapshot.Numbers(array);
                places.add(() -> then.matches(array, new Object[0]));
            }
        }

        private void openParts(Object holder, Form form, boolean canChange) {
            @Nullable Object[] then = form.parts(holder).clone();
            for (Object part : then) {
                meet(part);
            }
            if (canChange) {
                places.add(() -> areSame(then, form.parts(holder)));
            }
        }

        @SuppressWarnings("ReferenceEquality")
        private void openField(Object owner, FieldLayout.Entry entry) {
            switch (entry.role()) {
                case BLANK, DERIVED, EMPTIED, SERIAL, THREAD_LOCAL -> {}
                case STATE, NOTE, LAZY, FILLED, VIEW -> {
                    Member member = entry.member();
                    Object then = member.get(owner);
                    if (member.slot.primitive == null) {
                        meet(then);
                    }
                    if (!Modifier.isFinal(member.field.getModifiers())) {
                        places.add(
                                member.slot.primitive == null
                                        ? () -> member.get(owner) == then
                                        : () -> RecordMaker.sameBits(member.get(owner), then));
                    }
                }
            }
        }
    }
}
