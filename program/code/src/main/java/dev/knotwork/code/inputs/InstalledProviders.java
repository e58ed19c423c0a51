package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import java.net.spi.URLStreamHandlerProvider;
import java.nio.charset.spi.CharsetProvider;
import java.nio.file.Path;
import java.nio.file.spi.FileSystemProvider;
import java.nio.file.spi.FileTypeDetector;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a search that would have met one of the program's providers of charsets, file systems and the like. The JDK keeps
 * those for the whole JVM, which a worker's programs share, so they are not installed there.
 */
final class InstalledProviders {
    private final Machine machine;
    private final Function<String, List<String>> lists;

    InstalledProviders(Machine machine, Function<String, List<String>> lists) {
        this.machine = machine;
        this.lists = lists;
    }

    boolean hasAny(Class<?> service) {
        return !providersOf(service).isEmpty();
    }

    private List<String> providersOf(Class<?> service) {
        return lists.apply("META-INF/services/" + service.getName());
    }

    Object check(Asker asker, @Nullable Object message) {
        Class<?> service = sought(asker, String.valueOf(message));
        if (service == null || asker.inLogger() || asker.isListed()) {
            return PROCEED;
        }
        String askersPackage = asker.frame().getDeclaringClass().getPackageName() + ".";
        for (String provider : providersOf(service)) {
            // A library may look whether its own is installed, in order to load it by itself if not.
            if (asker.own() || !asker.inInitializer() || !provider.startsWith(askersPackage)) {
                throw machine.refuse(
                        asker,
                        "searches for a " + service.getSimpleName(),
                        "Your program has " + provider
                                + ", which a worker does not install. Make that provider yourself and ask it directly, or do this in main.");
            }
        }
        return PROCEED;
    }

    /** Null if the JDK's own providers may yet do, or if no search has failed. */
    private static @Nullable Class<?> sought(Asker asker, String message) {
        Class<?> place = asker.jdk().getFirst().getDeclaringClass();
        boolean direct = asker.isDirect(place.getName()::equals);
        return switch (place.getSimpleName()) {
            case "Charset" -> CharsetProvider.class;
            case "Files" -> FileTypeDetector.class;
            case "FileSystemProvider" -> direct ? FileSystemProvider.class : null;
            case "ProviderNotFoundException" -> direct ? null : FileSystemProvider.class;
            case "FileSystemNotFoundException" ->
                !direct && asker.jdk().get(1).getDeclaringClass() == Path.class ? FileSystemProvider.class : null;
            default -> message.startsWith("unknown protocol") ? URLStreamHandlerProvider.class : null;
        };
    }
}
