package dev.knotwork.guard.runtime;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The properties that the JDK reads once, when it first needs them, so that a {@code main} may still set them. Knotwork
 * shares that JVM, and needs them sooner. {@link DefaultZone} and {@link CommonPool} wait for the program's own first
 * use, and a change of the others is refused. It is used from the JVM's first steps, so it has no initializer.
 */
public final class LateSettings {
    private record Launch(Properties properties, List<String> fixed, Function<String, RuntimeException> error) {}

    private static volatile @Nullable Launch launch;

    /** A property of TLS, and one of addresses, that the program has set too late. */
    private static volatile @Nullable String missedByTls;

    private static volatile @Nullable String missedByAddresses;

    private LateSettings() {}

    /** @param error makes the exception that refuses a change */
    public static void beforeMain(Function<String, RuntimeException> error) {
        List<String> fixed = List.of(
                "java.security.properties",
                "java.time.zone.DefaultZoneRulesProvider",
                "java.util.Arrays.useLegacyMergeSort",
                "java.util.concurrent.ForkJoinPool.common.exceptionHandler",
                "java.util.concurrent.ForkJoinPool.common.maximumSpares",
                "java.util.concurrent.ForkJoinPool.common.threadFactory",
                "jdk.crypto.disabledAlgorithms",
                "jdk.includeInExceptions",
                "jdk.net.hosts.file",
                "jdk.security.defaultKeySize",
                "jdk.security.legacyDSAKeyPairGenerator",
                "jdk.util.zip.inhibitZip64");
        if (Guard.isInstalled()) {
            launch = new Launch((Properties) System.getProperties().clone(), fixed, error);
            CommonPool.beforeMain();
        }
    }

    /** The program makes a call, in which plain Java may come to its first use of any setting. */
    public static void beforeCall() {
        if (launch != null) {
            DefaultZone.mayBeUsed();
            CommonPool.mayBeUsed();
        }
    }

    /** The patched JDK calls it after each change of any {@code Properties}. */
    @SuppressWarnings("ReferenceEquality")
    public static void changed(@Nullable Properties properties) {
        Launch known = launch;
        if (known == null || properties == null || properties != System.getProperties()) {
            return;
        }
        for (String name : known.fixed) {
            String read = known.properties.getProperty(name);
            String now = properties.getProperty(name);
            if (now != null && !now.equals(read)) {
                var _ = read == null ? properties.remove(name) : properties.setProperty(name, read);
                throw readAlready(name);
            }
        }
        String ofTls = null;
        String ofAddresses = null;
        for (Map.Entry<Object, Object> entry : properties.entrySet()) {
            if (entry.getKey() instanceof String name && !entry.getValue().equals(known.properties.get(name))) {
                ofTls = isFixedByAnyTls(name) ? name : ofTls;
                ofAddresses = name.startsWith("java.net.prefer") ? name : ofAddresses;
            }
        }
        missedByTls = ofTls;
        missedByAddresses = ofAddresses;
    }

    /** The stores are read for the default context, which Knotwork does not use. */
    private static boolean isFixedByAnyTls(String name) {
        return name.startsWith("jdk.tls.")
                || name.startsWith("jsse.")
                || name.startsWith("sun.security.ssl.")
                || name.startsWith("com.sun.net.ssl.");
    }

    /** The patched JDK calls these three. Many programs set such a property and never come to depend on it. */
    public static void beforeTls() {
        refuseInProgram(missedByTls);
    }

    public static void beforeAddress() {
        refuseInProgram(missedByAddresses);
    }

    /** Loggers ask this, only for the host's name. */
    public static void beforeLocalHost() {
        if (missedByAddresses != null && ProgramLoaders.isCalledByAuthors(InetAddress.class)) {
            beforeAddress();
        }
    }

    private static void refuseInProgram(@Nullable String missed) {
        if (missed != null && ProgramLoaders.ofCaller() != null) {
            throw readAlready(missed);
        }
    }

    private static RuntimeException readAlready(String name) {
        return refusal("The program sets the property " + name + ", but the JDK reads it only once,"
                + " and did so before main began. Set it at the start, with KNOTWORK_JAVA_OPTS=-D" + name + "=VALUE.");
    }

    /** The patched JDK calls it before each look-up in any {@code Properties}. */
    @SuppressWarnings("ReferenceEquality")
    public static void beforeReading(Object properties, @Nullable Object name) {
        Launch known = launch;
        if (known != null
                && DefaultZone.PROPERTY.equals(name)
                && name != DefaultZone.OWN_LOOK
                && properties == System.getProperties()
                && DefaultZone.mayHaveBeenUsed()
                && ProgramLoaders.isCalledByAuthors(Properties.class)
                && System.getProperties().keySet().stream().noneMatch(DefaultZone.PROPERTY::equals)) {
            throw known.error.apply(
                    "The program reads the property " + name + " after a @Knot call or a map. " + DefaultZone.IN_DOUBT);
        }
    }

    static boolean hasMainBegun() {
        return launch != null;
    }

    static boolean isTrial() {
        Scope scope = Marks.isStarted() ? Scope.current() : null;
        return scope != null && scope.kind() == Scope.Kind.TRIAL;
    }

    static RuntimeException refusal(String message) {
        return Objects.requireNonNull(launch).error.apply(message);
    }

    static RuntimeException tooLate(String property, String otherRemedy) {
        return refusal("The program has changed the property " + property + " after its first @Knot call or map. The"
                + " JDK reads it only once, and may have done so there. Set it at the start of main"
                + otherRemedy + ".");
    }
}
