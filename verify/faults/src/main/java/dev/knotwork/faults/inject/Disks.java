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
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Damage to the folder of a coordinator, which must not be running unless a method says so. */
public final class Disks {
    private static final int FILES_DAMAGED = 6;
    private static final int BITS_FLIPPED = 20;
    private static final int LOST_LOG_BYTES = 1 << 20;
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
        return damage(node, random, (file, at) -> flip(file, at, random));
    }

    /** Flips bits in the oldest file of results of a running coordinator's first shard, and returns which that is. */
    static String corruptOldResults(LocalNode node, Random random) throws IOException {
        Path oldest = Stream.of(requireNonNullElse(new File(node.dir(), "shard-0/state").listFiles(), new File[0]))
                .filter(file -> file.getName().startsWith("log-"))
                .min(Comparator.naturalOrder())
                .orElseThrow()
                .toPath();
        try (RandomAccessFile file = new RandomAccessFile(oldest.toFile(), "rw")) {
            for (int i = 0; i < BITS_FLIPPED; i++) {
                flip(file, random.nextLong(file.length()), random);
            }
        }
        return oldest.toString();
    }

    private static void flip(RandomAccessFile file, long at, Random random) throws IOException {
        file.seek(at);
        int old = file.read();
        file.seek(at);
        file.write(old ^ (1 << random.nextInt(8)));
    }

    /** Zeroes the end of each group's log, cuts it short or removes its last file, and returns what it did. */
    static List<String> loseLogEnds(LocalNode node, Random random) throws IOException {
        Map<Path, Path> lastFiles = new TreeMap<>();
        walk(Path.of(node.dir())).stream()
                .filter(file -> file.getFileName().toString().matches("log_\\d+"))
                .sorted(Comparator.comparingLong(
                        file -> Long.parseLong(file.getFileName().toString().substring("log_".length()))))
                .forEach(file -> lastFiles.put(file.resolveSibling("."), file));
        List<String> done = new ArrayList<>();
        for (Path last : lastFiles.values()) {
            String how = List.of("zeroed", "short", "missing").get(random.nextInt(3));
            try (RandomAccessFile file = new RandomAccessFile(last.toFile(), "rw")) {
                long length = file.length();
                file.setLength(length - Math.min(length / 2, LOST_LOG_BYTES));
                if (how.equals("zeroed")) {
                    file.setLength(length);
                } else if (how.equals("missing")) {
                    Files.delete(last);
                }
            }
            done.add(Path.of(node.dir()).relativize(last) + " " + how);
        }
        return done;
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
