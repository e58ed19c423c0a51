package dev.knotwork.coordinator;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.Stripes.Moved;
import dev.knotwork.replication.folder.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the cluster's machines are now: the list that this one was started with, after the moves that it has heard of. It keeps
 * those in its folder, so that it finds its peers after a restart with an old list. Any thread may ask.
 */
final class Whereabouts implements Supplier<Stripes> {
    private static final Logger LOG = LoggerFactory.getLogger(Whereabouts.class);
    private static final String NAME = "moves";

    private final Path file;
    private final Address own;
    private volatile Stripes stripes;
    private int recorded;

    Whereabouts(CoordinatorConfig config) {
        file = config.dir().resolve(NAME);
        own = config.advertised();
        stripes = config.stripes();
        List<Moved> known = read();
        recorded = known.size();
        learn(known);
    }

    @Override
    public Stripes get() {
        return stripes;
    }

    /** Returns whether any of the moves is new. It throws if this machine's place has gone to another. */
    boolean learn(List<Moved> moves) {
        Stripes latest = stripes.after(moves);
        Address place = latest.machines().get(stripes.machines().indexOf(own));
        if (!place.equals(own)) {
            throw new KnotworkException("The coordinator at " + own + " has been moved to " + place
                    + ". To bring it back, stop that one, and run `knotwork move " + place + " " + own + "`.");
        }
        boolean isNew = !latest.equals(stripes);
        stripes = latest;
        return isNew;
    }

    void record() throws IOException {
        List<Moved> moves = stripes.moves();
        if (moves.size() > recorded) {
            String text = moves.stream()
                    .map(move -> move.place() + " " + move.from() + " " + move.to())
                    .collect(Collectors.joining(","));
            Disk.writeFields(file, Map.of(NAME, text));
            recorded = moves.size();
        }
    }

    private List<Moved> read() {
        try {
            return Files.exists(file)
                    ? Stream.of(Disk.readFields(file).getProperty(NAME).split(","))
                            .map(move -> move.split(" ", 3))
                            .map(words -> new Moved(
                                    Integer.parseInt(words[0]), Address.parse(words[1]), Address.parse(words[2])))
                            .toList()
                    : List.of();
        } catch (IOException e) {
            LOG.warn("Cannot read {}, so the moves are taken from the cluster: {}", file, e.toString());
            return List.of();
        }
    }
}
