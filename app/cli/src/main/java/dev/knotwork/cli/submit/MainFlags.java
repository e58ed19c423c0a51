package dev.knotwork.cli.submit;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.text.Table;
import java.util.ArrayList;
import java.util.List;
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
                    "-D(?!(user\\.dir|" + Defaults.NAMES + ")=).*|-[ed]s?a(:.*)?|-(en|dis)able(system)?assertions.*"
                            + "|-Xss.*|--add-(opens|exports|modules)=.*|--enable-preview",
                    Pattern.DOTALL)
            .asMatchPredicate();

    private static final Predicate<String> SECRET = Pattern.compile(
                    "^-D(?i)[^=]*((pass(word|wd|phrase)|secret|(api|access|private).?key)s?(?-i:[^=a-z][^=]*)?"
                            + "|token|credentials?|pwd|[._-]pass)=")
            .asPredicate();

    private MainFlags() {}

    /** Those among a submitter's flags that go with the run. */
    static List<String> ofSubmitter(List<String> all) {
        List<String> flags = new ArrayList<>(all);
        flags.removeAll(Jvm.flagsIn("common"));
        flags.removeAll(Jvm.flagsIn("cached"));
        flags.removeIf(SEEN_BY_PROGRAM.negate().or(OF_WORKER).or(Jvm.LISTENS));
        flags.stream().filter(SECRET).findFirst().ifPresent(flag -> {
            throw new KnotworkException(
                    "The property " + Table.printable(flag.substring(2, flag.indexOf('=')))
                            + " may be a secret, and a submit stores its properties on the cluster. Submit without it. If main needs it, give it a file with --input.");
        });
        return flags;
    }
}
