package dev.knotwork.code.reads;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Method;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Tells which of a bundle's methods only read the results or the arguments that they get. Any thread may ask. */
public final class Readers {
    /** A hidden frame may be a method reference or reflection, which hands the result to code that the proof has not seen. */
    private static final StackWalker STACK =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES), 12);

    /** So many helpers in a row may return the result. */
    private static final int MOST_RETURNS = 4;

    private record Site(String owner, String method, String called, Set<String> parts) {}

    private record Parameter(Symbol function, int argument, Set<String> parts) {}

    private final Classes classes;
    private final Map<Parameter, PartUse> parameters = new ConcurrentHashMap<>();
    private final Map<Site, PartUse> known = new ConcurrentHashMap<>();

    private Readers(Classes classes) {
        this.classes = classes;
    }

    public static Readers of(Classes classes) {
        return classes.analysis(Readers.class, () -> new Readers(classes));
    }

    private static String nameOf(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    /**
     * Whether the code on this thread that has called a function will only read its result.
     *
     * @param parts the classes of the result's objects that can change, or that lead to one that can
     */
    public boolean callerOnlyReads(Method function, Set<String> parts) {
        ClassLoader program = function.getDeclaringClass().getClassLoader();
        return STACK.walk(all -> {
            Iterator<StackFrame> frames = all.dropWhile(
                            frame -> frame.getDeclaringClass().getClassLoader() != program)
                    .iterator();
            StackFrame called = frames.hasNext() ? frames.next() : null;
            if (called == null
                    || called.getDeclaringClass() != function.getDeclaringClass()
                    || !called.getMethodName().equals(function.getName())) {
                return false;
            }
            PartUse use = PartUse.RETURNS;
            for (int returns = 0; use == PartUse.RETURNS && returns <= MOST_RETURNS && frames.hasNext(); returns++) {
                StackFrame caller = frames.next();
                use = caller.getDeclaringClass().getClassLoader() == program
                        ? useIn(caller, called, parts)
                        : PartUse.KEEPS;
                called = caller;
            }
            return use == PartUse.READS;
        });
    }

    /**
     * Whether a function, and all that it calls, only read an argument. It may return a part, which its caller gets as its own.
     *
     * @param argument the object of an instance method is the first
     */
    public boolean onlyReads(Method function, int argument, Set<String> parts) {
        Symbol symbol = Symbol.of(function);
        PartUse use = parameters.get(new Parameter(symbol, argument, parts));
        if (use == null) {
            use = new Proof(classes, PartTypes.of(parts, classes), true).ofParameter(symbol, argument);
            parameters.put(new Parameter(symbol, argument, Set.copyOf(parts)), use);
        }
        return use != PartUse.KEEPS;
    }

    /** Weaving gives a function's body another descriptor, so a caller is known by its name alone. */
    private PartUse useIn(StackFrame caller, StackFrame called, Set<String> parts) {
        Site site = new Site(
                nameOf(caller.getDeclaringClass()),
                caller.getMethodName(),
                called.getMethodName() + called.getDescriptor(),
                parts);
        PartUse use = known.get(site);
        if (use == null) {
            use = classes.isBundled(site.owner)
                    ? new Proof(classes, PartTypes.of(parts, classes), false)
                            .ofCaller(site.owner, site.method, site.called)
                    : PartUse.KEEPS;
            known.put(site, use);
        }
        return use;
    }
}
