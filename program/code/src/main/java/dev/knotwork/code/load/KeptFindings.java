package dev.knotwork.code.load;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.code.library.WovenCache;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.values.fields.ClassFiles;
import dev.knotwork.values.fields.Findings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Works out what decides a class's layout once on a machine. A search reads the bundle's own copies of the class files,
 * whose digests are in the cache's key.
 */
final class KeptFindings implements Findings {
    private static final class Answer {
        @GuardedBy("this")
        private @Nullable List<String> texts;

        /** A search runs none of the program's code, so the threads that ask together can wait for one. */
        synchronized List<String> get(Supplier<List<String>> search) {
            if (texts == null) {
                texts = search.get();
            }
            return texts;
        }
    }

    private final Catalog catalog;
    private final ClassLoader loader;
    private final Map<String, Answer> answers = new ConcurrentHashMap<>();

    KeptFindings(Catalog catalog, ClassLoader loader) {
        this.catalog = catalog;
        this.loader = loader;
    }

    @Override
    public List<String> about(Class<?> type, String question, Reads reads, Function<ClassFiles, List<String>> search) {
        String name = type.getName().replace('.', '/');
        if (type.getClassLoader() != loader || !catalog.classes.isBundled(name)) {
            return NOT_KEPT.about(type, question, reads, search);
        }
        String entry = name + ";" + question;
        Supplier<List<String>> fresh =
                () -> search.apply(file -> Optional.ofNullable(catalog.classes.asResource(file)));
        return answers.computeIfAbsent(entry, _ -> new Answer()).get(() -> {
            WovenCache cache = reads == Reads.CALLEES
                    ? catalog.caches().ofClass(name)
                    : catalog.caches().ofProgram();
            return cache.texts(entry, fresh);
        });
    }
}
