package dev.knotwork.driver;

import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.json.ClassJson;
import dev.knotwork.values.UserText;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.raw.RawObjects;
import java.io.PrintWriter;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sample of function bodies here, where they see {@code main}'s static state, and compares each with the
 * cluster's answer. The calls that a body makes are answered by the cluster and sampled in turn. So a check costs one
 * body however large the tree beneath it, and a difference is blamed on the function that causes it.
 */
public final class Verifier {
    /** A function's call number {@code n} is checked with chance {@code FIRST / n}: about 100 in a million. */
    private static final int FIRST = 8;

    private static final int MOST_CHARS = 200;

    private final Map<Routine, AtomicLong> seen = new ConcurrentHashMap<>();
    private final Map<String, String> impure = new ConcurrentSkipListMap<>();
    private final AtomicLong checked = new AtomicLong();

    /** @param identity the encoded result, or the class, message and fields of the exception */
    private record Observed(Object identity, Supplier<String> text) {}

    final class Sample {
        private final Routine function;
        private final TopLevelCall call;

        private Sample(Routine function, TopLevelCall call) {
            this.function = function;
            this.call = call;
        }

        void check() {
            Signature signature = function.signature();
            Observed there = outcomeOf(signature, call::result);
            // The body of a contained failure may never end, and here nothing would stop it.
            if (there == null || (function.step() == Step.CONTAINING && Outcomes.isThrown(call.awaitOutcome()))) {
                return;
            }
            @Nullable Object[] arguments = signature.decodeArguments(call.arguments());
            Observed here = outcomeOf(signature, () -> function.runBody(arguments));
            if (here != null) {
                checked.incrementAndGet();
                if (!Objects.deepEquals(there.identity, here.identity)) {
                    impure.putIfAbsent(
                            function.label(),
                            "for " + signature.describeArguments(call.arguments()) + " it " + shortened(there.text)
                                    + " on the cluster, and " + shortened(here.text) + " here");
                }
            }
        }
    }

    private interface Body {
        @Nullable
        Object run() throws Throwable;
    }

    /** Decides whether to check a call. */
    @Nullable
    Sample sample(Routine function, TopLevelCall call) {

        long number = seen.computeIfAbsent(function, _ -> new AtomicLong()).incrementAndGet();
        return ThreadLocalRandom.current().nextLong(number) < FIRST ? new Sample(function, call) : null;
    }

    /** Null after a failure of circumstance, which says nothing about the function. */
    private static @Nullable Observed outcomeOf(Signature signature, Body body) {
        try {
            Object result = body.run();
            return new Observed(signature.encodeResult(result), () -> {
                String text = Arrays.deepToString(new Object[] {result});
                return "returned " + text.substring(1, text.length() - 1);
            });
        } catch (Throwable thrown) {
            if (Outcomes.isCircumstance(thrown)) {
                return null;
            }
            String text = thrown.getClass().getName() + ": " + thrown.getMessage();
            return new Observed(new Object[] {text, fieldsOf(thrown, signature)}, () -> "threw " + text);
        }
    }

    /** The encodings of the fields that the program's classes give an exception, as its callers would get them. */
    private static Object[] fieldsOf(Throwable thrown, Signature signature) {
        try {
            signature.decodeOutcome(signature.encodeThrown(thrown, ""));
            throw new IllegalStateException("An exception was decoded as a result");
        } catch (Throwable copy) {
            return ClassJson.supertypes(copy.getClass())
                    .filter(type -> !ClassJson.isJdk(type))
                    .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .map(field -> signature.encodeThrown(new Carrier(RawObjects.get(field, copy)), ""))
                    .toArray();
        }
    }

    /** Has one field encoded without the stack trace, which differs from place to place. */
    private static final class Carrier extends RuntimeException {
        private static final long serialVersionUID = 1;

        @SuppressWarnings({"UnusedVariable", "serial"})
        private final @Nullable Object value;

        Carrier(@Nullable Object value) {
            super(null, null, false, false);
            this.value = value;
        }
    }

    /** The text comes from the program's toString, which must have no say in the verdict. */
    private static String shortened(Supplier<String> description) {
        String text;
        try {
            text = description.get();
        } catch (RuntimeException | StackOverflowError _) {
            text = "returned a value whose toString fails";
        }
        return text.length() <= MOST_CHARS ? text : text.substring(0, MOST_CHARS) + "...";
    }

    /** Says what was found, and returns whether every function passed. */
    public boolean report(PrintWriter err) {
        impure.forEach((function, evidence) ->
                err.println("knotwork: " + UserText.printable(function + " is impure: " + evidence + ".")));
        err.println("knotwork: Verified " + checked + " calls of " + seen.size() + " functions. "
                + (impure.isEmpty() ? "All agree with the cluster." : impure.size() + " proved impure."));
        return allAgree();
    }

    public boolean allAgree() {
        return impure.isEmpty();
    }
}
