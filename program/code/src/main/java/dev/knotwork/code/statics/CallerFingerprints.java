package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.caches.CacheSites;
import dev.knotwork.guard.runtime.SharedCaches;
import dev.knotwork.values.form.Inspection;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Takes the fingerprint of the fields that a routine reads, in the process that calls it. */
final class CallerFingerprints {
    /** A name that holds until an awaited field, memoized supplier or cache has something new to compare, or more have changed. */
    record Named(String name, List<BooleanSupplier> awaited, List<StaticField> late, Map<String, String> changed) {}

    private final Catalog catalog;
    private final ClassLoader loader;
    private final Exempt exempt;
    private final CacheSites cacheSites;
    private final RoutineFields read;
    private final FieldDigests digester;
    private final LoadedEntries entries;

    CallerFingerprints(
            Catalog catalog,
            ClassLoader loader,
            Exempt exempt,
            CacheSites cacheSites,
            RoutineFields read,
            FieldDigests digester,
            LoadedEntries entries) {
        this.catalog = catalog;
        this.loader = loader;
        this.exempt = exempt;
        this.cacheSites = cacheSites;
        this.read = read;
        this.digester = digester;
        this.entries = entries;
    }

    /** @param whole is given each cache whose doubted entries are all named */
    Named fingerprint(String routine, Scrutiny scrutiny, Map<String, String> changed, Consumer<Object> whole) {
        List<StaticField> all = read.comparedFor(routine, scrutiny);
        List<BooleanSupplier> awaited = new ArrayList<>();
        List<StaticField> late = new ArrayList<>();
        List<String> found = new ArrayList<>();
        BitSet present = new BitSet();
        int length = 0;
        for (int i = 0; i < all.size(); i++) {
            StaticField field = all.get(i);
            int awaitedBefore = awaited.size();
            if (!Inspection.isAvailable()) {
                field.readWith(() -> PlainAccess.getter(catalog, loader, Symbol.parse(routine), field.symbol));
            }
            if (!changed.isEmpty() && changed.containsKey(StaticReads.nameOf(field.symbol))) {
                present.set(i);
                found.add(FingerprintText.UNKNOWN);
            } else if (field.hasValue()) {
                present.set(i);
                boolean withMemos = scrutiny != Scrutiny.WATCHED && found.size() < FingerprintText.MOST_SEPARATE;
                int room = found.size() < FingerprintText.MOST_SEPARATE ? FingerprintText.MOST_CHARS - length : 0;
                found.add(callersDigestOf(routine, field, scrutiny, withMemos, room, awaited, whole));
                length += found.getLast().length();
            } else {
                awaited.add(field::hasValue);
            }
            if (awaited.size() > awaitedBefore) {
                late.add(field);
            }
        }
        if (found.isEmpty()) {
            return new Named(routine, awaited, late, changed);
        }
        String which = Base64.getEncoder().encodeToString(present.toByteArray());
        return new Named(
                routine
                        + FingerprintText.SEPARATOR
                        + String.join(
                                ":", scrutiny.name(), which, String.join(",", FingerprintText.shorten(found)), ""),
                awaited,
                late,
                changed);
    }

    /** With the suppliers and the entries that count. A cache with a doubted entry that no worker can load is refused. */
    private String callersDigestOf(
            String routine,
            StaticField field,
            Scrutiny scrutiny,
            boolean withMemos,
            int room,
            List<BooleanSupplier> awaited,
            Consumer<Object> whole) {
        BooleanSupplier isForeseen = () -> read.isForeseen(Symbol.parse(routine), field.symbol);
        Function<Object, Map<?, ?>> doubted = cache -> doubtedIn(cache, field.symbol, scrutiny);
        Set<Object> unnamed = Collections.newSetFromMap(new IdentityHashMap<>(2));
        Function<List<Object>, LoadedEntries.Picked> picked = caches -> entries.pick(
                isForeseen.getAsBoolean() ? caches : List.of(), doubted, room, whole.andThen(unnamed::remove));
        String digest = digester.digestOf(
                routine,
                field,
                scrutiny,
                scrutiny != Scrutiny.UNWATCHED,
                scrutiny == Scrutiny.UNWATCHED && withMemos,
                picked,
                (memos, _) -> {
                    unnamed.addAll(memos.keyed());
                    if (scrutiny == Scrutiny.WATCHED) {
                        return new BitSet();
                    }
                    BitSet filled = memos.filled();
                    IntStream.range(0, memos.all().size())
                            .filter(each -> !filled.get(each))
                            .forEach(each ->
                                    awaited.add(() -> Memos.isFilled(memos.all().get(each))));
                    if (withMemos && isForeseen.getAsBoolean()) {
                        return filled;
                    }
                    filled.stream().mapToObj(memos.all()::get).forEach(unnamed::add);
                    return new BitSet();
                });
        if (scrutiny != Scrutiny.UNWATCHED) {
            unnamed.removeIf(Contents::isCache); // The barrier has dated their entries.
        }
        for (Object kept : unnamed) {
            if (!KeyedCaches.isOne(kept) || !doubted.apply(kept).isEmpty()) {
                if (!isForeseen.getAsBoolean()) {
                    return FingerprintText.UNKNOWN;
                }
                throw new KnotworkException(
                        StaticRefusals.readerOf(Symbol.parse(routine)) + " reads the field " + field.symbol.label()
                                + ", which has a cache that your process has filled. Its values may have been changed, or loaded"
                                + " otherwise than on a worker, and cannot all be compared. Empty it before the call, or mark it @Cache"
                                + " (or list a library's field in " + StaticChecks.VOUCHED
                                + ") if it never changes an answer.");
            }
            awaited.add(() -> !doubted.apply(kept).isEmpty());
        }
        return digest;
    }

    private Map<?, ?> doubtedIn(Object cache, Symbol field, Scrutiny scrutiny) {
        Map<?, ?> all = KeyedCaches.entriesOf(cache);
        if (scrutiny != Scrutiny.UNWATCHED) {
            return Contents.isCache(cache)
                    ? SharedCaches.loadedUnderOtherDefaults(all)
                    : !all.isEmpty() && exempt.setsDefaults() ? all : Map.of();
        }
        boolean isInDigest =
                Contents.isCache(cache) && exempt.storesIn(cache.getClass(), Classes.packageOf(field.owner()));
        return isInDigest || all.isEmpty()
                ? Map.of()
                : entries.inDoubt(
                        cache, exempt.mayFillOtherwise(cache) || cacheSites.hasFaultyLoader(StaticReads.nameOf(field)));
    }
}
