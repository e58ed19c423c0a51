package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.code.settings.Environment;
import dev.knotwork.guard.inputs.Source;
import java.security.Security;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A program's own security providers and JDBC drivers, of which a JVM otherwise has one set. */
final class Registries {

    private final Machine machine;

    /** The program's values of the JDK's static fields. */
    private final Map<Source, Object> fields =
            new ConcurrentHashMap<>(Map.of(Source.DRIVERS, new CopyOnWriteArrayList<>(), Source.DRIVERS_LOADED, false));

    /** Whether the providers are known to come in the same order as in {@code main}. */
    volatile boolean isOrderChecked;

    Registries(Machine machine) {
        this.machine = machine;
    }

    @Nullable
    Object field(Source source, @Nullable Object value, boolean writing) {
        if (source == Source.DRIVERS && !writing) {
            machine.registrations.usingDrivers();
        }
        if (!writing) {
            return fields.getOrDefault(source, PROCEED);
        }
        fields.put(source, Objects.requireNonNull(value));
        return null;
    }

    /** A provider that {@code main} has added is missing here. An initializer may look for one in order to add it. */
    Object checkProviders(Asker asker, @Nullable Object sought) {
        machine.registrations.looking(asker, sought);
        if (asker.inLogger() || asker.inInitializer()) {
            return PROCEED;
        }
        machine.note(Environment.PROVIDERS);
        Set<String> here =
                Set.of(EnvironmentProbe.namesOf(Security.getProviders()).split(", "));
        for (String name : machine.environment.get(Environment.PROVIDERS).split(", ", -1)) {
            if (!here.contains(name)) {
                throw machine.refuse(
                        asker,
                        "searches the security providers",
                        "Your process has added " + name + ". Add it in the initializer of the class that uses it.");
            }
        }
        return PROCEED;
    }

    /** A provider that {@code main} has put before the others may give an algorithm other defaults. */
    Object checkProviderOrder(Asker asker, @Nullable Object service) {
        // The JDK verifies a signed jar with a list of its own.
        if (asker.inLogger()
                || asker.jdk().stream().anyMatch(frame -> frame.getClassName().startsWith("java.util.jar."))) {
            return PROCEED;
        }
        machine.note(Environment.PROVIDERS);
        String theirs = machine.environment.get(Environment.PROVIDERS);
        String ours = EnvironmentProbe.namesOf(Security.getProviders());
        if (theirs.startsWith(ours) || ours.endsWith(theirs) || ours.startsWith(theirs)) {
            machine.registrations.looking(asker, service);
            isOrderChecked = !machine.registrations.canChangeProviders();
            return PROCEED;
        }
        throw machine.refuse(
                asker,
                "takes an algorithm from the security providers",
                "Your process has them in another order: " + theirs
                        + ". Insert yours in the initializer of the class that uses it.");
    }

    static boolean isSecurityProperty(@Nullable Object name, @Nullable Object value) {
        return name instanceof String text && Objects.equals(value, Security.getProperty(text));
    }
}
