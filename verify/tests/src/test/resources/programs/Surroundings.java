import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.KnotworkException;
import java.io.*;
import java.net.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.security.*;
import java.text.SimpleDateFormat;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** Functions that read or change their machine. Takes a folder and names of probes, and prints a line for each. */
@SuppressWarnings("deprecation")
public class Surroundings {
    static final long NOON = 1_718_452_800_000L;

    enum Side { BUY, SELL, LEND, BORROW, HOLD }

    record Book(Side side, int desk) {}

    public static void main(String[] arguments) {
        String dir = arguments[0];
        for (String name : List.of(arguments).subList(1, arguments.length)) {
            String line;
            try {
                line = switch (name) {
                    case "main-moves" -> {
                        Locale.setDefault(Locale.FRANCE);
                        TimeZone.setDefault(TimeZone.getTimeZone("America/Lima"));
                        yield "moved";
                    }
                    case "main-hashes" -> hashes();
                    case "main-inserts-provider" -> "at " + Security.insertProviderAt(new Provider("Bank", "1", "") {}, 1);
                    case "declared-initializer", "declared-getter" -> declaredAndKept(name);
                    case "declared" -> declared(dir);
                    case "large" -> IntStream.range(0, 40).map(i -> large(256 * 1024 - 3 * i).length).sum() + "";
                    case "parent" -> parent(dir);
                    default -> probe(dir, name);
                };
            } catch (KnotworkException refused) {
                line = "refused: " + refused.getMessage();
            } catch (Throwable other) {
                line = "threw " + other.getClass().getSimpleName();
            }
            System.out.println(line.chars().mapToObj(c -> c < 32 || c > 126 ? "<" + c + ">" : "" + (char) c)
                    .collect(Collectors.joining()));
        }
    }

    @Knot
    static String probe(String dir, String name) throws Exception {
        if (name.startsWith("hiding-")) {
            try {
                return read(dir, name.substring("hiding-".length()));
            } catch (Throwable hidden) {
                return "fallback";
            }
        }
        return read(dir, name);
    }

    @Knot(acceptFirstAnswer = true)
    static String declaredAndKept(String name) {
        return name.endsWith("getter") ? keptRate() : Kept.RATE;
    }

    static class Kept {
        static final String RATE = readRate();
    }

    private static String keptRate;

    static String keptRate() {
        if (keptRate == null) {
            keptRate = readRate();
        }
        return keptRate;
    }

