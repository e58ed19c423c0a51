package dev.knotwork.code.ahead;

import dev.knotwork.code.hooks.TimeLimit;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the method that a call runs, and interprets it, calls it for real or skips it, by its {@link Treatment}. */
final class Invoker {
    final Skips skips;
    private final Pass pass;
    private final ShadowHeap heap;
    private final Interpreter interpreter;
    private final Natives natives;
    private final KnotworkCalls knotwork;
    private int depth;

    /** The step at which the outermost call that could be skipped for its length began, or -1. */
    private long skippableSince = -1;

    Invoker(Pass pass, Interpreter interpreter) {
        this.pass = pass;
        this.heap = pass.heap;
        this.interpreter = interpreter;
        natives = new Natives(heap);
        skips = new Skips(pass, this);
        knotwork = new KnotworkCalls(pass, this);
    }

    /** A call that goes on for too long without reaching a {@code @Knot} call is skipped, now and in later passes. */
    @Nullable
    Object invokeFrom(Code caller, Site site, @Nullable Object[] arguments) {
        if (site.isSlow) {
            pass.hasSkippedSlowCall = true;
            return skips.skip(site, arguments);
        }
        if (!caller.owner.isBundled() || skippableSince > pass.lastCallStep) {
            return invoke(site, arguments);
        }
        long began = pass.steps;
        skippableSince = began;
        try {
            return invoke(site, arguments);
        } catch (Halt halt) {
            if (halt != Halt.TOO_LONG || began <= pass.lastCallStep || !pass.forgive(began)) {
                throw halt;
            }
            site.isSlow = true;
            pass.hasSkippedSlowCall = true;
            return skips.skip(site, arguments);
        } finally {
            skippableSince = -1;
        }
    }

    @Nullable
    Object invoke(Site site, @Nullable Object[] arguments) {
        if (site.owner.author == Shape.Author.KNOTWORK) {
            return knotwork.invoke(site, arguments);
        }
        Code code = site.declared;
        if (!site.isStatic) {
            Object receiver = HeapOps.present(arguments[0]);
            if (site.isVirtual && receiver instanceof Unknown) {
                // An override of a method that only reads is taken to only read too.
                if (code != null && code.owner.isBundled() && Treatment.of(code) == Treatment.READ) {
                    return site.result == 'L' ? new Unknown(arguments) : Unknown.VALUE;
                }
                code = null;
            } else if (site.isVirtual) {
                code = Shape.of(Closure.classOf(receiver)).find(site.selector);
                Closure lambda = code == null || !code.hasBody ? Closure.of(receiver, heap) : null;
                if (lambda != null && lambda.arity() == arguments.length - 1) {
                    return apply(lambda, arguments, site.parameters, site.result);
                }
            }
        }
        return code == null ? skips.skip(site, arguments) : invoke(site, code, arguments);
    }

    /** Calls a lambda with all the arguments but the first, which is the lambda. */
    @Nullable
    Object apply(Closure lambda, @Nullable Object[] given, char[] kinds, char wanted) {
        Site target = lambda.target();
        @Nullable Object[] arguments = new Object[target.parameters.length];
        int at = 0;
        if (target.isConstructor()) {
            arguments[at++] = HeapOps.allocate(heap, target.owner);
        }
        for (Object captured : lambda.captured()) {
            arguments[at++] = captured;
        }
        for (int i = 1; i < given.length; i++, at++) {
            arguments[at] = Kinds.adapt(given[i], kinds[i], target.parameters[at]);
        }
        Object result = invoke(target, arguments);
        return target.isConstructor() ? arguments[0] : Kinds.adapt(result, target.result, wanted);
    }

    private @Nullable Object invoke(Site site, Code code, @Nullable Object[] arguments) {
        if (code.owner.author == Shape.Author.KNOTWORK || !code.owner.isReady()) {
            return skips.skip(site, arguments);
        }
        boolean known = !Unknown.isAmong(arguments);
        Treatment treatment = Treatment.of(code);
        switch (treatment) {
            case IGNORE -> {
                return Unknown.VALUE;
            }
            case VALUE, NUMERIC, LOOPING -> {
                Object result = known && (heap.doubt == 0 || treatment == Treatment.VALUE)
                        ? callForReal(treatment, code, arguments)
                        : Unknown.VALUE;
                if (result != Natives.DECLINED) {
                    return result;
                }
            }
            case READ -> {
                if (!known && code.result != 'L') {
                    return Unknown.VALUE;
                }
            }
            case LIBRARY -> {
                if (!known || heap.doubt > 0 || (!code.isStatic && heap.isSpoiled(arguments[0]))) {
                    return skips.skip(site, arguments);
                }
            }
            case FOLLOW -> {}
        }
        if (!code.hasBody) {
            Object result = known ? natives.standIn(code, arguments) : Natives.DECLINED;
            return result != Natives.DECLINED ? result : skips.skip(site, arguments);
        }
        return interpret(site, code, arguments);
    }

    private @Nullable Object callForReal(Treatment treatment, Code code, @Nullable Object[] arguments) {
        if (treatment != Treatment.LOOPING) {
            return natives.callIfValues(code, arguments);
        }
        long began = System.nanoTime();
        TimeLimit limit = TimeLimit.begin(AheadLimits.MOST_HELPER_TIME);
        try {
            return natives.callIfValues(code, arguments);
        } finally {
            limit.end();
            pass.spend(System.nanoTime() - began);
        }
    }

    @Nullable
    Object interpret(Site site, Code code, @Nullable Object[] arguments) {
        if (depth >= AheadLimits.MOST_FRAMES) {
            return skips.skip(site, arguments);
        }
        depth++;
        try {
            return interpreter.run(MethodFrame.entering(code, arguments));
        } catch (Halt halt) {
            if (halt != Halt.UNSUPPORTED) {
                throw halt;
            }
            return skips.skip(site, arguments);
        } finally {
            depth--;
        }
    }

    /** Runs a lambda in doubt, with unknown arguments, for what it may change. */
    void mayApply(Closure lambda, Unknown argument) {
        @Nullable Object[] given = new Object[lambda.arity() + 1];
        char[] kinds = new char[given.length];
        Arrays.fill(given, argument);
        Arrays.fill(kinds, 'L');
        if (depth++ >= AheadLimits.MOST_FRAMES) {
            throw Halt.END;
        }
        pass.enterDoubt();
        try {
            int before = heap.version - 1;
            for (int round = 0; round < AheadLimits.MOST_REVISITS && before != heap.version; round++) {
                before = heap.version;
                apply(lambda, given, kinds, 'V');
            }
        } catch (Halt halt) {
            if (halt != Halt.THROWS) {
                throw halt;
            }
        } finally {
            heap.doubt--;
            depth--;
        }
    }
}
