package dev.knotwork.cli.submit;

import static java.util.stream.Collectors.joining;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.Jvm;
import dev.knotwork.values.UserText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A submitted {@code main}'s JVM gets from its worker the flags that fit it to the machine, and from its submitter those that a program can see. */
public final class MainFlags {
    public static final Predicate<String> OF_WORKER = Pattern.compile(
                    String.join(
                            "|",
                            "-Xmx.*|-XX:(Max(RAM\\w*|HeapSize|DirectMemorySize)|ActiveProcessorCount|Tier\\w+|AOTCache)=.*",
                            "-XX:[+-]Use\\w+GC",
                            "-D(java\\.(io\\.tmpdir|library\\.path)|user\\.(home|name))=.*",
                            "-D(io\\.netty\\.|knotwork\\.|javax?\\.net\\.|jdk\\.net\\.|https?\\.(proxy|nonProxy)|socksProxy).*"))
            .asMatchPredicate();

    private static final Predicate<String> SEEN_BY_PROGRAM = Pattern.compile(
                    "-[ed]s?a(:.*)?|-(en|dis)able(system)?assertions.*|-Xss.*|--add-(opens|exports|modules)=.*|--enable-preview",
                    Pattern.DOTALL)
            .asMatchPredicate();

    /** The settings of the JDK that go without being named, beside the {@link DefaultProperties}. None can hold a secret. */
    private static final Set<String> JDK_SETTINGS = Set.of(
            "java.awt.headless",
            "java.locale.providers",
            "java.locale.useOldISOCodes",
            "java.util.Arrays.useLegacyMergeSort",
            "java.util.concurrent.ForkJoinPool.common.parallelism",
            "java.util.logging.SimpleFormatter.format",
            "jdk.virtualThreadScheduler.maxPoolSize",
            "jdk.virtualThreadScheduler.parallelism",
            "line.separator",
            "stdin.encoding");

    private MainFlags() {}

    /** Those among a submitter's flags that go with the run, apart from system properties. */
    static List<String> ofSubmitter(List<String> all) {
        List<String> flags = new ArrayList<>(all);
        flags.removeAll(Jvm.flagsIn("common"));
        flags.removeAll(Jvm.flagsIn("cached"));
        flags.removeIf(SEEN_BY_PROGRAM.negate());
        return flags;
    }

    /**
     * The system properties that go with the run. Any other that the submitter has set could be a secret if it went, and could
     * change the answer if it stayed, so it is refused.
     *
     * @param named each a {@code NAME=VALUE}, or the name of a property among the flags
     */
    static Map<String, String> properties(List<String> flags, List<String> named) {
        Map<String, String> set = new TreeMap<>();
        for (String flag : flags) {
            String[] parts = flag.split("=", 2);
            if (flag.startsWith("-D") && !isWorkers(parts[0].substring(2))) {
                set.put(parts[0].substring(2), parts.length > 1 ? parts[1] : "");
            }
        }
        Map<String, String> sent = new TreeMap<>(set);
        sent.keySet().retainAll(JDK_SETTINGS);
        sent.putAll(DefaultProperties.here());
        for (String property : named) {
            String[] parts = property.split("=", 2);
            String value = parts.length > 1 ? parts[1] : set.get(parts[0]);
            if (isWorkers(parts[0])) {
                throw new KnotworkException("The property " + UserText.printable(parts[0])
                        + " is the worker's, so --property cannot set it. Pass the value as an argument.");
            } else if (parts[0].isEmpty() || value == null) {
                throw new KnotworkException("--property takes NAME=VALUE, or the name of a property that -D has set.");
            }
            sent.put(parts[0], value);
        }
        set.keySet().removeAll(sent.keySet());
        if (!set.isEmpty()) {
            throw new KnotworkException(
                    "A submit stores properties on the cluster, so it sends only those that you name."
                            + " If these are no secrets, add `"
                            + UserText.printable(set.keySet().stream()
                                    .map(name -> "--property " + name)
                                    .collect(joining(" ")))
                            + "`. Otherwise submit without their -D, and have main read them from a file on the workers.");
        }
        return sent;
    }

    private static boolean isWorkers(String property) {
        return property.equals("user.dir") || OF_WORKER.or(Jvm.LISTENS).test("-D" + property + "=");
    }
}
