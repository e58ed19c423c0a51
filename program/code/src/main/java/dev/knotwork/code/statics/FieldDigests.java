package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.values.Key;
import dev.knotwork.values.form.Inspection;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** The text by which a caller and a worker compare one static field. */
final class FieldDigests {
    private final Catalog catalog;
    private final ClassLoader loader;
    private final Exempt exempt;
    private final RoutineFields read;
    final ClientChanges clientChanges;
    private final Map<Map.Entry<String, Scrutiny>, Contents> contents = new ConcurrentHashMap<>();
    /** Kept only where the barrier stops or reports every change. */
    private final Map<Map.Entry<Symbol, Scrutiny>, Fingerprint.Taken> digests = new ConcurrentHashMap<>();

    FieldDigests(Catalog catalog, ClassLoader loader, Exempt exempt, RoutineFields read) {
        this.catalog = catalog;
        this.loader = loader;
        this.exempt = exempt;
        this.read = read;
        this.clientChanges = new ClientChanges(catalog);
    }

    /**
     * @param withOrder whether to add the {@link TableOrder}
     * @param filled picks the memoized suppliers whose values count, given some and the number of the first
     */
    String digestOf(
            String routine,
            StaticField field,
            Scrutiny scrutiny,
            boolean isSettled,
            boolean withOrder,
            Function<List<Object>, LoadedEntries.Picked> picked,
            BiFunction<Memos, Integer, BitSet> filled) {
        Contents reader = contents.computeIfAbsent(
                Map.entry(Classes.packageOf(field.symbol.owner()), scrutiny),
                home -> new Contents(
                        catalog,
                        loader,
                        exempt,
                        scrutiny,
                        home.getKey(),
                        scrutiny == Scrutiny.UNWATCHED ? clientChanges : null));
        try {
            Fingerprint.Taken taken = digests.get(Map.entry(field.symbol, scrutiny));
            if (taken == null) {
                taken = Fingerprint.of(reader, field.value());
                if (isSettled) {
                    digests.put(Map.entry(field.symbol, scrutiny), taken);
                }
            }
            List<Object> caches = taken.memos().caches();
            return FingerprintText.textOf(taken.digest())
                    + (withOrder ? TableOrder.textOf(taken) : "")
                    + digestOfValues(reader, taken.memos(), filled)
                    + (caches.isEmpty() ? "" : digestOfEntries(reader, picked.apply(caches)));
        } catch (Contents.Unreadable e) {
            if (!read.isForeseen(Symbol.parse(routine), field.symbol)) {
                return FingerprintText.UNKNOWN;
            }
            KnotworkException refusal = StaticRefusals.refusal(
                    Symbol.parse(routine),
                    field.symbol,
                    "leads to a " + e.getMessage() + " that cannot be compared with a worker's"
                            + (Inspection.isAvailable() ? "" : " (" + PlainAccess.REMEDY + ")"));
            refusal.addSuppressed(e);
            throw refusal;
        }
    }

    /** What a worker has taken of a field for a client. */
    Fingerprint.Taken settled(Symbol field) {
        return Objects.requireNonNull(digests.get(Map.entry(field, Scrutiny.UNWATCHED)));
    }

    static String digestOfEntries(Contents reader, LoadedEntries.Picked picked) {
        if (picked.keys().isEmpty()) {
            return "";
        }
        Fingerprint.Taken values = Fingerprint.of(reader, picked.values());
        // What these keep is in no digest.
        Stream.concat(values.memos().all().stream(), values.memos().keyed().stream())
                .findFirst()
                .ifPresent(inner -> {
                    throw new Contents.Unreadable(inner.getClass(), null);
                });
        return FingerprintText.ENTRIES
                + picked.keys()
                + FingerprintText.ENTRIES
                + FingerprintText.textOf(values.digest());
    }

    /** The values may hold further suppliers, which are numbered after those that lead to them. */
    static String digestOfValues(Contents reader, Memos outermost, BiFunction<Memos, Integer, BitSet> filled) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        BitSet all = new BitSet();
        Key digest = null;
        for (Memos memos = outermost; !memos.all().isEmpty() || !memos.keyed().isEmpty(); ) {
            int first = seen.size();
            seen.addAll(memos.all());
            BitSet which = filled.apply(memos, first);
            if (which.isEmpty()) {
                break;
            }
            which.stream().forEach(each -> all.set(first + each));
            Fingerprint.Taken values = Fingerprint.of(reader, memos.values(which));
            digest = digest == null
                    ? values.digest()
                    : new Digest()
                            .add(FingerprintText.textOf(digest), FingerprintText.textOf(values.digest()))
                            .finish();
            memos = new Memos(
                    values.memos().all().stream()
                            .filter(each -> !seen.contains(each))
                            .toList(),
                    values.memos().keyed());
        }
        return digest == null
                ? ""
                : FingerprintText.MEMOS
                        + Base64.getEncoder().encodeToString(all.toByteArray())
                        + FingerprintText.MEMOS
                        + FingerprintText.textOf(digest);
    }
}
