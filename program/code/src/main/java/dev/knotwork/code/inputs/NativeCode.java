package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import java.io.File;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Passes a program's use of native code to {@link Outside}. The JDK loads and calls its own as it needs. */
final class NativeCode {
    /** The JDK's classes between a program and the loading of a library that it names. */
    private static final Pattern LOADERS =
            Pattern.compile("java\\.lang\\.(System|Runtime|ClassLoader|foreign\\..*)|jdk\\.internal\\.loader\\..*");

    private static final List<String> SHAPES_TEXT = List.of("sun.font.");

    private NativeCode() {}

    static void loading(Asker asker, File library) {
        if (asker.isDirect(LOADERS.asMatchPredicate())) {
            asker.machine().outside.use(asker, Use.NATIVE_CODE, "loads the native library " + library.getName());
        }
    }

    /** @param owner the class that declares the method, or its name. It is null for a foreign function. */
    static Object calling(Asker asker, @Nullable Object owner) {
        Machine machine = asker.machine();
        String name = owner instanceof Class<?> type ? type.getName() : (String) owner;
        if (name == null) {
            return asker.isThrough(SHAPES_TEXT)
                    ? PROCEED
                    : machine.outside.use(asker, Use.NATIVE_CODE, "calls a foreign function");
        }
        return machine.isListed(name)
                ? PROCEED
                : machine.outside.use(asker, Use.NATIVE_CODE, "calls a native method of " + name, name);
    }
}
