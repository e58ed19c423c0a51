package dev.knotwork.code.ahead;

import static org.objectweb.asm.Opcodes.*;

import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.StopCheck;
import dev.knotwork.code.hooks.WovenCheck;
import dev.knotwork.guard.runtime.Barrier;
import dev.knotwork.guard.runtime.Readings;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How the interpreter deals with a method, which depends only on the method. */
enum Treatment {
    /** A check of the write barrier, or printing. It changes nothing that the program reads. */
    IGNORE,

    /** A method of one of the JDK's value classes. Given values, it is called for real. */
    VALUE,

    /** A static method that touches nothing but numbers and arrays of its own, and has no loop. It is called for real too. */
    NUMERIC,

    /** The same with a loop or a recursion, which may never end for arguments that the program would have rejected. */
    LOOPING,

    /** It writes nothing and makes no call, so with an unknown argument there is nothing to learn from it. */
    READ,

    /** It is interpreted whatever its arguments: the authors' own code, and streams. */
    FOLLOW,

    /** It is interpreted if its arguments are known and it is certain to run. Otherwise it is skipped. */
    LIBRARY;

    private static final Pattern PRINTING = Pattern.compile(
            "java\\.io\\.(PrintStream|Console)|java\\.lang\\.IO|(java\\.util\\.logging|org\\.slf4j|ch\\.qos\\.logback"
                    + "|org\\.apache\\.(logging|log4j|commons\\.logging))\\..*");

    private static final int MOST_METHODS = 64;

    private boolean mayCall() {
        return this == FOLLOW || this == LIBRARY;
    }

    static Treatment of(Code code) {
        Treatment known = code.treatment;
        if (known == null) {
            code.treatment = known = decide(code);
        }
        return known;
    }

    /** Whether an instruction that invokes a method is sure to reach no {@code @Knot} call. */
    static boolean makesNoCall(Code caller, Op op) {
        try {
            Site site = Site.of(caller, op);
            return isClosed(site, false, new HashMap<>())
                    || (site.declared != null
                            && !site.isVirtual
                            && !of(site.declared).mayCall());
        } catch (Halt missingClass) {
            return false;
        }
    }

    private static Treatment decide(Code code) {
        Class<?> owner = code.owner.type;
        if (code.name.startsWith(Barrier.FIELD_CHECK)
                || (code.name.equals("hashing") && owner.getName().equals(Hooks.class.getName()))
                || (owner == Readings.class && code.result == 'V')
                || PRINTING.matcher(owner.getName()).matches()) {
            return IGNORE;
        }
        if (Natives.isValueMethod(code)) {
            return VALUE;
        }
        boolean takesNumbers = code.isStatic && code.result != 'L' && new String(code.parameters).indexOf('L') < 0;
        Map<Code, Boolean> reached = new HashMap<>();
        if (takesNumbers && code.owner.isBundled() && isClosed(code, true, reached)) {
            return reached.keySet().stream().anyMatch(Treatment::repeats) ? LOOPING : NUMERIC;
        }
        if (isClosed(code, false, new HashMap<>())) {
            return READ;
        }
        return code.owner.author == Shape.Author.PROGRAM
                        || owner.getPackageName().matches("java\\.util\\.(stream|function)|dev\\.knotwork")
                        || owner.getName().startsWith("java.util.Optional")
                ? FOLLOW
                : LIBRARY;
    }

    /**
     * Whether a method and all that it calls are numeric, or else whether they are {@link #READ}.
     *
     * @param seen the methods so far, and whether the search has left each
     */
    private static boolean isClosed(Code code, boolean numeric, Map<Code, Boolean> seen) {
        Boolean isLeft = seen.putIfAbsent(code, false);
        if (isLeft != null) {
            return !numeric || isLeft; // A recursion through several methods has no check.
        }
        if (!code.hasBody || seen.size() > MOST_METHODS || (numeric && !code.owner.isReady())) {
            return false;
        }
        Op[] ops = code.ops();
        try {
            for (int at = 0; at < ops.length; at++) {
                if ((numeric || code.joins().returnsFrom(at)) && !isClosed(code, ops[at], numeric, seen)) {
                    return false;
                }
            }
            seen.put(code, true);
            return !numeric || !repeats(code) || canBeStopped(code);
        } catch (Halt missingClass) {
            return false;
        }
    }

    private static boolean repeats(Code code) {
        Op[] ops = code.ops();
        return IntStream.range(0, ops.length)
                        .anyMatch(at -> Arrays.stream(ops[at].next).anyMatch(next -> next <= at))
                || calls(code).anyMatch(site -> code.equals(site.declared));
    }

    /** A method that repeats has a check wherever it does so, unless it is too long for any. */
    private static boolean canBeStopped(Code code) {
        return calls(code).anyMatch(site -> site.owner.type == StopCheck.class);
    }

    private static Stream<Site> calls(Code code) {
        return Arrays.stream(code.ops())
                .filter(op -> op.source instanceof InvokeInstruction)
                .map(op -> Site.of(code, op));
    }

    private static boolean isClosed(Code code, Op op, boolean numeric, Map<Code, Boolean> seen) {
        return switch (op.opcode) {
            case PUTFIELD, PUTSTATIC, MONITORENTER -> false;
            case IASTORE, LASTORE, FASTORE, DASTORE, AASTORE, BASTORE, CASTORE, SASTORE -> numeric;
            case GETSTATIC -> !numeric || isConstant(HeapOps.fieldOf(code, op));
            case INVOKEDYNAMIC -> ((InvokeDynamicInstruction) op.source).name().equalsString("makeConcatWithConstants");
            default ->
                !(op.source instanceof InvokeInstruction)
                        || (numeric && code.equals(Site.of(code, op).declared))
                        || isClosed(Site.of(code, op), numeric, seen);
        };
    }

    private static boolean isConstant(Shape.Field field) {
        return field.kind() != 'L'
                && Modifier.isFinal(field.modifiers())
                && field.owner().isReady();
    }

    private static boolean isClosed(Site site, boolean numeric, Map<Code, Boolean> seen) {
        Class<?> owner = site.owner.type;
        if (WovenCheck.class.isAssignableFrom(owner)
                || Closure.isStartCheck(owner.getName(), site.name)
                || owner == Barrier.class
                || (owner == Readings.class && site.result == 'V')) {
            return true;
        }
        if (site.declared == null || site.isVirtual) {
            return false;
        }
        if (site.owner.author == Shape.Author.JDK) {
            return (Natives.isValueMethod(site.declared) && site.result != 'V')
                    || (site.isConstructor() && Throwable.class.isAssignableFrom(owner))
                    || (!numeric && isClosed(site.declared, false, seen));
        }
        return isClosed(site.declared, numeric, seen);
    }
}
