package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A call initializes a class, or fills a static memoized supplier, only on its worker. If a {@code Cluster} client works its own
 * out later, from static state that it has changed meanwhile, it gets another value than plain Java would have kept. Nothing
 * watches a client, so this shows only in its fingerprints. Any thread may use it.
 */
final class LateValues {
    /** For each routine, the name of its latest call that left anything to be worked out. */
    private final Map<String, String> sent = new ConcurrentHashMap<>();

    void note(String routine, String name, boolean leavesAny) {
        if (leavesAny) {
            sent.put(routine, name);
        } else {
            sent.remove(routine);
        }
    }

    /**
     * @param fields those that a routine's fingerprint numbers
     * @param nameNow a routine's name with its present fingerprint
     * @param comesOf whether the first field's initializer, or a supplier that it makes, can read the second
     */
    void check(
            Function<String, List<Symbol>> fields,
            Function<String, String> nameNow,
            BiPredicate<Symbol, Symbol> comesOf) {
        sent.forEach((routine, name) -> {
            Map<Integer, String> then = FingerprintText.textsIn(name);
            Map<Integer, String> now = FingerprintText.textsIn(nameNow.apply(routine));
            List<Symbol> all = fields.apply(routine);
            List<Symbol> changed = then.keySet().stream()
                    .filter(field -> differ(then.get(field), now.get(field)))
                    .map(all::get)
                    .toList();
            now.forEach((field, text) -> {
                String earlier = then.get(field);
                if (earlier == null
                        || (!earlier.equals(text) && !differ(earlier, text) && text.contains(FingerprintText.MEMOS))) {
                    changed.stream()
                            .filter(source -> comesOf.test(all.get(field), source))
                            .findFirst()
                            .ifPresent(source -> {
                                throw refusal(all.get(field), source);
                            });
                }
            });
        });
    }

    private static boolean differ(@Nullable String then, @Nullable String now) {
        return then != null && now != null && !FingerprintText.digestIn(then).equals(FingerprintText.digestIn(now));
    }

    private static KnotworkException refusal(Symbol late, Symbol source) {
        return new KnotworkException("Your process has worked out " + late.label()
                + " after a call that can use it, and"
                + " has changed " + source.label()
                + ", of which it can come. In plain Java the call would have fixed its"
                + " value, so what your process saw there may be wrong. Use " + late.label() + " before the calls.");
    }
}
