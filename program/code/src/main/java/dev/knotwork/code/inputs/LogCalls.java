package dev.knotwork.code.inputs;

import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The calls by which Java, Kotlin and Scala format a duration and log it. */
final class LogCalls {
    static final String BUILDER = "java/lang/StringBuilder";

    /** A function cannot give it other streams, since that would change static state. */
    private static final String CONSOLE = "scala/Console$";

    /** What a call does with its operands. */
    enum Role {
        /** It works out its result from them, and keeps nothing. */
        CONVERTS,
        /** It adds the others to the first, which is a string builder. */
        APPENDS,
        /** It writes the others to the first, which is a stream. */
        PRINTS,
        /** It writes them to a log, or to standard output. */
        LOGS,
        /** It returns one of the two standard streams. */
        GIVES_STREAM,
        /** It returns a part of a cache's statistics that is no time. */
        COUNTS,
        OTHER
    }

    private static final Pattern CONVERTS = Pattern.compile(String.join(
            "|",
            "java/lang/(Long|Integer|Double|Float)\\.(valueOf\\([JIDF]\\)|toString\\(|\\w+Value\\().*",
            "java/lang/Number\\.\\w+Value\\(.*",
            "java/lang/(Strict)?Math\\.(abs|ceil|floor|max|min|rint|round)\\(.*",
            "java/lang/String\\.(concat|format|formatted|valueOf)\\(.*",
            "java/lang/StringBuilder\\.toString\\(.*",
            "java/text/(Decimal|Number)Format\\.format\\([JD]\\).*",
            "java/time/Duration\\.(between|ofMillis|ofNanos|getSeconds|to[A-Z]\\w+)\\(.*",
            "java/time/Instant\\.(toEpochMilli|toString|until)\\(.*",
            "java/time/temporal/ChronoUnit\\.between\\(.*",
            "java/util/Arrays\\.copyOf\\(\\[Ljava/lang/Object;I\\).*",
            "java/util/concurrent/TimeUnit\\.(convert|to(Nanos|Micros|Millis|Seconds|Minutes|Hours))\\(.*",
            ".*/CacheStats\\.(totalLoadTime|averageLoadPenalty|toString|plus|minus)\\(.*",
            "kotlin/jvm/internal/Intrinsics\\.(checkNotNull\\w*|stringPlus)\\(.*",
            "scala/runtime/BoxesRunTime\\.(boxTo|unboxTo).*",
            "scala/runtime/ScalaRunTime\\$\\.(genericWrapArray|wrapRefArray)\\(.*",
            "scala/(Predef\\$\\.augmentString|collection/StringOps\\$\\.format\\$extension)\\(.*"));

    private static final Pattern APPENDS =
            Pattern.compile("java/lang/StringBuilder\\.(<init>|append)\\((.|L[^;]+;)?\\).*");

    private static final Pattern PRINTS = Pattern.compile("java/io/PrintStream\\.(print|println|printf|format)\\(.*");

    private static final Pattern LOGGERS = Pattern.compile(".*(Logger|/Log|/Category|Builder|Api)");

    private static final Pattern LOGS = Pattern.compile(
            "(trace|debug|info|warn|error|fatal|log)[fpv]?|severe|warning|config|fine(r|st)?|printf|add(Argument|KeyValue)");

    private LogCalls() {}

    static Role roleOf(AbstractInsnNode instruction) {
        if (!(instruction instanceof MethodInsnNode call)) {
            return instruction instanceof InvokeDynamicInsnNode site
                            && site.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory")
                    ? Role.CONVERTS
                    : Role.OTHER;
        }
        String method = call.owner + "." + call.name + call.desc;
        if (CONVERTS.matcher(method).matches()) {
            return Role.CONVERTS;
        } else if (call.owner.endsWith("/CacheStats") && call.name.matches("\\w+(Count|Rate|Weight)")) {
            return Role.COUNTS;
        } else if (APPENDS.matcher(method).matches()) {
            return Role.APPENDS;
        } else if (PRINTS.matcher(method).matches()) {
            return Role.PRINTS;
        } else if (call.owner.equals(CONSOLE) && call.desc.equals("()Ljava/io/PrintStream;")) {
            return Role.GIVES_STREAM;
        }
        return logs(call) ? Role.LOGS : Role.OTHER;
    }

    private static boolean logs(MethodInsnNode call) {
        return switch (call.owner) {
            case "java/lang/IO", "scala/Predef$", CONSOLE -> call.name.startsWith("print");
            case "java/lang/System$Logger" -> call.name.equals("log");
            default ->
                Asker.isLogger(call.owner.replace('/', '.'))
                        && LOGGERS.matcher(call.owner).matches()
                        && LOGS.matcher(call.name).matches();
        };
    }
}
