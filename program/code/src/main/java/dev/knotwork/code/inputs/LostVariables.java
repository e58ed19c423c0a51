package dev.knotwork.code.inputs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The variables that a user has set, and that this process lacks or has otherwise. Their values may be secrets and are not sent,
 * so nothing that could read one may go on.
 */
public final class LostVariables {
    private final List<String> names;
    private final Cache<ProcessBuilder, VariableView> views =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    public LostVariables(Set<String> names) {
        this.names = names.stream().sorted().toList();
    }

    public List<String> names() {
        return names;
    }

    /** Stands in for {@code System.getenv()}. */
    public Map<String, String> view(Consumer<String> refuse) {
        return Collections.unmodifiableMap(new VariableView(System.getenv(), names, refuse));
    }

    /** Stands in for a process's {@code environment()}, in which a program can give one a value, or take it away. */
    public Map<String, String> viewOf(ProcessBuilder process, Consumer<String> refuse) {
        return views.get(process, _ -> new VariableView(process.environment(), names, refuse));
    }

    /** Those that a process would have inherited in plain Java, and may read. Those that its command names come first. */
    public List<String> readBy(ProcessBuilder process) {
        VariableView view = views.getIfPresent(process);
        // Runtime.exec can give it others without a view.
        List<String> inherited = view != null
                ? view.lost()
                : Map.copyOf(process.environment()).equals(Map.copyOf(System.getenv())) ? names : List.of();
        return inherited.isEmpty()
                ? inherited
                : Stream.concat(
                                Variables.namedBy(process).filter(inherited::contains),
                                ProcessReach.among(inherited, process).stream())
                        .distinct()
                        .toList();
    }

    /** Those that it would have inherited, and that its command or its scripts name. */
    public Stream<String> namedBy(ProcessBuilder process) {
        VariableView view = views.getIfPresent(process);
        List<String> inherited = view == null ? names : view.lost();
        return inherited.isEmpty() ? Stream.empty() : Variables.namedBy(process).filter(inherited::contains);
    }

    /** Words for a start of a process that may read these. */
    public static String deedOf(List<String> read) {
        return "starts a process that may read the environment variable " + String.join(" or ", read);
    }

    public static String remedyFor(List<String> read) {
        return "You have set " + (read.size() == 1 ? "it" : "them")
                + ", and the worker is not known to have the same. Clear the ProcessBuilder's environment() and put in what the"
                + " process needs, or run under `env -u " + String.join(" -u ", read) + "`.";
    }
}
