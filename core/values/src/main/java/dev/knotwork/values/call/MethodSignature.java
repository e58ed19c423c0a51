package dev.knotwork.values.call;

import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.content.Unsynced;
import dev.knotwork.values.form.BucketOrder;
import dev.knotwork.values.form.BulkTable;
import dev.knotwork.values.form.Decoder;
import dev.knotwork.values.form.Depth;
import dev.knotwork.values.form.Encoder;
import dev.knotwork.values.form.FlatCodec;
import dev.knotwork.values.form.Immutability;
import dev.knotwork.values.form.Inventory;
import dev.knotwork.values.form.LargeArguments;
import dev.knotwork.values.form.PassedRefs;
import dev.knotwork.values.form.SharedArguments;
import dev.knotwork.values.form.SharedResults;
import dev.knotwork.values.form.Slot;
import dev.knotwork.values.form.UnfilledFields;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.show.Preview;
import java.lang.ref.Reference;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The {@link Signature} of one method. The object of an instance method is its first argument. */
final class MethodSignature implements Signature {
    private enum Use {
        CALL,
        /** For a body whose outcome is saved under the likeness of its arguments. */
        LASTING,
        /** For encodings that no body is given. */
        KEY
    }

    /** Marks the first and quick comparison of arguments with what was received. */
    static final IntUnaryOperator AS_RECEIVED = IntUnaryOperator.identity();

    /** Marks the encoding of {@link #likenessOf}. It changes no size either. */
    private static final IntUnaryOperator AS_LIKENESS = Integer::valueOf;

    private static final int MOST_USUAL_BYTES = 32 << 10;

    final Values values;
    private volatile Inventory.@Nullable Taker taker;
    private final Method method;
    private final Slot[] parameters;
    private final Slot result;
    private final FlatCodec flatArguments;
    private final FlatCodec flatResult;

    /** False if the function accepts its first answer. */
    private final boolean isOrdinary;

    private final Use use;
    private final @Nullable SharedArguments shared;

    private volatile @Nullable Boolean mergesEqual;

    private volatile @Nullable FirstAnswerKeys firstAnswerKeys;

    private final Semaphore unsyncedBytes = new Semaphore(Unsynced.MOST_BYTES, true);

    /** Whether it is worth looking its arguments up among the large ones. A stale value costs one more encoding. */
    private volatile boolean hadLarge;

    /** The same for their {@link BulkTable}. */
    private volatile boolean hadBulk;

    /** A little more than the length of recent arguments. It seldom changes, and races only cost a copy. */
    private int usualRoom;

    /** Whether it has passed the checks that need be made only once. */
    private volatile boolean isCalled;

    MethodSignature(Values values, Method method) {
        this(values, method, Use.CALL);
    }

    static MethodSignature forKeys(Values values, Method method) {
        return new MethodSignature(values, method, Use.KEY);
    }

    private MethodSignature(Values values, Method method, Use use) {
        this.use = use;
        this.values = values;
        this.method = method;
        this.parameters = Signature.argumentTypes(method).stream().map(Slot::of).toArray(Slot[]::new);
        this.result = Slot.of(method.getGenericReturnType());
        this.flatArguments = FlatCodec.ofArguments(values, parameters);
        this.flatResult = FlatCodec.ofResult(values, result);
        Knot knot = method.getAnnotation(Knot.class);
        this.isOrdinary = knot == null || !knot.acceptFirstAnswer();
        this.shared = isOrdinary && use == Use.CALL && values.isOnWorker() ? new SharedArguments(values, method) : null;
    }

    @Override
    public Signature lasting() {
        MethodSignature lasting = new MethodSignature(values, method, Use.LASTING);
        lasting.firstAnswerKeys = firstAnswerKeys();
        return lasting;
    }

    @Override
    public Arguments pass(@Nullable Object[] arguments) {
        Arguments encoded = passEarly(arguments);
        encoded.awaitDurable();
        return encoded;
    }

    @Override
    public Arguments passEarly(@Nullable Object[] arguments) {
        if (arguments.length == 1 && arguments[0] instanceof Arguments encoded) {
            return encoded;
        }
        if (arguments.length != parameters.length) {
            throw new KnotworkException(name() + " takes " + parameters.length + " arguments, not " + arguments.length);
        }
        try {
            if (!isCalled) {
                UnfilledFields.calling(method, values);
                isCalled = true;
            }
            byte[] flat = isOrdinary ? flatArguments.write(arguments) : null;
            if (flat != null) {
                Arguments written = new Arguments(flat);
                written.isFlat = true;
                return written;
            }
            Arguments encoded = encode(arguments, mergesEqual());
            return isOrdinary ? encoded : firstAnswerKeys().withDetours(arguments, encoded);
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot pass the arguments of " + name(), e);
        }
    }

