package dev.knotwork.code.inputs;

import dev.knotwork.code.settings.AssertionRules;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.code.settings.MathFunction;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Catches, in a program's classes, the last bits of {@link Math}, which cannot be caught in the JDK because the JVM has its
 * own code for them.
 *
 * <p>A class that names such a method is taken to read it. Where the worker's method gives what the user's gives, as it does
 * on the same kind of processor, the calls stay as they are and cost nothing. Otherwise they go to {@link StrictMath} if that
 * is what the user's gives, or else are refused.
 */
public final class CallSites {
    private static final ClassDesc SELF = ClassDesc.of(CallSites.class.getName());
    private static final ClassDesc MATH = ClassDesc.of(Math.class.getName());
    private static final ClassDesc STRICT_MATH = ClassDesc.of(StrictMath.class.getName());

    private static final Map<MathFunction, String> FINGERPRINTS = new ConcurrentHashMap<>();

    private record Target(ClassDesc owner, String name) {}

    private CallSites() {}

    /** Returns the same array if the class needs no change. */
    public static byte[] adapt(Machine machine, ClassFile files, byte[] bytes) {
        ClassModel model = files.parse(bytes);
        Map<String, Target> redirected = new HashMap<>();
        for (PoolEntry constant : model.constantPool()) {
            if (constant instanceof MethodRefEntry method) {
                String name = method.name().stringValue();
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
        byte[] adapted = machine.isOwn(model.thisClass().asInternalName().replace('/', '.'))
                ? ThreadIds.adapt(files, model, bytes)
                : bytes;
        adapted = NativeMethods.adapt(machine, files, model, adapted);
        return redirected.isEmpty()
                ? adapted
                : files.transformClass(
                        files.parse(adapted),
                        ClassTransform.transformingMethodBodies((code, element) -> edit(code, element, redirected)));
    }

    private static void edit(CodeBuilder code, CodeElement element, Map<String, Target> redirected) {
        if (element instanceof InvokeInstruction call
                && call.owner().matches(MATH)
                && redirected.containsKey(call.name().stringValue())) {
            Target target = redirected.get(call.name().stringValue());
            code.invokestatic(target.owner, target.name, call.typeSymbol());
        } else if (element instanceof InvokeDynamicInstruction site) {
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

    private static ConstantDesc redirect(ConstantDesc constant, Map<String, Target> redirected) {
        if (constant instanceof DirectMethodHandleDesc handle && handle.owner().equals(MATH)) {
            Target target = redirected.get(handle.methodName());
            if (target != null) {
                return MethodHandleDesc.ofMethod(handle.kind(), target.owner, target.name, handle.invocationType());
            }
        }
        return constant;
    }

    /** These two are for adapted code alone. */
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
