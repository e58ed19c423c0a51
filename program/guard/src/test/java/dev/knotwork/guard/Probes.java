package dev.knotwork.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.guard.jdk.PatchedJdk;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.Permits;
import dev.knotwork.guard.runtime.Refusal;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.weave.WriteChecks;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Runs each public static method of a class in {@code com.acme}, woven, in a JVM on the patched JDK. */
public final class Probes {
    public static final String REFUSED = "refused: ";

    private static final String LINE = "probe\t";

    /** Loads the whole test class path as a program. */
    private static final class Loader extends ClassLoader implements GuardedLoader {
        private final StaticState state;

        Loader(StaticState.Place place) {
            super(getPlatformClassLoader());
            state = new StaticState(
                    place,
                    name -> name.startsWith("com.acme."),
                    Set.of("org.library.Tables.lookups", "org.library.Catalog.PARSERS"));
        }

        @Override
        public StaticState staticState() {
            return state;
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
                if (in == null) {
                    throw new ClassNotFoundException(name);
                }
                byte[] woven = WriteChecks.weave(in.readAllBytes());
                return defineClass(name, woven, 0, woven.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        protected URL findResource(String name) {
            return Probes.class.getClassLoader().getResource(name);
        }

        @Override
        protected Enumeration<URL> findResources(String name) throws IOException {
            return Probes.class.getClassLoader().getResources(name);
        }
    }

    private Probes() {}

    /** What each method returned, or why it was refused. In {@code MAIN} it is the fields that had changed by then. */
    static Map<String, String> run(StaticState.Place place, String className, String... flags) throws IOException {
        List<String> command = new ArrayList<>(PatchedJdk.launcher());
        command.addAll(List.of(
                "-XX:+UseParallelGC", "-XX:+UseCompactObjectHeaders", "-Xmx512m", "-XX:ActiveProcessorCount=4"));
        command.addAll(List.of(flags));
        command.addAll(
                List.of("-cp", System.getProperty("java.class.path"), Probes.class.getName(), place.name(), className));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new AssertionError(output);
        }
        Map<String, String> outcomes = new TreeMap<>();
        output.lines()
                .filter(line -> line.startsWith(LINE))
                .map(line -> line.split("\t", 3))
                .forEach(words -> outcomes.put(words[1], words[2]));
        return outcomes;
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        StaticState.Place place = StaticState.Place.valueOf(arguments[0]);
        Loader loader = new Loader(place);
        Thread.currentThread().setContextClassLoader(loader);
        Method[] methods = loader.loadClass(arguments[1]).getDeclaredMethods();
        Arrays.sort(methods, Comparator.comparing(Method::getName));
        for (Method method : methods) {
            if (Modifier.isPublic(method.getModifiers())) {
                Object outcome = place == StaticState.Place.WORKER ? asFunction(method) : inMain(method, loader);
                System.out.println(LINE + method.getName() + "\t" + outcome);
            }
        }
    }

    private static Object inMain(Method method, Loader loader) throws ReflectiveOperationException {
        Set<String> before = loader.state.changedFields().keySet();
        method.invoke(null);
        return loader.state.changedFields().keySet().stream()
                .filter(field -> !before.contains(field))
                .toList();
    }

    private static Object asFunction(Method method) throws ReflectiveOperationException {
        Scope scope = new Scope(Scope.Kind.FUNCTION, method.getName()).enter();
        Object result = null;
        try {
            result = method.invoke(null);
        } catch (InvocationTargetException | Refusal e) {
            if (scope.refusal() == null) {
                throw e;
            }
        } finally {
            Permits.settle(scope);
            scope.exit();
        }
        return scope.refusal() == null ? result : REFUSED + scope.refusal().getMessage();
    }
}
