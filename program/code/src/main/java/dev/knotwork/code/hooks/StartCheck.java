package dev.knotwork.code.hooks;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.code.branch.DefinedClasses;
import dev.knotwork.code.branch.ItemScope;
import dev.knotwork.guard.runtime.ClassStarts;
import dev.knotwork.guard.runtime.Initializers;
import dev.knotwork.guard.runtime.Scope;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Iterator;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Stops a tried item of {@code main} before it would start a class initializer or fill a lazy constant, which could read what an earlier item is
 * about to change. A worker's initializers depend on nothing that a lambda could change, so it has no such checks.
 */
public final class StartCheck implements ClassStarts.Listener {
    /** The method of {@link Hooks} that woven code calls. */
    public static final String HOOK = ClassStarts.HOOK;

    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private StartCheck() {}

    /** Adds the JDK's ways of starting a class to those that weaving sees. */
    public static void install() {
        ClassStarts.listen(new StartCheck());
    }

    public static void emit(CodeBuilder code, String className) {
        code.loadConstant(className)
                .invokestatic(ClassDesc.of(Hooks.class.getName()), HOOK, MethodTypeDesc.of(CD_void, CD_String));
    }

    @Override
    public void before(ClassLoader loader, String className) {
        check(loader, className);
    }

    /** A library's constants fill their hashes one by one, and each would cost the map a trial. */
    @Override
    public void beforeFilling(String field) {
        if (Scope.current() instanceof ItemScope item
                && STACK.walk(
                        stack -> stack.noneMatch(frame -> frame.getMethodName().equals("hashCode")))
                && STACK.walk(StartCheck::withstandsError)) {
            throw item.stopBeforeStarting(field);
        }
    }

    @Override
    public Consumer<CodeBuilder> referringTo(Class<?> type, Consumer<CodeBuilder> call) {
        return code -> {
            if (!Initializers.hasFinished(type)) {
                emit(code, type.getName());
            }
            call.accept(code);
        };
    }

    public static void check(ClassLoader loader, String className) {
        if (Scope.current() instanceof ItemScope item && loader instanceof DefinedClasses program) {
            Scope runtime = new Scope(Scope.Kind.RUNTIME, "").enter();
            boolean starts;
            try {
                starts = !program.initializers().haveRunFor(className) && STACK.walk(StartCheck::withstandsError);
            } finally {
                runtime.exit();
            }
            if (starts) {
                throw item.stopBeforeStarting(className);
            }
        }
    }

    /** The JDK looks for its own providers only once, and the forms of values are kept too. */
    private static boolean withstandsError(Stream<StackFrame> stack) {
        boolean inLookup = false;
        for (Iterator<StackFrame> frames = stack.iterator(); frames.hasNext(); ) {
            StackFrame frame = frames.next();
            Class<?> type = frame.getDeclaringClass();
            if (type.getPackageName().equals(ItemScope.class.getPackageName())) {
                return true;
            }
            boolean isLookup = type.getNestHost() == ServiceLoader.class;
            boolean setsUpJdk = inLookup
                    && !isLookup
                    && type.getModule().isNamed()
                    && !type.getPackageName().matches("java\\.(lang|util(\\.stream)?)");
            if (setsUpJdk
                    || frame.getMethodName().equals("<clinit>")
                    || type.getPackageName().startsWith("dev.knotwork.values")) {
                return false;
            }
            inLookup = isLookup;
        }
        return true;
    }
}
