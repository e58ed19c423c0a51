package dev.knotwork.faults.inject;

import static java.util.Objects.requireNonNullElse;

import dev.knotwork.cli.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Damage to the folder of a coordinator that is not running. */
public final class Disks {
    private static final int FILES_DAMAGED = 6;
    private static final Pattern LOG_SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+).*");

    private Disks() {}

    /** The folder itself stays, since it may be a mount point. */
    static void wipe(LocalNode node) throws IOException, InterruptedException {
        Nodes.run("find", node.dir(), "-mindepth", "1", "-delete");
    }

    static Path copy(LocalNode node) throws IOException, InterruptedException {
        Path copy = Path.of(node.dir() + ".copy");
        Nodes.run("cp", "-a", node.dir(), copy.toString());
        return copy;
    }

    static void restore(LocalNode node, Path copy) throws IOException {
        delete(Path.of(node.dir()));
        Files.move(copy, Path.of(node.dir()));
    }

    /** A coordinator knows a copy by the change time of its anchor files, so those are left as they are. */
    static void rollBack(LocalNode node, Path copy) throws IOException, InterruptedException {
        Nodes.run("find", node.dir(), "-type", "f", "!", "-name", "anchor", "-delete");
        Nodes.run("find", copy.toString(), "-name", "anchor", "-delete");
        Nodes.run("cp", "-a", copy + "/.", node.dir());
        delete(copy);
    }

    /** Flips a bit in some files of any kind, and returns which. */
    static List<String> corrupt(LocalNode node, Random random) throws IOException {
        return damage(node, random, (file, at) -> {
            file.seek(at);
            int old = file.read();
            file.seek(at);
            file.write(old ^ (1 << random.nextInt(8)));
        });
    }

    /** Cuts some files of any kind short, and returns which. */
    static List<String> tear(LocalNode node, Random random) throws IOException {
        return damage(node, random, RandomAccessFile::setLength);
    }

    private interface Damage {
        void apply(RandomAccessFile file, long at) throws IOException;
    }

    /** The file at the top says whose folder it is. If that is damaged, the node rightly asks its operator. */
    private static List<String> damage(LocalNode node, Random random, Damage damage) throws IOException {
        Path dir = Path.of(node.dir());
        List<Path> files = new ArrayList<>(walk(dir).stream()
                .filter(file -> !dir.equals(file.getParent())
                        && Files.isRegularFile(file)
                        && file.toFile().length() > 0)
                .sorted()
                .toList());
        Collections.shuffle(files, random);
        List<String> done = new ArrayList<>();
        for (Path path : files.subList(0, Math.min(FILES_DAMAGED, files.size()))) {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                long at = (long) (random.nextDouble() * file.length());
                done.add(dir.relativize(path) + " at " + at + " of " + file.length());
                damage.apply(file, at);
            }
        }
        return done;
    }

    /**
     * The segments of a running coordinator's shards' logs, each named by its folder and its first entry. A witness's are
     * left out, since new results do not move its log on.
     */
    static List<String> logSegments(LocalNode node) {
        List<String> segments = new ArrayList<>();
        addLogSegments(new File(node.dir()), segments);
        return segments;
    }

    /** Files come and go meanwhile, which {@link Files#walk} would not allow. */
    private static void addLogSegments(File folder, List<String> segments) {
        for (File file : requireNonNullElse(folder.listFiles(), new File[0])) {
            Matcher segment = LOG_SEGMENT.matcher(file.getName());
            if (segment.matches() && folder.getPath().contains("/shard") && hasStore(folder)) {
                segments.add(folder + "/" + segment.group(1));
            }
            addLogSegments(file, segments);
        }
    }

    private static boolean hasStore(File log) {
        return requireNonNullElse(new File(log.getParentFile(), "state").list(), new String[0]).length > 0;
    }

    public static void delete(Path dir) throws IOException {
        for (Path path : walk(dir).stream().sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(path);
        }
    }

    private static List<Path> walk(Path dir) throws IOException {
        try (Stream<Path> paths = Files.walk(dir)) {
            return paths.toList();
        }
    }
}
