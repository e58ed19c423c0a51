package dev.knotwork.code.inputs;

import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Inputs;
import dev.knotwork.guard.runtime.Scope;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Catches, in a program's classes, the two inputs that cannot be caught in the JDK because the JVM has its own code for
 * them.
 *
 * <p>One is the last bits of {@link Math}. A class that names such a method is taken to read it. Where the worker's
 * method gives what the user's gives, as it does on the same kind of processor, the calls stay as they are and cost
 * nothing. Otherwise they go to {@link StrictMath} if that is what the user's gives, or else are refused.
 *
 * <p>The other is {@code System.currentTimeMillis}, which is allowed as a stopwatch. It is taken for today's date
 * where {@link ClockFlow} sees it go into one.
 */
public final class CallSites {
    private static final ClassDesc SELF = ClassDesc.of(CallSites.class.getName());
    private static final ClassDesc MATH = ClassDesc.of(Math.class.getName());
    private static final ClassDesc STRICT_MATH = ClassDesc.of(StrictMath.class.getName());

    private static final Map<MathFunction, String> FINGERPRINTS = new ConcurrentHashMap<>();

    private static final AtomicInteger COMPARISONS = new AtomicInteger();

    private record Target(ClassDesc owner, String name) {}

    private CallSites() {}

    /**
     * Returns the same array if the class needs no change.
     *
     * @param readingsEscape whether the authors' code passes on a reading of the clock anywhere
     */
    public static byte[] adapt(Machine machine, ClassFile files, byte[] bytes, boolean readingsEscape, Timers timers) {
        return DrawSites.adapt(machine, files, adaptInputs(machine, files, bytes, readingsEscape, timers));
    }

    private static byte[] adaptInputs(
            Machine machine, ClassFile files, byte[] bytes, boolean readingsEscape, Timers timers) {
        ClassModel model = files.parse(bytes);
        Map<String, Target> redirected = new HashMap<>();
        String className = model.thisClass().asInternalName();
        boolean isOwn = machine.isOwn(className.replace('/', '.'));
        boolean usesStopwatch = false;
        for (PoolEntry constant : model.constantPool()) {
            if (constant instanceof MethodRefEntry method) {
                String name = method.name().stringValue();
                usesStopwatch |= name.equals(ClockFlow.STOPWATCH)
                        || (isOwn && timers.include(Symbol.of(method)))
                        || (readingsEscape && ClockFlow.isJdkDate(method));
                if (name.equals("desiredAssertionStatus")) {
                    machine.note(Environment.ASSERTIONS);
                    machine.note(AssertionRules.ENTRY);
                }
                MathFunction function = method.owner().matches(MATH) ? MathFunction.named(name) : null;
                if (function != null) {
                    machine.note(function.entry());
                    String theirs = machine.environment.get(function.entry());
                    if (!theirs.equals(FINGERPRINTS.computeIfAbsent(function, MathFunction::fingerprint))) {
                        boolean strict = theirs.equals(MathFunction.STRICT);
                        redirected.put(name, strict ? new Target(STRICT_MATH, name) : new Target(SELF, "otherMath"));
                    }
                }
            }
        }
        if (redirected.isEmpty() && !usesStopwatch && !(isOwn && readingsEscape)) {
            return bytes;
        }
        return files.transformClass(model, ClassTransform.transformingMethods((method, part) -> {
            if (part instanceof CodeModel body) {
                method.transformCode(
                        body, edits(new Listing(body), redirected, className, isOwn, readingsEscape, timers));
            } else {
                method.with(part);
            }
        }));
    }

