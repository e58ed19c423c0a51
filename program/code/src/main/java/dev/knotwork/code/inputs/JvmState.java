package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

/** Passes a program's questions about its JVM to {@link Outside}. The JDK asks the same for ends of its own. */
final class JvmState {
    private JvmState() {}

    static Object threadName(Asker asker) {
        boolean isShown = asker.isDirect(Thread.class.getName()::equals)
                || asker.jdk().stream()
                        .anyMatch(frame -> Thread.class.isAssignableFrom(frame.getDeclaringClass())
                                && frame.getMethodName().equals("toString"));
        return judge(asker, isShown, "reads the name of its thread");
    }

    static Object process(Asker asker) {
        return judge(
                asker, asker.isDirect(name -> name.startsWith(ProcessHandle.class.getName())), "asks for its process");
    }

    static Object memoryInUse(Asker asker) {
        return judge(asker, asker.isDirect(Runtime.class.getName()::equals), "reads how much memory is in use");
    }

    /** A library may register its beans, and a scanner may look for the module path. */
    static Object other(Asker asker) {
        String method = asker.jdkMethod();
        boolean isAllowed = (method.equals("getRuntimeMXBean") && asker.isWithin(MachineDescription.SCANNERS))
                || (!asker.own() && method.equals("getPlatformMBeanServer"));
        return judge(asker, !isAllowed, "reads the state of its machine or JVM, by " + method);
    }

    private static Object judge(Asker asker, boolean isUse, String deed) {
        return isUse ? asker.machine().outside.use(asker, Use.MACHINE, deed) : PROCEED;
    }
}
