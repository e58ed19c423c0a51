package dev.knotwork.code.library;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.guard.runtime.GuardedLoader;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Notes what the context loaders that a jar's {@code main} makes have beyond the jar, and whether they lack it. A run's threads share one bundle, so
 * what any of them has had at a call stays noted.
 */
public final class ContextLoaders {
    /** Each with how many URLs it had. */
    @GuardedBy("this")
    private final Map<ClassLoader, Integer> noted = new WeakHashMap<>();

    private final Set<Path> sent;
    private volatile SearchPath path;

    ContextLoaders(SearchPath path, Set<Path> sent) {
        this.path = path;
        this.sent = sent;
    }

    /** The search path for a call that this thread makes. It is another object only if it has changed. */
    public SearchPath now() {
        for (ClassLoader next = Thread.currentThread().getContextClassLoader();
                next != null && !(next instanceof GuardedLoader) && next != ClassLoader.getSystemClassLoader();
                next = next.getParent()) {
            note(next);
        }
        SearchPath known = path;
        return known.edits.over(known) == known ? known : noteEdits();
    }

    private synchronized SearchPath noteEdits() {
        SearchPath now = path.edits.over(path);
        path = now;
        return now;
    }

    private synchronized void note(ClassLoader loader) {
        Integer urls = loader instanceof URLClassLoader listed ? listed.getURLs().length : 0;
        if (!urls.equals(noted.get(loader))) {
            Unsent more = new Unsent();
            new OtherLoaders(sent, more).noteContext(loader);
            if (loader.getParent() == null) {
                more.noteNarrowContext();
            }
            path = path.with(more);
            noted.put(loader, urls);
        }
    }
}
