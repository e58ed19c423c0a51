package dev.knotwork.code.inputs;

import dev.knotwork.code.inputs.Registrars.Registry;
import java.security.Provider;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Refuses a look at the security providers or the JDBC drivers whose answer depends on which {@link Registrars} a worker has run. */
final class Registrations {
    private final Machine machine;
    private final Registrars registrars;

    /** For each provider's name, the classes whose initializers have added it, or have looked for it in order to. */
    private final Map<String, Set<String>> adders = new ConcurrentHashMap<>();

    private final Set<String> added = ConcurrentHashMap.newKeySet();

    Registrations(Machine machine, Registrars registrars) {
        this.machine = machine;
        this.registrars = registrars;
    }

    boolean canChangeProviders() {
        return !registrars.of(Registry.PROVIDERS).isEmpty();
    }

    /** @param provider one to add, or the name of one to remove */
    Object changing(Asker asker, @Nullable Object provider) {
        String name = provider instanceof Provider given ? given.getName() : "";
        if (!asker.inLogger() && !isInRegistrar(Registry.PROVIDERS) && !isCertain(name)) {
            throw machine.refuse(
                    asker,
                    "changes the security providers for other calls",
                    "Call Security.addProvider yourself, in the initializer of the function's class.");
        }
        if (!name.isEmpty()) {
            noteAdders(name);
            added.add(name);
        }
        return InputHandler.PROCEED;
    }

    /** @param sought a provider's name, the service that was found, or anything else for a look at them all */
    void looking(Asker asker, @Nullable Object sought) {
        String name = sought instanceof Provider.Service service
                ? service.getProvider().getName()
                : sought instanceof String text ? text : "";
        if (asker.inLogger() || !canChangeProviders()) {
            return;
        }
        if (isInRegistrar(Registry.PROVIDERS)) {
            noteAdders(name);
        } else if (!isCertain(name)) {
            requireAll(
                    asker,
                    sought instanceof Provider.Service && !added.contains(name)
                            ? Registry.ORDER_OF_PROVIDERS
                            : Registry.PROVIDERS);
        }
    }

    void usingDrivers() {
        Asker asker = Asker.find();
        if (asker == null
                || asker.inLogger()
                || registrars.isOfListedDriver(asker.frame().getClassName())
                || isInRegistrar(Registry.DRIVERS)) {
            return;
        }
        if (asker.jdkMethod().endsWith("registerDriver")) {
            throw machine.refuse(
                    asker,
                    "changes the JDBC drivers for other calls",
                    "List the driver in META-INF/services/java.sql.Driver instead.");
        }
        requireAll(asker, Registry.DRIVERS);
    }

    private void noteAdders(String name) {
        adders.computeIfAbsent(name, _ -> ConcurrentHashMap.newKeySet()).addAll(Registrars.initializing());
    }

    private boolean isCertain(String name) {
        return added.contains(name) && !Collections.disjoint(adders.getOrDefault(name, Set.of()), registrars.certain());
    }

    private boolean isInRegistrar(Registry registry) {
        return !Collections.disjoint(registrars.of(registry), Registrars.initializing());
    }

    private void requireAll(Asker asker, Registry registry) {
        List<String> all = registrars.of(registry);
        Set<String> certain = all.isEmpty() ? Set.of() : registrars.certain();
        for (String type : all) {
            if (!certain.contains(type)) {
                throw machine.refuse(
                        asker,
                        registry == Registry.DRIVERS ? "searches the JDBC drivers" : "searches the security providers",
                        "The initializer of " + type.replace('/', '.')
                                + " changes them, and only some workers may have run it."
                                + " Use that class in the function's first statement, or in the initializer of its class.");
            }
        }
    }
}
