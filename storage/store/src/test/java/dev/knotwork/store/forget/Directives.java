package dev.knotwork.store.forget;

import dev.knotwork.values.Key;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Forgets in one store, with no cluster around it. */
public final class Directives {
    private Directives() {}

    /** The entries that drop all from before a time but some keys. Each call needs a higher ticket. */
    public static List<byte[]> forgetting(long ticket, long before, Set<Key> keep) {
        return Stream.of(
                        Directive.retire(ticket, before),
                        Directive.keep(ticket, 0, List.copyOf(keep)),
                        Directive.cut(ticket, before, 0))
                .map(Directive::toEntry)
                .toList();
    }
}