    /**
     * An earlier release's key of a first answer shows which equal parts of large arguments are one object. So they stay as
     * they are on any way that may lead to such a key, through a call, a result or an exception.
     */
    private boolean mergesEqual() {
        Boolean known = mergesEqual;
        if (known == null) {
            mergesEqual = known = !(values.mayHaveOldAnswers()
                    && (!isOrdinary
                            || result.mayHoldParts()
                            || values.leadsToFirstAnswer(method)
                            || values.mayThrowParts(method)));
        }
        return known;
    }

    /** Unlike {@link #firstAnswerKeys}, it loads no class that the arguments lack. */
    private Inventory.Taker taker() {
        Inventory.Taker known = taker;
        if (known == null) {
            taker = known = new Inventory.Taker(values);
        }
        return known;
    }

    @Override
    public FirstAnswerKeys firstAnswerKeys() {
        FirstAnswerKeys known = firstAnswerKeys;
        if (known == null) {
            firstAnswerKeys = known = new FirstAnswerKeys(values, method, taker());
        }
        return known;
    }

    /** An encoding of all that code can see in them, which cannot be decoded; or null if they have none. */
    @Nullable
    Arguments likenessOf(@Nullable Object[] arguments) {
        try {
            return walkArguments(arguments, AS_LIKENESS, true, null, null);
        } catch (KnotworkException _) {
            return null;
        }
    }

    /** The same outcome, for one who has given other numbers to the objects of the arguments. */
    byte[] renumber(byte[] outcome, List<@Nullable Object> from, List<@Nullable Object> to) {
        try {
            return Outcomes.isThrown(outcome)
                    ? Throwables.encode(
                            values, Throwables.decode(values, outcome, from), null, to, !Outcomes.isFailure(outcome))
                    : encodeResult(readResult(outcome, from), to);
        } catch (Refusal e) {
            throw Refusal.explain("Cannot read the outcome of " + name(), e);
        }
    }

    Arguments encode(@Nullable Object[] arguments, boolean merges) {
        return walkArguments(arguments, null, merges, null, null);
    }

    private Arguments walkArguments(
            @Nullable Object[] arguments,
            @Nullable IntUnaryOperator tables,
            boolean merges,
            @Nullable List<@Nullable Object> given,
            @Nullable BulkTable received) {
        try {
            return Depth.walk(() -> writeArguments(arguments, tables, merges, given, received));
        } finally {
            Reference.reachabilityFence(arguments); // The large ones are otherwise held weakly.
        }
    }

    /**
     * @param tables null for an encoding that will be sent; or else how to blur one that is only compared
     * @param received the bulk that they came with, if it is to be named again
     */
    @SuppressWarnings("ReferenceEquality") // Each mark is one object.
    private Arguments writeArguments(
            @Nullable Object[] arguments,
            @Nullable IntUnaryOperator tables,
            boolean merges,
            @Nullable List<@Nullable Object> given,
            @Nullable BulkTable received) {
        LargeArguments.Fields fields = new LargeArguments.Fields();
        // Bulk merges equal parts, so it has no place on the way to an earlier release's key.
        boolean maySearch = tables == null && use != Use.KEY && merges;
        BulkTable bulk = received;
        if (maySearch && hadBulk) {
            maySearch = false;
            bulk = BulkTable.find(arguments, values);
        }
        Encoder out = newEncoder(tables, given, fields, merges, bulk);
        @Nullable
        Ref<?>[] large =
                hadLarge ? Arrays.stream(arguments).map(out.large()::recall).toArray(Ref<?>[]::new) : null;
        for (int i = 0; i < arguments.length; i++) {
            try {
                Object argument = arguments[i];
                Ref<?> ref = large == null ? null : large[i];
                long start = out.position();
                if (ref != null) {
                    out.large().write(out, ref);
                } else {
                    out.write(argument, parameters[i]);
                }
                ref = ref == null && argument != null && out.position() - start >= LargeArguments.MIN_BYTES
                        ? out.large().admit(argument)
                        : null;
                if (ref != null) {
                    hadLarge = true;
                    large = large == null ? new Ref<?>[arguments.length] : large;
                    large[i] = ref;
                }
                boolean startsAgain = fields.takeNews() || ref != null;
                boolean isLast = i == arguments.length - 1;
                if (!startsAgain && maySearch && out.mayHoldBulk()) {
                    maySearch = false;
                    bulk = BulkTable.find(arguments, values);
                    if (bulk != null) {
                        hadBulk = startsAgain = true;
                    }
                } else if (!startsAgain && isLast && tables == null && bulk != null && bulk.isInRefs(out)) {
                    bulk = null;
                    startsAgain = true;
                }
                if (startsAgain) {
                    // Something else is now passed by its digest.
                    out = newEncoder(tables, given, fields, merges, bulk);
                    i = -1;
                } else if (isLast && use != Use.KEY && out.mayShareWithRefs()) {
                    Encoder again = newEncoder(tables, given, fields, merges, bulk);
                    if (again.placeInRefs(out)) {
                        out = again;
                        i = -1;
                    }
                }
            } catch (RuntimeException e) {
                throw Refusal.explain("Cannot pass " + parameter(i) + " of " + name(), e);
            }
        }
        if (use != Use.KEY) {
            out.writeMakers(values::makerOf);
        } else if (tables == AS_LIKENESS) {
            out.writeMakers(constant -> values.lastingMakerOf(constant, method));
        }
        Unsynced unsynced = out.takeUnsynced();
        if (unsynced != null) {
            unsynced.countAgainst(unsyncedBytes);
        }
        Arguments written = new Arguments(out.finish(), out.numbered(), out.proxies(), out.repeated(), unsynced);
        int length = Math.min(written.bytes().length + Encoder.MOST_NUMBER_BYTES, MOST_USUAL_BYTES);
        if (length > usualRoom || length < usualRoom / 2) {
            usualRoom = length + length / 16;
        }
        written.ownBytes = out.ownBytes();
        written.refs = tables == null ? PassedRefs.sentBy(out) : null;
        written.bulk = bulk == null ? List.of() : bulk.objects();
        return written;
    }

