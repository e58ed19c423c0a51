package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows the value of {@code System.currentTimeMillis} through one method, in the order of its instructions, to see
 * whether it becomes a date or a number of days. It is followed through local variables, offsets and changes of unit. The difference of two
 * readings is a duration, and is followed no further.
 *
 * <p>A reading that leaves the method, in a call, a field, an array or a result, cannot be followed. From then on any
 * number may be that reading, so the rest of the call may make no date from a number. {@link CallSites} checks that as
 * the code runs.
 */
final class ClockFlow {
    static final String STOPWATCH = "currentTimeMillis";

    /** Joda-Time has no other use for the clock. */
    private static final String JODA_CLOCK = "org/joda/time/DateTimeUtils$SystemMillisProvider";

    private static final Pattern JDK_DATES = Pattern.compile(
            "java/(util/(Date|.*Calendar)|sql/.*|time/Instant)\\.(<init>|setTime|setTimeInMillis|ofEpochMilli)");
    private static final Pattern ANY_DATES =
            Pattern.compile(".*/\\w*(Date|Calendar|Instant|Timestamp)\\w*\\..*|.*\\.(ofEpoch\\w+|toDays)");

    /** These take a number of days or hours, and not a time. */
    private static final Pattern OFFSETS = Pattern.compile("(plus|minus|with|add|roll|lambda).*");

    /** What an instruction does with the clock. */
    enum Use {
        NONE,
        /** It turns a reading into a date. */
        DATE,
        /** It passes a reading on, or keeps it. */
        ESCAPE,
        /** It decides something by a reading, as by comparing it with a number that is none. */
        TEST,
        /** It makes a date from a number of unknown origin. */
        OTHER_DATE
    }

    /** In milliseconds. */
    private static final double DAY = 86_400_000;

    /** Their methods make a time of a time. */
    private static final Pattern ARITHMETIC =
            Pattern.compile("java/(lang/(Math|Long|Integer|Double)|time/\\w+|util/concurrent/TimeUnit)");

    /** It is given if it follows all {@link Timers}, and durations too. */
    private final @Nullable Predicate<Symbol> timers;

    private final boolean followsAnyCall;

    private final boolean isClock;
    private final boolean isOwn;
    private final BitSet variables = new BitSet();

    /** One bit for each value on top of the stack, from the top down, which is set if it is a reading. */
    private long stack;

    private boolean afterDayLength;

    /** @param isOwn whether the authors wrote the class. Libraries put times in dates for their own records. */
    ClockFlow(String className, boolean isOwn) {
        this(className.endsWith(JODA_CLOCK), isOwn, null, false);
    }

    private ClockFlow(boolean isClock, boolean isOwn, @Nullable Predicate<Symbol> timers, boolean followsAnyCall) {
        this.isClock = isClock;
        this.isOwn = isOwn;
        this.timers = timers;
        this.followsAnyCall = followsAnyCall;
    }

    /**
     * One that tells, by {@link Use#TEST}, each comparison of a time or a duration in the authors' code.
     *
     * @param followsAnyCall whether any method that is given a time is taken to return one, unless as an int or a boolean
     */
    static ClockFlow ofDurations(Predicate<Symbol> timers, boolean followsAnyCall) {
        return new ClockFlow(false, true, timers, followsAnyCall);
    }

    static boolean isArithmetic(InvokeInstruction call) {
        return ARITHMETIC.matcher(call.owner().asInternalName()).matches();
    }

    boolean hasTimeOnTop() {
        return (stack & 1) != 0;
    }

    static boolean isJdkDate(MemberRefEntry method) {
        return method.type().stringValue().startsWith("(J")
                && JDK_DATES
                        .matcher(method.owner().asInternalName() + "." + method.name())
                        .matches();
    }

