package dev.knotwork.cli.past;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.text.Units;
import dev.knotwork.driver.PastCall;
import dev.knotwork.driver.PastProgram;
import dev.knotwork.protocol.RecordPart;
import dev.knotwork.protocol.RecordedCall;
import dev.knotwork.protocol.RunRecord;
import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.HeldNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Reads a run's top-level calls, one part of its record at a time. */
final class RecordedRun implements Iterable<RecordedCall> {
    final String id;
    final RunRecord record;
    private final ChunkStore chunks;
    private final RecordPart last;

    /** The parts that are known so far, by their first calls. Only the oldest of them can list more. */
    private final NavigableMap<Long, RecordPart.Earlier> parts = new TreeMap<>();

    /** While these are reachable, the code and content of the parts that have been read stay stored. */
    private final List<Key> held = new ArrayList<>();

    /** No other run shares these, since a body may fill a static cache. */
    private final Map<Key, PastProgram> programs = new HashMap<>();

    private final Function<Key, PastProgram> loader;
    private long missing;

    RecordedRun(String id, RunRecord record, ChunkStore chunks, Function<Key, PastProgram> loader) {
        this.id = id;
        this.record = record;
        this.chunks = chunks;
        this.loader = loader;
        last = fetch(record.high(), record.low())
                .orElseThrow(() -> new KnotworkException("The calls of run " + id + " have been forgotten."));
        parts.put(last.first(), new RecordPart.Earlier(last.first(), record.high(), record.low()));
    }

    PastCall open(RecordedCall call) {
        return programs.computeIfAbsent(call.bundle(), loader).callOf(call);
    }

    RecordedCall call(long number) {
        if (number >= record.calls()) {
            throw new KnotworkException("Run " + id + " has " + Units.count(record.calls())
                    + " top-level calls, so none is number " + number + ". They are numbered from 0.");
        }
        return find(number)
                .orElseThrow(() -> new KnotworkException(
                        "Call " + number + " of run " + id + " has been forgotten, or there was no room to keep it."));
    }

    Optional<RecordedCall> find(long number) {
        listBackTo(number);
        Optional<RecordPart> part =
                Optional.ofNullable(parts.floorEntry(number)).flatMap(each -> read(each.getValue()));
        for (RecordedCall call : part.isPresent() ? part.get() : List.<RecordedCall>of()) {
            if (call.number() == number) {
                return Optional.of(call);
            }
        }
        return Optional.empty();
    }

    /** What a reader must be told of the calls that it could not be shown. */
    List<String> gaps() {
        List<String> gaps = new ArrayList<>();
        if (missing > 0) {
            gaps.add(Units.count(missing) + " calls of run " + id
                    + " have been forgotten, or there was no room to keep them.");
        }
        if (!record.whole()) {
            gaps.add("Run " + id + " may have made more calls: it is still going, or its client was cut off.");
        }
        return gaps;
    }

    private void listBackTo(long number) {
        for (long oldest = Long.MAX_VALUE; number < parts.firstKey() && parts.firstKey() < oldest; ) {
            oldest = parts.firstKey();
            var _ = read(parts.firstEntry().getValue());
        }
    }

    private Optional<RecordPart> read(RecordPart.Earlier part) {
        return part.first() == last.first() ? Optional.of(last) : fetch(part.high(), part.low());
    }

    /** A part that is being forgotten can still be read, but holding it could bring it back with only some of what it names. */
    private Optional<RecordPart> fetch(long high, long low) {
        try {
            if (!Parking.join(chunks.has(new Key(high, low)))) {
                return Optional.empty();
            }
        } catch (CompletionException e) {
            throw Content.explain(e);
        }
        held.add(new Key(high, low));
        HeldNames.hold(held.getLast());
        try (InputStream in = Content.read(chunks, held.getLast())) {
            RecordPart part = RecordPart.parse(in.readAllBytes());
            part.earlier().forEach(each -> parts.put(each.first(), each));
            return Optional.of(part);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Iterator<RecordedCall> iterator() {
        listBackTo(0);
        missing = 0;
        return new Iterator<>() {
            private Iterator<RecordedCall> calls = Collections.emptyIterator();
            private long begun = -1;
            private long end;

            @Override
            public boolean hasNext() {
                while (!calls.hasNext()) {
                    Map.Entry<Long, RecordPart.Earlier> next = parts.higherEntry(begun);
                    if (next == null) {
                        missing += Math.max(0, record.calls() - end);
                        end = record.calls();
                        return false;
                    }
                    begun = next.getKey();
                    read(next.getValue()).ifPresent(part -> {
                        missing += part.first() - end;
                        end = part.end();
                        calls = part.iterator();
                    });
                }
                return true;
            }

            @Override
            public RecordedCall next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return calls.next();
            }
        };
    }
}
