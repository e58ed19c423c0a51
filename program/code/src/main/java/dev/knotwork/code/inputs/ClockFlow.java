package dev.knotwork.code.inputs;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.BitSet;
import java.util.regex.Pattern;

/**
 * Follows the value of {@code System.currentTimeMillis} through one method, in the order of its instructions, to see
 * whether it becomes a date or a number of days. It is followed through local variables, offsets and changes of unit. The difference of two
 * readings is a duration, and is followed no further.
 */
final class ClockFlow {
    static final String STOPWATCH = "currentTimeMillis";

    /** Joda-Time has no other use for the clock. */
    private static final String JODA_CLOCK = "org/joda/time/DateTimeUtils$SystemMillisProvider";

    private static final Pattern JDK_DATES = Pattern.compile(
            "java/(util/(Date|.*Calendar)|sql/.*|time/Instant)\\.(<init>|setTime|setTimeInMillis|ofEpochMilli)");
    private static final Pattern ANY_DATES =
            Pattern.compile(".*/\\w*(Date|Calendar|Instant|Timestamp)\\w*\\..*|.*\\.(ofEpoch\\w+|toDays)");

    /** In milliseconds. */
    private static final double DAY = 86_400_000;

    private final boolean isClock;
    private final boolean isOwn;
    private final BitSet variables = new BitSet();

    /** One bit for each value on top of the stack, from the top down, which is set if it is a reading. */
    private long stack;

    private boolean afterDayLength;

    /** @param isOwn whether the authors wrote the class. Libraries put times in dates for their own records. */
    ClockFlow(String className, boolean isOwn) {
        this.isClock = className.endsWith(JODA_CLOCK);
        this.isOwn = isOwn;
    }

    /** Takes the method's next instruction, and says whether that turns a reading into a date. */
    boolean makesDate(Instruction instruction) {
        Opcode opcode = instruction.opcode();
        boolean countsDays =
                isOwn && afterDayLength && (opcode == Opcode.LDIV || opcode == Opcode.DDIV) && (stack & 2) != 0;
        afterDayLength = false;
        switch (instruction) {
            case InvokeInstruction call -> {
                return call(call);
            }
            case LoadInstruction load -> push(isOwn && variables.get(load.slot()));
            case StoreInstruction store -> variables.set(store.slot(), pop());
            case ConstantInstruction constant -> {
                afterDayLength = constant.constantValue() instanceof Number number && number.doubleValue() >= DAY;
                push(false);
            }
            case ConvertInstruction _ -> {}
            default -> calculate(opcode);
        }
        return countsDays;
    }

    private boolean call(InvokeInstruction call) {
        String called = call.owner().asInternalName() + "." + call.name();
        if (called.equals("java/lang/System." + STOPWATCH)) {
            push(true);
            return isClock;
        }
        boolean isGiven = false;
        for (int i = call.typeSymbol().parameterCount(); i > 0; i--) {
            isGiven |= pop();
        }
        if (call.opcode() != Opcode.INVOKESTATIC) {
            pop();
        }
        if (!call.type().stringValue().endsWith(")V")) {
            push(false);
        }
        return isGiven
                && (JDK_DATES.matcher(called).matches()
                        || (isOwn && ANY_DATES.matcher(called).matches()));
    }

    private void calculate(Opcode opcode) {
        switch (opcode) {
            case GETSTATIC -> push(false);
            case LADD, LMUL, IADD, IMUL, LSUB, LDIV -> {
                boolean right = pop();
                boolean left = pop();
                push(isOwn && (opcode == Opcode.LDIV ? left && !right : left != right));
            }
            default -> stack = 0;
        }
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
