package dev.knotwork.code.inputs;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The files and folders that the JDK has named for one run of a body, by their real paths. No other call knows them. */
final class TemporaryFiles {
    private final Set<Path> named = ConcurrentHashMap.newKeySet();

    void add(Path real) {
        named.add(real);
    }

    /** Whether a file is one of them but for further extensions, or lies in one. */
    boolean include(Path real) {
        String name = real.toString();
        for (int dot = name.lastIndexOf('.'); dot > name.lastIndexOf('/'); dot = name.lastIndexOf('.', dot - 1)) {
            if (named.contains(Path.of(name.substring(0, dot)))) {
                return true;
            }
        }
        return Stream.iterate(real, Objects::nonNull, Path::getParent).anyMatch(named::contains);
    }

    void forget() {
        named.clear();
    }
}
