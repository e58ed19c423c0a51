package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.guard.runtime.Refusal;
import dev.knotwork.values.form.Inspection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A static field in one class loader. A caller only looks at it, and never sets off its class's initializer. */
final class StaticField {
    final Symbol symbol;

    private final ClassLoader loader;

    /** The method that fills it, if it is a lazy constant. */
    private final @Nullable String filler;

    private volatile @Nullable Class<?> owner;
    private volatile @Nullable MethodHandle getter;

    StaticField(ClassLoader loader, Symbol symbol, @Nullable String filler) {
        this.loader = loader;
        this.symbol = symbol;
        this.filler = filler;
    }

    /** For a JVM in which {@link Inspection} is not available. */
    void readWith(Supplier<MethodHandle> plain) {
        if (getter == null) {
            getter = plain.get();
        }
    }

    boolean isLazy() {
        return filler != null;
    }

    /** Whether its class has been initialized, and a lazy constant filled. Until then nothing can have changed it. */
    boolean hasValue() {
        if (getter == null && !isInitialized()) {
            return false;
        }
        if (filler == null) {
            return true;
        }
        Object value = value();
        if (symbol.descriptor().length() == 1 && value instanceof Number number) {
            return number.doubleValue() != 0 && number.doubleValue() != -1 && !Double.isNaN(number.doubleValue());
        }
        return value != null;
    }

    private boolean isInitialized() {
        if (owner == null) {
            owner = Inspection.loaded(loader, symbol.owner().replace('/', '.'));
        }
        Class<?> type = owner;
        return type != null && Inspection.isInitialized(type);
    }

    /** On a worker: gives it the value that a function would find. Returns false if a function would get an error. */
    boolean initialize() {
        try {
            Class<?> type = Class.forName(symbol.owner().replace('/', '.'), true, loader);
            owner = type;
            if (filler != null) {
                var _ = Inspection.staticMethod(type, filler, type()).invoke();
            }
            return true;
        } catch (LinkageError | ServiceConfigurationError | Refusal _) {
            return false;
        } catch (RuntimeException | Error e) {
            // An initializer's own errors come as they are. Guava has one that throws on a JVM with compact headers.
            if (e.getClass() == Error.class || e instanceof AssertionError) {
                return false;
            }
            throw e;
        } catch (Throwable e) {
            throw new KnotworkException("Cannot work out the field " + symbol.label() + ": " + e, e);
        }
    }

    @Nullable
    Object value() {
        try {
            MethodHandle known = getter;
            if (known == null) {
                getter = known = Inspection.staticGetter(Objects.requireNonNull(owner), symbol.name(), type());
            }
            return known.invoke();
        } catch (Error e) {
            throw e;
        } catch (TypeNotPresentException _) {
            return null; // Its type is in an optional library, so it has no objects.
        } catch (Throwable e) {
            throw new KnotworkException("Cannot read the field " + symbol.label() + ": " + e, e);
        }
    }

    private Class<?> type() {
        return MethodType.fromMethodDescriptorString("()" + symbol.descriptor(), loader)
                .returnType();
    }
}
