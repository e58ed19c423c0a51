package dev.knotwork.code.ahead;

import dev.knotwork.Contained;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.TailCall;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.guard.runtime.Scope;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the supplier of a {@code contain} into a call. Its method is the function, and what it has captured the arguments. */
public final class Containable {
    private static final ClassValue<Containable> OF_SUPPLIER = new ClassValue<>() {
        @Override
        protected Containable computeValue(Class<?> type) {
            Scope own = new Scope(Scope.Kind.RUNTIME, "").enter();
            try {
                return new Containable(type);
            } finally {
                own.exit();
            }
        }
    };

    /** It is null for a class of the program's, whose object is the only argument. */
    private final @Nullable Site target;

    private final Field[] captured;
    private final boolean defers;

    /** It is null if the class of the first argument decides. */
    private final @Nullable Routine function;

    private Containable(Class<?> supplier) {
        Shape shape = Shape.of(supplier);
        Site site = shape.isLambda ? Closure.targetOf(shape) : null;
        if (shape.isLambda && site == null) {
            throw refusal();
        }
        if (site != null && !isOwnGet(supplier)) {
            throw new KnotworkException(
                    "Knotwork.contain was given a lambda of " + supplier.getInterfaces()[0].getName()
                            + ", whose get has code of its own. That would need the lambda itself, which cannot be sent. Give it"
                            + " a plain lambda that does all the work, or a record that implements the interface.");
        }
        target = site;
        captured = site == null
                ? new Field[0]
                : Stream.of(supplier.getDeclaredFields())
                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                        .toArray(Field[]::new);
        Field.setAccessible(captured, true);
        defers = site != null && defers(site);
        function = site == null
                ? functionOf(supplier, "get", "()Ljava/lang/Object;")
                : site.isVirtual ? null : functionOf(site, null);
    }

    public static Contained<?> run(Supplier<?> work, Watch watch, Dispatcher dispatcher) throws Throwable {
        TailCall call;
        try {
            call = OF_SUPPLIER.get(work.getClass()).callOf(work);
        } catch (KnotworkException refusal) {
            dispatcher.mishap(refusal);
            throw refusal;
        }
        return (Contained<?>)
                Objects.requireNonNull(dispatcher.call(call.function().contained(watch), call.arguments()));
    }

    private TailCall callOf(Supplier<?> work) throws IllegalAccessException {
        if (target == null) {
            return new TailCall(Objects.requireNonNull(function), new Object[] {work});
        }
        if (defers) {
            try {
                return (TailCall) Objects.requireNonNull(work.get());
            } catch (KnotworkException refusal) {
                throw refusal;
            } catch (RuntimeException _) {
                // It has only read, so the lambda can meet the same as a function, and have it kept and listed.
            }
        }
        @Nullable Object[] arguments = new Object[captured.length];
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = captured[i].get(work);
        }
        return new TailCall(function != null ? function : functionOf(target, arguments[0]), arguments);
    }

    /** Whether a lambda stands for {@code get}, and not for another method that its interface's {@code get} calls. */
    private static boolean isOwnGet(Class<?> lambda) {
        return Stream.of(lambda.getDeclaredMethods())
                .anyMatch(method -> method.getName().equals("get") && method.getParameterCount() == 0);
    }

    /** Whether a lambda's method returns a {@link TailCall}. */
    static boolean defers(Site target) {
        Symbol woven = symbolOf(target.owner.type, target.name, target.type.descriptorString());
        return target.owner.type.getClassLoader() instanceof ProgramCode program
                && !program.originalOf(woven).equals(woven);
    }

    static Routine functionOf(Site target, @Nullable Object receiver) {
        if (target.isConstructor()) {
            throw refusal();
        }
        Class<?> owner = target.isVirtual && receiver != null ? receiver.getClass() : target.owner.type;
        return functionOf(owner, target.name, target.type.descriptorString());
    }

    private static Routine functionOf(Class<?> owner, String name, String descriptor) {
        if (owner.isHidden() || !(owner.getClassLoader() instanceof ProgramCode program)) {
            throw refusal();
        }
        return program.routine(program.originalOf(symbolOf(owner, name, descriptor)) + Symbol.WATCH + Watch.UNLIMITED);
    }

    private static Symbol symbolOf(Class<?> owner, String name, String descriptor) {
        return new Symbol(owner.getName().replace('.', '/'), name, descriptor);
    }

    private static KnotworkException refusal() {
        return new KnotworkException("Knotwork.contain cannot tell which of your methods this supplier runs. Give it a"
                + " plain lambda, as in contain(() -> pv(trade)).");
    }
}