    @SuppressWarnings("ReferenceEquality") // Each mark is one object.
    private Encoder newEncoder(
            @Nullable IntUnaryOperator tables,
            @Nullable List<@Nullable Object> given,
            LargeArguments.Fields fields,
            boolean merges,
            @Nullable BulkTable bulk) {
        Encoder out = new Encoder(
                        values, tables == null ? values.store : null, Envelope.VALUE, Values.MAX_VALUE_BYTES, 0)
                .forArguments(fields)
                .mergingEqual(merges)
                .withBulk(bulk);
        out.expect(usualRoom);
        if (use != Use.KEY) {
            out.keepSplitPoints();
        }
        if (tables == null) {
            if (use != Use.KEY) {
                out.sendTo(method);
            }
            return out;
        }
        out.blurTables(tables);
        out.follow(given == null ? List.of() : given);
        if (tables == AS_RECEIVED) {
            out.repeatReceived();
        } else if (tables == AS_LIKENESS) {
            out.skipCaches();
        } else {
            out.skipHarmless();
        }
        return out;
    }

    @Override
    public Received receive(byte[] arguments) {
        if (isOrdinary && use == Use.CALL && flatArguments.read(arguments) instanceof Object[] flat) {
            Received received = new Received(this, arguments, flat, null, null);
            received.isFlat = true;
            return received;
        }
        try {
            Detours sent = isOrdinary ? null : Detours.read(arguments, values.store);
            byte[] own = sent == null ? arguments : sent.own();
            if (Envelope.kind(own) != Envelope.VALUE) {
                throw new Refusal("they are an outcome");
            }
            Received received = Depth.walk(() -> readArguments(own));
            if (sent != null) {
                received.keying = sent.keying();
            }
            if (use == Use.LASTING) {
                received.answerForLikeness();
            }
            return received;
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot read the arguments of " + name(), e);
        }
    }

    private Received readArguments(byte[] encoded) {
        while (true) {
            try {
                return readArguments(encoded, shared == null ? null : shared.newReading());
            } catch (SharedArguments.Refused _) {
                // The next reading shares less.
            }
        }
    }

    private Received readArguments(byte[] encoded, SharedArguments.@Nullable Reading sharing) {
        return readArguments(encoded, newDecoder(encoded).sharing(sharing), sharing);
    }

    /** Another copy of a first answer's arguments. See {@link Decoder#arranging}. */
    Received readInOrder(byte[] encoded, @Nullable BucketOrder order) {
        return Depth.walk(() -> readArguments(encoded, newDecoder(encoded).arranging(order), null));
    }

    private Decoder newDecoder(byte[] encoded) {
        return new Decoder(values, encoded).withPieces().forFirstAnswer(!isOrdinary);
    }

