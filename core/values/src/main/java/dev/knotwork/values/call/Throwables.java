package dev.knotwork.values.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Decoder;
import dev.knotwork.values.form.Depth;
import dev.knotwork.values.form.Encoder;
import dev.knotwork.values.form.OutcomeRefs;
import dev.knotwork.values.form.ScalarForms.ClassName;
import dev.knotwork.values.form.SerialField;
import dev.knotwork.values.form.Slot;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes an exception apart into {@link Thrown}s, and puts it together again without running its constructors. */
final class Throwables {
    /** How many causes and suppressed exceptions one outcome can hold. */
    static final int MAX_THROWABLES = 1000;

    /** Stands for the encoding of a field of an unsupported type. */
    private static final byte[] LOST = {};

    private static final Field DETAIL = RawObjects.field(Throwable.class, "detailMessage");

    private static final Field CAUSE = RawObjects.field(Throwable.class, "cause");
    private static final Field SUPPRESSED = RawObjects.field(Throwable.class, "suppressedExceptions");

    // Notes that are kept among the fields, under names that no field has.
    private static final String CONSTANT = "#constant";
    private static final String NO_CAUSE = "#no cause";
    private static final String NO_SUPPRESSION = "#no suppression";
    private static final byte[] YES = {Envelope.VALUE};