    private static CodeTransform edits(
            Listing body,
            Map<String, Target> redirected,
            String className,
            boolean isOwn,
            boolean readingsEscape,
            Timers timers) {
        ClockFlow clock = new ClockFlow(className, isOwn);
        ClockFlow deadlines = ClockFlow.ofDurations(timers::include, true);
        return new CodeTransform() {
            private int at = -1;

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                at += element instanceof Instruction ? 1 : 0;
                String hook = switch (element instanceof Instruction instruction
                        ? clock.next(instruction)
                        : ClockFlow.Use.NONE) {
                    case DATE -> "readingClock";
                    case ESCAPE -> isOwn ? "keepingClock" : null;
                    case OTHER_DATE -> readingsEscape ? "makingDate" : null;
                    case TEST -> "testingClock";
                    case NONE -> null;
                };
                if (hook != null) {
                    code.invokestatic(SELF, hook, MethodTypeDesc.of(CD_void));
                }
                if (isOwn
                        && element instanceof Instruction step
                        && deadlines.next(step) == ClockFlow.Use.TEST
                        && step.opcode() != Opcode.LREM) {
                    boolean branches = step instanceof BranchInstruction;
                    // A helper that says yes or no has reported its own comparison.
                    if (!(body.instructions.get(Warnings.neighbour(body, at, -1)) instanceof InvokeInstruction test
                            && timers.compares(Symbol.of(test.method())))) {
                        watchComparison(code, step.opcode());
                    }
                    if (Warnings.areAllThatDependOn(body, branches ? at : Warnings.neighbour(body, at, 1), timers)) {
                        code.invokestatic(SELF, "onlyWarning", MethodTypeDesc.of(CD_void));
                    }
                    if (branches) {
                        code.with(step);
                    }
                    return;
                }
                if (element instanceof Instruction step && step.opcode() == Opcode.LADD && deadlines.hasTimeOnTop()) {
                    code.ladd().dup2().invokestatic(SELF, "addedToTime", MethodTypeDesc.ofDescriptor("(J)V"));
                    return;
                }
                if (element instanceof InvokeInstruction call) {
                    Target target = call.owner().matches(MATH)
                            ? redirected.get(call.name().stringValue())
                            : null;
                    if (target != null) {
                        code.invokestatic(target.owner, target.name, call.typeSymbol());
                        return;
                    }
                }
                if (element instanceof InvokeDynamicInstruction site && !redirected.isEmpty()) {
                    code.invokedynamic(DynamicCallSiteDesc.of(
                            site.bootstrapMethod(),
                            site.name().stringValue(),
                            site.typeSymbol(),
                            site.bootstrapArgs().stream()
                                    .map(argument -> redirect(argument, redirected))
                                    .toArray(ConstantDesc[]::new)));
                } else {
                    code.with(element);
                }
            }
        };
    }

    private static void watchComparison(CodeBuilder code, Opcode comparison) {
        int ints = ClockFlow.intsComparedBy(comparison);
        if (ints == 1) {
            code.dup().iconst_0();
        } else if (ints == 2) {
            code.dup2();
        }
        code.loadConstant(COMPARISONS.incrementAndGet());
        if (ints > 0) {
            code.invokestatic(SELF, "comparingTimes", MethodTypeDesc.ofDescriptor("(III)V"));
        } else if (comparison == Opcode.LCMP) {
            code.invokestatic(SELF, "compareTimes", MethodTypeDesc.ofDescriptor("(JJI)I"));
        } else {
            code.loadConstant(comparison == Opcode.DCMPG ? 1 : -1)
                    .invokestatic(SELF, "compareTimes", MethodTypeDesc.ofDescriptor("(DDII)I"));
        }
    }

    private static ConstantDesc redirect(ConstantDesc constant, Map<String, Target> redirected) {
        if (constant instanceof DirectMethodHandleDesc handle && handle.owner().equals(MATH)) {
            Target target = redirected.get(handle.methodName());
            if (target != null) {
                return MethodHandleDesc.ofMethod(handle.kind(), target.owner, target.name, handle.invocationType());
            }
        }
        return constant;
    }

    /** The rest are for adapted code alone. */
    public static void readingClock() {
        Inputs.report(Source.CLOCK.ordinal(), null, null);
    }

    public static void testingClock() {
        OutsideUse.report();
    }

    public static int compareTimes(long left, long right, int site) {
        noteComparison(site, (double) (left - right));
        return Long.compare(left, right);
    }

    public static int compareTimes(double left, double right, int site, int ifUnordered) {
        if (Double.isNaN(left) || Double.isNaN(right)) {
            return ifUnordered;
        }
        noteComparison(site, left - right);
        return left == right ? 0 : Double.compare(left, right);
    }

    public static void comparingTimes(int left, int right, int site) {
        noteComparison(site, (double) left - right);
    }

    public static void onlyWarning() {
        Machine machine = Machine.of(Thread.currentThread().getContextClassLoader());
        if (machine != null) {
            machine.call.onlyWarning();
        }
    }

    public static void addedToTime(long sum) {
        Machine machine = Machine.of(Thread.currentThread().getContextClassLoader());
        if (machine != null) {
            machine.call.addedToTime(sum);
        }
    }

    private static void noteComparison(int site, double difference) {
        Machine machine = Machine.of(Thread.currentThread().getContextClassLoader());
        if (machine != null && Double.isFinite(difference)) {
            machine.call.comparingTimes(site, difference);
        }
    }

    public static void keepingClock() {
        Scope.noteClockReading();
    }

    public static void makingDate() {
        if (Scope.holdsClockReading()) {
            readingClock();
        }
    }

    public static double otherMath(double x, double y) {
        return otherMath(x);
    }

    public static double otherMath(double x) {
        Asker asker = Asker.find();
        if (asker == null) {
            throw new IllegalStateException("Only a program's code may call this");
        }
        throw asker.machine()
                .refuse(
                        asker,
                        "calls a method of Math whose last bits differ between your processor and the worker's",
                        "Use StrictMath, or run the program on the workers' kind of processor.");
    }
}