    static String readRate() {
        try {
            return Files.readString(Path.of("FOLDER", "rate"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Object tomorrow() {
        long now = System.currentTimeMillis();
        return new Date(now + 86_400_000L);
    }

    static long daysLeft(long maturity) {
        return (maturity - System.currentTimeMillis()) / 86_400_000L;
    }

    static boolean lap() {
        long began = System.currentTimeMillis();
        return new Date(System.currentTimeMillis() - began).getTime() >= 0;
    }

    @Knot(acceptFirstAnswer = true)
    static String declared(String dir) {
        return Knotwork.map(List.of(1, 2), i -> {
            try {
                return Files.readString(Path.of(dir, "rate")) + " " + (Year.now().getValue() > 2000);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }).toString();
    }

    /** With its stamp, the result is longer than a chunk. */
    @Knot
    static byte[] large(int length) {
        return new byte[length - ZoneId.systemDefault().getId().length()];
    }

    /** Reads nothing itself. */
    @Knot
    static String parent(String dir) {
        return Knotwork.map(List.of("zone", "locale"), name -> unchecked(() -> probe(dir, name))).toString();
    }

    static String read(String dir, String name) throws Exception {
        Path rate = Path.of(dir, "rate");
        return String.valueOf(switch (name) {
            case "random" -> Probe.randomLong();
            case "random-in-zone" -> ZoneId.systemDefault() + " " + Probe.randomLong();
            case "zone" -> new Date(NOON) + " " + java.sql.Timestamp.valueOf("2024-06-15 12:00:00").getTime();
            case "locale" -> String.format("%,.1f", 9876.5) + "TITLE".toLowerCase();
            case "locale-in-pool" -> IntStream.range(0, 500).parallel().mapToObj(i -> "%.1f".formatted(0.5))
                    .collect(Collectors.toCollection(TreeSet::new));
            case "charset" -> Arrays.toString("\u00e9".getBytes());
            case "cores" -> Runtime.getRuntime().availableProcessors() + " "
                    + IntStream.range(1, 9999).parallel().mapToDouble(i -> 1.0 / i).reduce(0, Double::sum);
            case "math" -> IntStream.range(1, 500).mapToDouble(i -> Math.log(i * 0.37)).map(Math::exp).boxed().toList()
                    .hashCode();
            case "property" -> System.getProperty("desk.mode", "unset");
            case "property-table" -> System.getProperties().getProperty("desk.mode", "unset");
            case "variable" -> System.getenv().getOrDefault("DESK_" + name.length(), "unset");
            case "hashes" -> hashes();
            case "enum-count" -> books().entrySet().stream().collect(Collectors.toMap(
                    entry -> entry.getKey().side().name(), Map.Entry::getValue, Math::max, TreeMap::new));
            case "enum-order" -> books().keySet();
            case "calendar" -> {
                Calendar calendar = Calendar.getInstance();
                calendar.set(2024, Calendar.MARCH, 1);
                yield calendar.get(Calendar.DAY_OF_YEAR) + " " + new SimpleDateFormat("yy").parse("24").getYear();
            }
            case "stopwatch" -> System.nanoTime() - System.nanoTime() <= 0 && System.currentTimeMillis() > 0
                    && ProcessHandle.current().pid() > 0 && UUID.randomUUID() != null;
            case "log" -> {
                java.util.logging.Logger.getLogger("desk").info("priced");
                yield "logged";
            }
            case "append" -> {
                try (Writer log = new FileWriter(dir + "/log", true)) {
                    yield log.append("priced\n") != null;
                }
            }
            case "scratch" -> Files.readString(Files.writeString(Files.createTempFile(Path.of(dir), "s", ""), "mine"));
            case "resource" -> Surroundings.class.getResource("Surroundings.class").openStream().read();
            case "file" -> Files.readString(rate);
            case "stream" -> new Scanner(rate.toFile()).next();
            case "channel" -> FileChannel.open(rate).size();
            case "random-access" -> new RandomAccessFile(rate.toFile(), "rw").readLine();
            case "size" -> rate.toFile().length();
            case "working-folder" -> Path.of("rate").toAbsolutePath();
            case "attributes" -> Files.getAttribute(rate, "size");
            case "folder" -> List.of(new File(dir).list());
            case "file-in-pool" -> CompletableFuture.supplyAsync(() -> unchecked(() -> Files.readString(rate)))
                    .exceptionally(hidden -> "fallback").join();
            case "file-in-initializer" -> Configured.RATE;
            case "socket" -> {
                try (ServerSocket own = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                    yield own.isBound();
                }
            }
            case "process" -> new ProcessBuilder("true").start().waitFor();
            case "today" -> LocalDate.now(ZoneOffset.UTC);
            case "date" -> new Date().getTime();
            case "date-of-stopwatch" -> Instant.ofEpochMilli(System.currentTimeMillis());
            case "tomorrow" -> tomorrow();
            case "days-left" -> daysLeft(2_000_000_000_000L);
            case "lap" -> lap();
            case "date-of-helper" -> dayOf(now());
            case "date-of-record" -> new Date(new Stamp(System.currentTimeMillis()).millis()).getTime();
            case "days-of-helper" -> now() / 86_400_000;
            case "date-of-number" -> dayOf(5);
            case "digest" -> java.security.MessageDigest.getInstance("SHA-256").getProvider().getName();
            case "this-year" -> Calendar.getInstance().get(Calendar.YEAR);
            case "set-zone" -> done(() -> TimeZone.setDefault(TimeZone.getTimeZone("Asia/Kabul")));
            case "set-locale" -> done(() -> Locale.setDefault(Locale.Category.FORMAT, Locale.ITALY));
            case "set-property" -> System.setProperty("desk.mode", "changed");
            case "set-provider" -> Security.addProvider(new Provider("Desk", "1", "") {});
            case "set-output" -> done(() -> System.setOut(new PrintStream(OutputStream.nullOutputStream())));
            case "register" -> Registered.describe();
            case "registered" -> Security.getProvider("Desk") + " " + java.sql.DriverManager.drivers().count();
            case "native" -> Linked.LOADED;
            case "initializer" -> Unpacked.TABLE;
            case "swallowed" -> CompletableFuture.completedFuture(dir).thenApply(Surroundings::deep)
                    .exceptionally(hidden -> "fallback").join();
            case "swallowed-in-pool" -> CompletableFuture.supplyAsync(() -> deep(dir))
                    .exceptionally(hidden -> "fallback").join();
            default -> throw new IllegalArgumentException(name);
        });
    }

    static String hashes() {
        return Side.SELL.hashCode() + " " + Book.class.hashCode() + " " + Set.of("a", "b", "c", "d", "e", "f", "g");
    }

    static Map<Book, Integer> books() {
        Map<Book, Integer> books = new HashMap<>();
        for (Side side : Side.values()) {
            books.put(new Book(side, 1), side.ordinal());
        }
        return books;
    }

    static String deep(String dir) {
        return Probe.exists(dir, "outage") ? "" + endless(0) : "sound";
    }

    static int endless(int depth) {
        return endless(depth + 1) + 1;
    }

    static class Configured {
        static final String RATE = load();

        static String load() {
            try {
                return Files.readString(Path.of("FOLDER", "rate"));
            } catch (Throwable hidden) {
                return "fallback";
            }
        }
    }

    static class Unpacked {
        static final String TABLE = unpack();

        static String unpack() {
            if (Probe.exists("FOLDER", "outage")) {
                throw new UncheckedIOException(new IOException("The disk is full"));
            }
            return "sound";
        }
    }

    static class Linked {
        static final String LOADED = done(() -> System.load("FOLDER/libvendor.so"));
    }

    static class Registered {
        static final String PROVIDER;

        static String describe() { return PROVIDER + " " + Collections.list(java.sql.DriverManager.getDrivers()).size(); }

        static {
            Security.addProvider(new Provider("Desk", "1", "") {});
            PROVIDER = Security.getProvider("Desk").getName();
            unchecked(() -> {
                java.sql.DriverManager.registerDriver(new Engine());
                return null;
            });
        }
    }

    static class Engine implements java.sql.Driver {
        public java.sql.Connection connect(String url, Properties info) { return null; }
        public boolean acceptsURL(String url) { return false; }
        public java.sql.DriverPropertyInfo[] getPropertyInfo(String url, Properties info) { return null; }
        public int getMajorVersion() { return 1; }
        public int getMinorVersion() { return 0; }
        public boolean jdbcCompliant() { return false; }
        public java.util.logging.Logger getParentLogger() { return null; }
    }

    static String done(Runnable action) {
        action.run();
        return "done";
    }

    static String unchecked(Callable<String> action) {
        try {
            return action.call();
        } catch (RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    record Stamp(long millis) {}

    static long now() {
        return System.currentTimeMillis();
    }

    static String dayOf(long millis) {
        return java.time.Instant.ofEpochMilli(millis).toString();
    }
}
