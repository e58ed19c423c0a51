package dev.knotwork.code.inputs;

import dev.knotwork.guard.inputs.Source;
import dev.knotwork.values.fields.ClassFiles;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the static state of a program's libraries may owe to its {@link Machine}. They can pass to a copy with the same
 * environment and resources if the program has only read from those. That copy's stamps then begin with what was read.
 */
public final class Traces {
    /** Each of these is refused, changes no answer, or gives what the environment and the resources decide. Any other ties. */
    private static final Set<Source> READS = EnumSet.of(
            Source.ZONE,
            Source.ZONE_RULES,
            Source.ZONE_NAMES,
            Source.LOCALE,
            Source.CHARSET,
            Source.LINE_SEPARATOR,
            Source.CORES,
            Source.PARALLELISM,
            Source.POOL_PARALLELISM,
            Source.STREAM_PARTS,
            Source.HEAP,
            Source.PROPERTY,
            Source.VARIABLE,
            Source.VARIABLES,
            Source.SECURITY_PROPERTY,
            Source.PROVIDER_ORDER,
            Source.INSTALLED_PROVIDERS,
            Source.THREAD_NAME,
            Source.CLOCK,
            Source.TODAY,
            Source.READ_FILE,
            Source.OPEN_FILE,
            Source.TEST_FILE,
            Source.MEASURE_FILE,
            Source.FILE_TIME,
            Source.WORKING_FOLDER,
            Source.JAR_ENTRY,
            Source.MANIFEST,
            Source.MISSING_CLASS,
            Source.NULL_MESSAGE,
            Source.SHUTDOWN_HOOK,
            Source.OUTSIDE);

    /** The barrier does not watch loggers, so a change to one is known only by such a call. */
    private static final Pattern CHANGES_LOGGER = Pattern.compile(
            "(set|add|remove|detach|reset|install|update|init|start|stop|shutdown|configure|doConfigure|reconfigure).*");

    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private final Machine machine;
    private volatile @Nullable String tie;

    Traces(Machine machine) {
        this.machine = machine;
    }

    void note(Asker asker, Source source) {
        if (tie == null
                && !READS.contains(source)
                && (!asker.inLogger() || source.name().startsWith("SET_"))) {
            tie = "the program has used the machine (" + source + "), " + asker.place();
        }
    }

    /** The program's line that is reading a file, unless Knotwork reads it to see how a class is encoded or uses a cache. */
    static Optional<String> readerOfFiles() {
        return STACK.walk(frames -> frames.filter(frame ->
                                Machine.of(frame.getDeclaringClass().getClassLoader()) != null || isAnalysis(frame))
                        .findFirst())
                .filter(frame -> !isAnalysis(frame))
                .map(frame -> frame.toStackTraceElement().toString());
    }

    private static boolean isAnalysis(StackFrame frame) {
        return frame.getDeclaringClass() == ClassFiles.class
                || frame.getClassName().startsWith("dev.knotwork.guard.runtime.CacheAsker");
    }

    /** A class that will not pass with the libraries is about to be defined. */
    public void defining(byte[] file) {
        for (PoolEntry entry : ClassFile.of().parse(file).constantPool()) {
            if (entry instanceof MemberRefEntry member) {
                String owner = member.owner().asInternalName().replace('/', '.');
                if (Asker.isLogger(owner)
                        && !owner.startsWith("org.slf4j.spi.")
                        && CHANGES_LOGGER.matcher(member.name().stringValue()).matches()) {
                    tie = "the program may call " + owner + "." + member.name();
                }
            }
        }
    }

    /** What keeps the libraries from passing to another machine, in words. */
    public Optional<String> tie() {
        if (tie != null) {
            return Optional.of(tie);
        } else if (machine.faults.isSpoiled()) {
            return Optional.of("an initializer has failed");
        } else if (machine.lookups.readerOfOwnClasses != null) {
            return Optional.of(
                    "the files of its own classes may have been read at " + machine.lookups.readerOfOwnClasses);
        } else if (machine.nullMessages.mayBeIn(null)) {
            return Optional.of("a cache may hold the name of a variable");
        } else if (!List.of().equals(machine.registries.field(Source.DRIVERS, null, false))) {
            return Optional.of("a JDBC driver has been registered");
        }
        return Optional.empty();
    }

    /** An edit changes the entries that describe the caller's jars and command, so those count only if they were read. */
    public boolean holdIn(Environment next) {
        Map<String, String> ours = machine.environment.entries();
        Map<String, String> theirs = next.entries();
        return Stream.concat(ours.keySet().stream(), theirs.keySet().stream())
                .filter(entry -> !Objects.equals(ours.get(entry), theirs.get(entry)))
                .allMatch(entry -> entry.startsWith(Environment.DESCRIPTION)
                        && !machine.stamps().hasRead(entry));
    }

    /** @param isDropped tells the events that concern only the earlier copy's own code */
    public void passTo(Machine next, Predicate<String> isDropped) {
        next.stamps().inherit(machine.stamps(), isDropped);
    }
}