    /** A class's own fields, whether it computes its message, and how to make one. */
    private record Layout(Map<String, Field> fields, boolean ownMessage, Constructor<?> constructor) {}

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            Map<String, Field> fields = new TreeMap<>();
            // A NullPointerException's fields only cache its helpful message, which is carried as a plain one.
            for (Class<?> owner = type;
                    owner != Throwable.class && owner != NullPointerException.class;
                    owner = owner.getSuperclass()) {
                for (Field field : owner.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers())) {
                        fields.put(owner.getName() + "." + field.getName(), field);
                    }
                }
            }
            Class<?> source =
                    RawObjects.reflect(() -> type.getMethod("getMessage")).getDeclaringClass();
            return new Layout(
                    fields,
                    source != Throwable.class && source != NullPointerException.class,
                    RawObjects.bareConstructor(type));
        }
    };

    private final Values values;
    private final List<Throwable> found = new ArrayList<>();
    private final IdentityHashMap<Throwable, Integer> positions = new IdentityHashMap<>();
    private @Nullable String leftOut;

    /** The objects that a field may refer to are those of earlier fields, and then the call's arguments. */
    private final List<@Nullable Object> earlier = new ArrayList<>();

    private final List<@Nullable Object> arguments;
    private boolean aliases;

    private Throwables(Values values, List<@Nullable Object> arguments) {
        this.arguments = arguments;
        this.values = values;
    }

    static byte[] encode(
            Values values,
            Throwable thrown,
            @Nullable String call,
            List<@Nullable Object> arguments,
            boolean inMemory) {
        try {
            return new Throwables(values, arguments).takeApart(thrown, call, inMemory);
        } catch (RuntimeException | Error problem) {
            String why = problem instanceof Refusal ? problem.getMessage() : problem.toString();
            return Outcomes.failure((call == null ? "A call" : call) + " threw a "
                    + thrown.getClass().getName() + " that cannot be passed on: " + why);
        }
    }

    static Throwable decode(Values values, byte[] outcome, List<@Nullable Object> arguments) {
        List<Thrown> all = Thrown.readAll(new ByteSource(outcome, values.store));
        try {
            Throwable thrown = rebuild(values, all, Traces.here(), arguments).getFirst();
            for (Outcomes.Failure failure : Outcomes.Failure.values()) {
                if (failure != Outcomes.Failure.OTHER && failure.is(outcome)) {
                    return failure.mark(thrown);
                }
            }
            return unlessIncomplete(thrown, all, values);
        } catch (Refusal refusal) {
            throw new Refusal("it threw " + all.getFirst() + ", but " + refusal.getMessage());
        }
    }

    /** Code that could read a lost field as null gets the exception only as a cause. */
    private static Throwable unlessIncomplete(Throwable thrown, List<Thrown> all, Values values) {
        for (Thrown each : all) {
            for (Map.Entry<String, byte[]> field : each.fields().entrySet()) {
                if (field.getValue().length == 0
                        && !values.checksReadsOf(
                                each.type(), fieldOf(values.forms.load(each.type()), field.getKey()))) {
                    return new KnotworkException(
                            "A call threw " + all.getFirst() + ", but the field " + field.getKey() + " could not come"
                                    + " with it, because its value is of an unsupported type. Use a supported type,"
                                    + " or register a codec.",
                            thrown);
                }
            }
        }
        return thrown;
    }

    private byte[] takeApart(Throwable thrown, @Nullable String call, boolean inMemory) {
        positionOf(thrown);
        List<Thrown> all = describeAll(call, false);
        String field = leftOut;
        if (field != null && !keepsMessages(all)) {
            all = describeAll(call, true);
            if (!keepsMessages(all)) {
                throw new Refusal("its message, '" + all.getFirst().message() + "', needs the field " + field);
            }
        }
        int kind = found.stream().anyMatch(each -> Outcomes.isCircumstanceItself(each, inMemory))
                ? Outcomes.Failure.among(found).kind()
                : Envelope.THROWN;
        Encoder out = new Encoder(values, kind);
        if (aliases) {
            out.writeByte(Thrown.ALIASING);
        }
        return Thrown.writeAll(out, all);
    }

    /** @param serializing whether a field of an unsupported type is serialized if it can be, instead of left out */
    private List<Thrown> describeAll(@Nullable String call, boolean serializing) {
        earlier.clear();
        List<Thrown> all = new ArrayList<>();
        for (int i = 0; i < found.size(); i++) {
            all.add(describe(found.get(i), i == 0 ? call : null, serializing));
        }
        return all;
    }

    private boolean keepsMessages(List<Thrown> all) {
        try {
            List<Throwable> copies = rebuild(values, all, List.of(), arguments);
            return IntStream.range(0, all.size())
                    .allMatch(i -> Objects.equals(
                            copies.get(i).getMessage(), all.get(i).message()));
        } catch (RuntimeException _) {
            return false; // Its getMessage tripped over a null, or a field could not be read back.
        }
    }

    private int positionOf(Throwable throwable) {
        return positions.computeIfAbsent(throwable, _ -> {
            if (found.size() == MAX_THROWABLES) {
                throw new Refusal("it has more than " + MAX_THROWABLES + " causes and suppressed exceptions");
            }
            found.add(throwable);
            return found.size() - 1;
        });
    }

    private Thrown describe(Throwable throwable, @Nullable String call, boolean serializing) {
        if (throwable.getClass().getModule().isNamed()) {
            // The JDK's XML parser lets go of its formatter once the message is made.
            var _ = throwable.getMessage();
        }
        Layout layout = LAYOUTS.get(throwable.getClass());
        Map<String, byte[]> fields = new TreeMap<>();
        Map<String, Integer> links = new TreeMap<>();
        layout.fields.forEach((name, field) -> {
            Object value = RawObjects.get(field, throwable);
            if (value instanceof Throwable linked) {
                links.put(name, positionOf(linked));
            } else if (value != null) {
                try {
                    refuseIfMachinery(field, value);
                    fields.put(name, encodeField(standInFor(throwable, value)));
                } catch (Refusal refusal) {
                    leaveOut(name, field, name + ", and " + refusal.getMessage(), fields);
                    if (serializing) {
                        fields.put(name, serialize(throwable, value));
                    }
                }
            } else if (LostFields.refusalOf(throwable, field.getName()) != null) {
                fields.put(name, LOST);
            }
        });
        byte[] names = values.namesOf(throwable);
        if (names != null) {
            fields.put(CONSTANT, names);
        }
        if (throwable.getCause() == null && RawObjects.get(CAUSE, throwable) == null) {
            fields.put(NO_CAUSE, YES);
        }
        if (RawObjects.get(SUPPRESSED, throwable) == null) {
            fields.put(NO_SUPPRESSION, YES);
        }
        String message = throwable.getMessage();
        Throwable cause = throwable.getCause();
        return new Thrown(
                throwable.getClass().getName(),
                message,
                layout.ownMessage ? (String) RawObjects.get(DETAIL, throwable) : message,
                Traces.leaving(throwable.getStackTrace(), call),
                cause == null ? -1 : positionOf(cause),
                Arrays.stream(throwable.getSuppressed()).map(this::positionOf).toList(),
                fields,
                links);
    }

    private static Object standInFor(Throwable throwable, Object value) {
        if (SerialField.isNeededFor(value)) {
            return SerialField.of(throwable, value);
        }
        return value instanceof Class<?> type ? new ClassName(type) : value;
    }

    /** A library's parser may lead to a static mapper, whose caches fill differently on each JVM. */
    private void refuseIfMachinery(Field field, Object value) {
        if (Modifier.isTransient(field.getModifiers())
                && values.isLibrary(field.getDeclaringClass())
                && Depth.walk(() ->
                        Encoder.ofOutcome(values, arguments, value, Slot.ANY).hasChangeableConstant())) {
            throw new Refusal("it is transient, and leads to an object in a static field that can change");
        }
    }

    /** Only the program's own code is checked for reads of a lost field. */
    private void leaveOut(String name, Field field, String why, Map<String, byte[]> fields) {
        if (field.getDeclaringClass().getModule().isNamed()) {
            throw new Refusal("it has the field " + why);
        }
        leftOut = why;
        fields.put(name, LOST);
    }

    private byte[] serialize(Throwable throwable, Object value) {
        try {
            return encodeField(SerialField.of(throwable, value));
        } catch (Refusal _) {
            return LOST;
        }
    }

    private byte[] encodeField(Object value) {
        return Depth.walk(() -> {
            Encoder out = Encoder.ofOutcome(values, referable(earlier, arguments), value, Slot.ANY);
            byte[] encoded = out.finish();
            aliases |= !arguments.isEmpty() && Envelope.kind(encoded) == Envelope.ALIASING;
            earlier.addAll(Arguments.inOrder(out.numbered(), out.proxies()));
            return encoded;
        });
    }

    private static List<@Nullable Object> referable(List<@Nullable Object> earlier, List<@Nullable Object> arguments) {
        List<@Nullable Object> all = new ArrayList<>(earlier);
        all.addAll(arguments);
        return all;
    }

    /** This JVM's own exception, if the one that was thrown is a constant. */
    private static Optional<Throwable> constantFor(Thrown thrown, Values values) {
        return Optional.ofNullable(thrown.fields().get(CONSTANT)).stream()
                .flatMap(names -> values.named(names).stream())
                .filter(own -> own.getClass().getName().equals(thrown.type()))
                .map(Throwable.class::cast)
                .findFirst();
    }

    private static List<Throwable> rebuild(
            Values values, List<Thrown> all, List<StackTraceElement> caller, List<@Nullable Object> arguments) {
        List<Throwable> made = new ArrayList<>();
        List<@Nullable Object> earlier = new ArrayList<>();
        for (Thrown thrown : all) {
            Class<? extends Throwable> type = values.forms.load(thrown.type()).asSubclass(Throwable.class);
            Throwable throwable = RawObjects.reflect(
                    () -> type.cast(LAYOUTS.get(type).constructor.newInstance(thrown.detail())));
            List<StackTraceElement> below = made.isEmpty() ? caller : List.of();
            throwable.setStackTrace(
                    Stream.concat(thrown.frames().stream(), below.stream()).toArray(StackTraceElement[]::new));
            made.add(throwable);
        }
        List<Throwable> copies = List.copyOf(made);
        OutcomeRefs refs = OutcomeRefs.ifNeeded(values);
        for (int i = 0; i < all.size(); i++) {
            made.set(i, constantFor(all.get(i), values).orElse(copies.get(i)));
        }
        for (int i = 0; i < all.size(); i++) {
            Thrown thrown = all.get(i);
            Throwable throwable = copies.get(i);
            thrown.fields().forEach((name, encoded) -> {
                if (name.startsWith("#")) {
                    return;
                }
                if (encoded.length == 0) {
                    LostFields.add(throwable, fieldOf(throwable, name));
                    return;
                }
                Object value = Depth.<@Nullable Object>walk(() -> {
                    Decoder in = new Decoder(values, encoded).within(refs);
                    in.referTo(referable(earlier, arguments));
                    Object read = in.read(Slot.ANY);
                    earlier.addAll(in.remembered());
                    return read;
                });
                set(
                        throwable,
                        name,
                        switch (value) {
                            case ClassName named -> named.type();
                            case SerialField serial -> serial.read(values.forms, throwable, fieldOf(throwable, name));
                            case null, default -> value;
                        });
            });
            thrown.links().forEach((name, position) -> set(throwable, name, made.get(position)));
            if (thrown.cause() >= 0 && throwable.getCause() != made.get(thrown.cause())) {
                throwable.initCause(made.get(thrown.cause()));
            }
            thrown.suppressed().forEach(position -> throwable.addSuppressed(made.get(position)));
            if (thrown.cause() < 0 && thrown.fields().containsKey(NO_CAUSE)) {
                throwable.initCause(null);
            }
            if (thrown.fields().containsKey(NO_SUPPRESSION)) {
                RawObjects.set(SUPPRESSED, throwable, null);
            }
        }
        return made;
    }

    private static void set(Throwable throwable, String name, @Nullable Object value) {
        RawObjects.set(fieldOf(throwable, name), throwable, value);
    }

    private static Field fieldOf(Throwable throwable, String name) {
        return fieldOf(throwable.getClass(), name);
    }

    private static Field fieldOf(Class<?> type, String name) {
        Field field = LAYOUTS.get(type).fields.get(name);
        if (field == null) {
            throw new Refusal("this version of its class has no field " + name);
        }
        return field;
    }
}
