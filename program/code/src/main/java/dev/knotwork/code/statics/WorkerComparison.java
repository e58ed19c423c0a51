package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Compares a caller's fingerprint with the fields of a worker. */
public final class WorkerComparison {
    private static final int MOST_REMEMBERED = 1024;

    private final Catalog catalog;
    private final RoutineFields read;
    private final FieldDigests digester;
    private final LoadedEntries entries;
    private final Map<List<Object>, Doubts> doubts = new ConcurrentHashMap<>();
    private final Map<String, Optional<Doubts>> verified = new ConcurrentHashMap<>();

    WorkerComparison(Catalog catalog, RoutineFields read, FieldDigests digester, LoadedEntries entries) {
        this.catalog = catalog;
        this.read = read;
        this.digester = digester;
        this.entries = entries;
    }

    /**
     * On a worker: throws if a field that the routine is foreseen to read is not as the caller's was.
     *
     * @return the other fields that differ, or null if there are none
     */
    public @Nullable Doubts compare(String sent) {
        Optional<Doubts> known = verified.get(sent);
        if (known != null) {
            return known.orElse(null);
        }
        String routine = FingerprintText.withoutFingerprint(sent);
        Symbol reader = Symbol.parse(routine);
        String[] print = sent.substring(routine.length() + 1).split(":", -1);
        if (print.length != 4) {
            throw new KnotworkException(
                    StaticRefusals.readerOf(reader)
                            + " was sent by another version of Knotwork, whose static state cannot be compared. Call it again.");
        }
        Scrutiny scrutiny = Scrutiny.valueOf(print[0]);
        List<StaticField> present = BitSet.valueOf(Base64.getDecoder().decode(print[1])).stream()
                .mapToObj(read.comparedFor(routine, scrutiny)::get)
                .toList();
        // No function can read a field whose class cannot be initialized here.
        String[] theirs = print[2].split(",", -1);
        List<String> ours = new ArrayList<>();
        for (StaticField field : present) {
            String their = theirs[Math.min(ours.size(), FingerprintText.MOST_SEPARATE)];
            ours.add(
                    field.initialize()
                            ? digester.digestOf(
                                    routine,
                                    field,
                                    scrutiny,
                                    true,
                                    their.contains(TableOrder.MARK),
                                    caches -> entries.load(caches, FingerprintText.keysIn(their)),
                                    FingerprintText.filledIn(their))
                            : "");
        }
        List<String> shortened = FingerprintText.shorten(ours);
        SequencedMap<Symbol, String> refusals = new LinkedHashMap<>();
        Map<String, String> ofOrders = new HashMap<>();
        for (int i = 0; i < present.size(); i++) {
            int place = Math.min(i, FingerprintText.MOST_SEPARATE);
            Symbol field = present.get(i).symbol;
            String their = theirs[place];
            String our = shortened.get(place);
            if (ours.get(i).isEmpty()) {
                continue;
            }
            if (!their.equals(FingerprintText.UNKNOWN)
                    && TableOrder.without(their).equals(TableOrder.without(our))) {
                compareOrders(
                        reader,
                        field,
                        TableOrder.in(their),
                        TableOrder.in(our),
                        print[3].equals(FingerprintText.STRICT),
                        ofOrders);
            } else {
                String refusal = i < FingerprintText.MOST_SEPARATE
                        ? StaticRefusals.wording(reader, field, StaticRefusals.DIFFERS)
                        : StaticRefusals.readerOf(reader) + " reads one of " + present.size() + " static fields, which "
                                + StaticRefusals.DIFFERS + "." + StaticRefusals.ADVICE;
                if (print[3].equals(FingerprintText.STRICT) || read.isForeseen(reader, field)) {
                    throw new KnotworkException(refusal);
                }
                refusals.put(field, refusal);
            }
        }
        Doubts left = refusals.isEmpty() && ofOrders.isEmpty() ? null : doubtsAbout(reader, refusals, ofOrders);
        if (!ours.contains("")) {
            if (verified.size() >= MOST_REMEMBERED) {
                verified.clear();
            }
            verified.put(sent, Optional.ofNullable(left)); // Nothing here can change them.
        }
        return left;
    }

    /**
     * Another order matters only to code that goes through the table, and the notes tell of that. A first answer has no
     * notes, and a strict call stands for others, so those are refused if the client has surely moved a key.
     */
    private void compareOrders(
            Symbol reader,
            Symbol field,
            TableOrder theirs,
            TableOrder ours,
            boolean isStrict,
            Map<String, String> ofOrders) {
        if (theirs.order().equals(ours.order())) {
            return;
        }
        String refusal = StaticRefusals.readerOf(reader) + " may go through a hash table in the field " + field.label()
                + ", whose keys are in"
                + " another order in your process than on a worker. Your process has moved a key, or the initializer has"
                + " filled the table from a Map.of or a Set.of. Use a TreeMap or a TreeSet, or pass the table as an argument.";
        if ((isStrict || read.givesFirstAnswers(reader)) && !theirs.changes().equals(ours.changes())) {
            throw new KnotworkException(refusal);
        }
        TableOrder.notesOf(digester.settled(field).tables()).forEach(note -> ofOrders.put(note, refusal));
    }

    /** A counter gives each call another name, and the same doubts. */
    private Doubts doubtsAbout(Symbol reader, SequencedMap<Symbol, String> refusals, Map<String, String> ofOrders) {
        return doubts.computeIfAbsent(
                List.of(reader, refusals, ofOrders), _ -> new Doubts(catalog, reader, refusals, ofOrders));
    }
}
