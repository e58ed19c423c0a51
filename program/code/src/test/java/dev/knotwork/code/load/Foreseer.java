package dev.knotwork.code.load;

import dev.knotwork.code.ahead.EarlyResults;
import dev.knotwork.code.ahead.Forecast;
import dev.knotwork.code.ahead.Lookahead;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.TailCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Looks ahead at every call that it has not foreseen, and notes which calls were started early and which were made. */
final class Foreseer extends Recorder {
    final Set<String> started = new HashSet<>();
    final Set<String> made = new HashSet<>();
    private final Set<String> answered = new HashSet<>();

    /** The calls that a real caller would have waited for alone. */
    final List<String> unforeseen = new ArrayList<>();

    /** How many calls all its passes have found, with repeats. */
    long found;

    long callBytes;
    long resultBytes;
    boolean isFirstCallSlow;
    int startedDuringFirst;

    private final List<TailCall> sent = new ArrayList<>();
    private final EarlyResults results = new EarlyResults();
    private final IdentityHashMap<TailCall, EarlyResults.Slot<String>> slots = new IdentityHashMap<>();
    private final Lookahead<String, TailCall> lookahead;

    Foreseer() {
        this(new Forecast(0));
    }

    Foreseer(Forecast forecast) {
        lookahead = new Lookahead<>(forecast, true) {
            @Override
            protected TailCall prepare(Routine function, Object[] arguments) {
                found++;
                byte[] encoded = function.signature().pass(arguments).bytes();
                return new TailCall(function, function.signature().decodeArguments(encoded));
            }

            @Override
            protected String keyOf(TailCall call) {
                return nameOf(call.function(), call.arguments());
            }

            @Override
            protected boolean start(TailCall call) {
                sent.add(call);
                return started.add(keyOf(call));
            }

            @Override
            protected void withdraw(TailCall call) {}

            @Override
            protected long bytesOf(TailCall call) {
                return callBytes;
            }

            @Override
            protected EarlyResults.Slot<?> slotOf(TailCall call) {
                return slot(call);
            }

            /** A call is answered by the time of the pass after the one that started it. */
            @Override
            protected Object resultOf(TailCall call) throws Throwable {
                return answered.contains(keyOf(call)) ? call.function().runBody(call.arguments()) : PENDING;
            }

            @Override
            protected void flush() {
                answered.addAll(started);
                sent.forEach(call -> slot(call).offer("", resultBytes));
                sent.clear();
            }

            @Override
            protected void notice(String message) {
                events.add(message);
            }
        };
    }

    private EarlyResults.Slot<String> slot(TailCall call) {
        return slots.computeIfAbsent(call, _ -> results.new Slot<>());
    }

    private static String nameOf(Routine function, Object[] arguments) {
        return (function.watch() == null ? function.label() : function.name()) + Arrays.deepToString(arguments);
    }

    @Override
    Object run(String how, Routine function, Object[] given) throws Throwable {
        Object[] arguments = function.signature()
                .decodeArguments(function.signature().pass(given).bytes());
        String name = nameOf(function, arguments);
        made.add(name);
        TailCall early = lookahead.reached(name);
        if (early == null || slot(early).take() == null) {
            unforeseen.add(name);
            lookahead.beforeWaiting(locks > 0);
            while (isFirstCallSlow && unforeseen.size() == 1 && lookahead.mayLookFurther()) {
                lookahead.lookFurther();
                startedDuringFirst = started.size();
            }
        }
        return function.runBody(arguments);
    }
}
