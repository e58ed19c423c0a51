package dev.knotwork.tests;

import java.lang.reflect.Method;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Runs the tests that are marked {@link KnownBug}. */
public final class ExpectedFailure implements InvocationInterceptor {
    private static final ScopedValue<Check> SHOWING = ScopedValue.newInstance();

    /** Checks what the bug breaks. Setting up belongs before this, where trouble cannot pass for the bug. */
    public static void shows(Check check) throws Exception {
        try {
            ScopedValue.where(SHOWING, check).call(() -> {
                check.run();
                return null;
            });
        } catch (AssertionError | ConditionTimeoutException e) {
            throw new Shown(e);
        }
    }

    /** Whether this thread is inside {@link #shows}. */
    static boolean isExpected() {
        return SHOWING.isBound();
    }

    /** Assertions, or a bounded wait. */
    public interface Check {
        void run() throws Exception;
    }

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        judge(call.getExecutable().getAnnotation(KnownBug.class), invocation::proceed);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, call, context);
    }

    static void judge(KnownBug bug, Executable test) throws Throwable {
        try {
            test.execute();
        } catch (Shown shown) {
            throw new TestAbortedException("Known bug " + bug.value() + ": " + shown.getMessage(), shown);
        }
        if (!bug.sometimes()) {
            throw new AssertionError(
                    "Bug " + bug.value() + " did not show. If it is fixed, remove @KnownBug and shows()"
                            + " from this test, and the bug's line under \"Known issues\" in the README.");
        }
    }

    private static final class Shown extends AssertionError {
        private static final long serialVersionUID = 1;

        Shown(Throwable cause) {
            super(cause.getMessage(), cause);
        }
    }
}