    private Received readArguments(byte[] encoded, Decoder in, SharedArguments.@Nullable Reading sharing) {
        @Nullable Object[] arguments = new Object[parameters.length];
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = sharing == null ? in.read(parameters[i]) : sharing.read(in, i, parameters[i]);
        }
        Received received = new Received(this, encoded, arguments, in.numbered(), in.bulk());
        received.kept = in.kept();
        received.pieces = in.mutablePieces();
        received.refs = PassedRefs.readBy(in);
        return received;
    }

    /** The encoding of the first few arguments, with nothing stored. It is empty if they can no longer be encoded. */
    byte[] digest(
            @Nullable Object[] arguments,
            IntUnaryOperator tables,
            @Nullable List<@Nullable Object> given,
            @Nullable BulkTable bulk) {
        try {
            return walkArguments(arguments, tables, mergesEqual(), given, bulk).bytes();
        } catch (RuntimeException _) {
            return new byte[0];
        }
    }

    @Override
    public String describeArguments(byte[] arguments) {
        try {
            return Envelope.isSpilled(arguments) ? "<large arguments>" : Preview.of(decodeArguments(arguments), values);
        } catch (RuntimeException | LinkageError | StackOverflowError _) {
            return "<" + arguments.length + " bytes>";
        }
    }

    @Override
    public byte[] encodeResult(@Nullable Object returned) {
        return encodeResult(returned, null);
    }

    byte[] encodeResult(@Nullable Object returned, @Nullable List<@Nullable Object> arguments) {
        byte[] flat = isOrdinary ? flatResult.write(returned) : null;
        if (flat != null) {
            return flat;
        }
        try {
            return Depth.walk(
                    () -> Encoder.ofOutcome(values, arguments, returned, result).finish());
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot return the result of " + name(), e);
        }
    }

    @Override
    public byte[] encodeThrown(Throwable thrown, String call) {
        return encodeThrown(thrown, call, null, false);
    }

    @Override
    public byte[] encodeThrown(Throwable thrown, String call, @Nullable Received received, boolean inMemory) {
        return Throwables.encode(values, thrown, call, received == null ? List.of() : received.referable(), inMemory);
    }

    @Override
    public @Nullable Object decodeOutcome(byte[] outcome, @Nullable Arguments passed) throws Throwable {
        Object flat = isOrdinary ? flatResult.read(outcome) : FlatCodec.DECLINED;
        if (flat != FlatCodec.DECLINED) {
            return flat;
        }
        Throwable thrown;
        try {
            if (!Outcomes.isThrown(outcome)) {
                boolean refers = passed != null && Outcomes.needsArguments(outcome);
                return readResult(
                        outcome, refers ? Objects.requireNonNull(passed).referable() : null);
            }
            thrown = Throwables.decode(values, outcome, passed == null ? List.of() : passed.referable());
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot read the outcome of " + name(), e);
        }
        throw thrown;
    }

    @Override
    public @Nullable Object decodeForStub(byte[] outcome, @Nullable Arguments passed) throws Throwable {
        if (!SharedResults.suits(outcome)) {
            return decodeOutcome(outcome, passed);
        }
        try {
            return Depth.<@Nullable Object>walk(() -> values.shared().read(outcome, result, method));
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot read the outcome of " + name(), e);
        }
    }

    @Override
    public @Nullable Object sharedCopyOf(byte[] outcome) {
        return SharedResults.suits(outcome) ? values.shared().peek(outcome, result) : null;
    }

    @Nullable
    Object readResult(byte[] outcome, @Nullable List<@Nullable Object> arguments) {
        return Depth.<@Nullable Object>walk(() -> {
            if (arguments == null) {
                return values.results.read(outcome, result);
            }
            Decoder in = Decoder.ofOutcome(values, outcome);
            in.referTo(arguments);
            return in.read(result);
        });
    }

    @Override
    public boolean isShareable(@Nullable Object returned) {
        return result.primitive != null || Immutability.share(returned, values);
    }

    @Override
    public boolean isKnownImmutable(Object argument) {
        return Immutability.isKnownImmutable(argument, values);
    }

    String name() {
        return method.getDeclaringClass().getTypeName() + "." + method.getName();
    }

    String parameter(int argument) {
        int index = argument - (parameters.length - method.getParameterCount());
        if (index < 0) {
            return "object (this)";
        }
        Parameter parameter = method.getParameters()[index];
        return "parameter " + (index + 1) + " (" + parameter.getType().getSimpleName()
                + (parameter.isNamePresent() ? " " + parameter.getName() : "") + ")";
    }
}