    /** Takes the method's next instruction. */
    Use next(Instruction instruction) {
        Opcode opcode = instruction.opcode();
        Use use = Use.NONE;
        if (isOwn && afterDayLength && (opcode == Opcode.LDIV || opcode == Opcode.DDIV)) {
            use = (stack & 2) != 0 ? Use.DATE : Use.OTHER_DATE;
        }
        afterDayLength = false;
        switch (instruction) {
            case InvokeInstruction call -> use = call(call);
            case InvokeDynamicInstruction site -> {
                use = popAny(site.typeSymbol().parameterCount()) ? Use.ESCAPE : Use.NONE;
                push(false);
            }
            case LoadInstruction load -> push(isOwn && variables.get(load.slot()));
            case StoreInstruction store -> variables.set(store.slot(), pop());
            case ConstantInstruction constant -> {
                afterDayLength = constant.constantValue() instanceof Number number
                        && number.doubleValue() >= DAY
                        && number.doubleValue() % DAY == 0;
                push(false);
            }
            case ConvertInstruction _ -> {}
            case BranchInstruction _
            when timers != null -> {
                use = popAny(intsComparedBy(opcode)) ? Use.TEST : Use.NONE;
                stack = 0;
            }
            default -> {
                Use calculated = calculate(opcode);
                use = use == Use.NONE ? calculated : use;
            }
        }
        return use;
    }

    static int intsComparedBy(Opcode branch) {
        return switch (branch) {
            case IFEQ, IFNE, IFLT, IFLE, IFGT, IFGE -> 1;
            case IF_ICMPLT, IF_ICMPLE, IF_ICMPGT, IF_ICMPGE -> 2;
            default -> 0;
        };
    }

    private Use call(InvokeInstruction call) {
        String called = call.owner().asInternalName() + "." + call.name();
        boolean isGiven = popAny(call.typeSymbol().parameterCount());
        boolean isReceiver = call.opcode() != Opcode.INVOKESTATIC && pop();
        if (timers != null ? timers.test(Symbol.of(call.method())) : called.equals("java/lang/System." + STOPWATCH)) {
            push(true);
            return isClock ? Use.DATE : Use.NONE;
        }
        TypeKind result = TypeKind.from(call.typeSymbol().returnType()).asLoadable();
        if (result != TypeKind.VOID) {
            push(timers != null
                    && (isGiven || isReceiver)
                    && ((followsAnyCall && result != TypeKind.INT) || isArithmetic(call)));
        }
        boolean isDate = JDK_DATES.matcher(called).matches()
                || (isOwn && ANY_DATES.matcher(called).matches());
        if (isGiven) {
            return isDate ? Use.DATE : Use.ESCAPE;
        }
        return isDate
                        && call.typeSymbol().parameterList().contains(ConstantDescs.CD_long)
                        && !OFFSETS.matcher(call.name().stringValue()).matches()
                ? Use.OTHER_DATE
                : Use.NONE;
    }

    private Use calculate(Opcode opcode) {
        if (timers != null && (opcode == Opcode.ISUB || opcode == Opcode.IDIV)) {
            push(popAny(2));
            return Use.NONE;
        }
        Use use = Use.NONE;
        switch (opcode) {
            case GETSTATIC -> push(false);
            case GETFIELD, ARRAYLENGTH -> stack &= ~1L;
            case LALOAD, DALOAD, IALOAD, AALOAD -> {
                popAny(2);
                push(false);
            }
            case LADD, LMUL, IADD, IMUL, LSUB, LDIV, DADD, DMUL, DSUB, DDIV -> {
                boolean right = pop();
                boolean left = pop();
                boolean divides = opcode == Opcode.LDIV || opcode == Opcode.DDIV;
                push(timers != null ? left || right : isOwn && (divides ? left && !right : left != right));
            }
            case LCMP, DCMPG, DCMPL, LREM -> {
                boolean right = pop();
                boolean left = pop();
                use = (timers != null ? left || right : left != right) ? Use.TEST : Use.NONE;
                push(false);
            }
            default -> {
                use = stack == 0 ? Use.NONE : Use.ESCAPE;
                stack = 0;
            }
        }
        return use;
    }

    private boolean popAny(int count) {
        boolean isReading = false;
        for (int i = 0; i < count; i++) {
            isReading |= pop();
        }
        return isReading;
    }

    private void push(boolean isReading) {
        stack = (stack << 1) | (isReading ? 1 : 0);
    }

    private boolean pop() {
        boolean isReading = (stack & 1) != 0;
        stack >>>= 1;
        return isReading;
    }
}
