package dev.knotwork.faults.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A whole record: the events of every process, in order of time. */
public final class History {
    private final List<Event> events;
    private final Collection<List<Event>> calls;
    private final Collection<List<Event>> requests;

    public History(List<Event> events) {
        this.events =
                events.stream().sorted(Comparator.comparingLong(Event::at)).toList();
        this.calls = groupBy(Event::call);
        this.requests = groupBy(Event::request);
    }

    /** Reads every file of events under a folder, gzipped or not and at any depth, so those of other machines can be copied in. */
    public static History read(Path dir) throws IOException {
        if (!Files.isDirectory(dir)) {
            throw new KnotworkException(dir + " is not a folder. Name the one that was given to --record.");
        }
        List<Event> events = new ArrayList<>();
        try (Stream<Path> files = Files.walk(dir)) {
            for (Path file : files.toList()) {
                if (file.toString().endsWith(Recorder.SUFFIX)) {
                    parse(file, Files.readAllBytes(file), events);
                } else if (file.toString().endsWith(Recorder.SUFFIX + ".gz")) {
                    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
                        parse(file, in.readAllBytes(), events);
                    }
                }
            }
        }
        return new History(events);
    }

    private static void parse(Path file, byte[] bytes, List<Event> events) {
        String[] lines = new String(bytes, UTF_8).split("\n", -1);
        // What follows the last line break is nothing, or a line that a kill cut short.
        for (int i = 0; i < lines.length - 1; i++) {
            try {
                events.add(Event.parse(lines[i]));
            } catch (IllegalArgumentException e) {
                throw new KnotworkException("Cannot read line " + (i + 1) + " of " + file + ": " + e.getMessage(), e);
            }
        }
    }

    public List<Event> of(Event.Type type) {
        return events.stream().filter(event -> event.type() == type).toList();
    }

    /** The events before a time. */
    public History before(long time) {
        return new History(events.stream().filter(event -> event.at() < time).toList());
    }

    /** The event that began the load. */
    public Event beginning() {
        List<Event> began = of(Event.Type.BEGAN);
        if (began.size() != 1) {
            throw new KnotworkException("A record must hold one load, and this holds " + began.size()
                    + ". Include the client's files, and use a new folder for each load.");
        }
        return began.getFirst();
    }

    /** The events about each distinct call. */
    public Collection<List<Event>> calls() {
        return calls;
    }

    /** The events about each top-level request. */
    public Collection<List<Event>> requests() {
        return requests;
    }

    private Collection<List<Event>> groupBy(Function<Event, String> name) {
        Map<String, List<Event>> groups = new LinkedHashMap<>();
        for (Event event : events) {
            if (!name.apply(event).isEmpty()) {
                groups.computeIfAbsent(name.apply(event), _ -> new ArrayList<>())
                        .add(event);
            }
        }
        return groups.values();
    }
}
