package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the JDK's methods do to their arguments and to the JVM's settings, judged by their names. */
public final class JdkCalls {
    private static final Pattern CHANGES_RECEIVER = Pattern.compile(
            "(set|put|add|remove|retain|clear|compute|merge|replace|sort|offer|push|pop|poll|append|insert|delete|load"
                    + "|increment|decrement|getAnd|compareAnd|weakCompareAnd|lazySet|update|accumulate|reset"
                    + "|(sum|get)ThenReset|take|drain|transfer|reverse|repeat|complete|flip|apply(?=Pattern))([A-Z].*)?");

    /** Any other method that returns nothing is there to change its object, such as {@code accept} or {@code roll}. */
    private static final Pattern IDLE_COMMAND =
            Pattern.compile("java/util/(function/.*|\\w*terator.*)|.*\\.(close|flush|forEach\\w*)");

    /** Their {@code add} and the like return a new value, or reach nothing that a function reads back. */
    private static final Pattern UNCHANGING = Pattern.compile(
            "java/(lang/String|(math|time|util/regex|util/logging)/.*|io/Print.*|util/stream/(?!.*Builder).*)");

    private static final Pattern ACCUMULATOR =
            Pattern.compile("Ljava/(util/(\\w+SummaryStatistics|BitSet|StringJoiner)|lang/StringBu\\w+);");

    /** The argument that each static helper changes. */
    private static final Map<String, Integer> CHANGED_ARGUMENT = Map.ofEntries(
            Map.entry("arraycopy", 2),
            Map.entry("fill", 0),
            Map.entry("sort", 0),
            Map.entry("parallelSort", 0),
            Map.entry("setAll", 0),
            Map.entry("parallelSetAll", 0),
            Map.entry("parallelPrefix", 0),
            Map.entry("addAll", 0),
            Map.entry("replaceAll", 0),
            Map.entry("shuffle", 0),
            Map.entry("reverse", 0),
            Map.entry("rotate", 0),
            Map.entry("swap", 0),
            Map.entry("copy", 0));

    /** The array that a method fills, by the start of its name and descriptor. No key is the start of another. */
    private static final Map<String, Integer> FILLED_ARRAY = Map.ofEntries(
            Map.entry("digest([BII)", 1),
            Map.entry("doFinal([BI)", 1),
            Map.entry("doFinal([BII[B", 4),
            Map.entry("update([BII[B", 4),
            Map.entry("deflate([B", 1),
            Map.entry("inflate([B", 1),
            Map.entry("encode([B[B)", 2),
            Map.entry("decode([B[B)", 2),
            Map.entry("toChars(I[C", 1),
            Map.entry("getBytes(II[B", 3),
            Map.entry("get(I[", 2));

    private static final Set<String> FILLS_ARGUMENT =
            Set.of("read", "readFully", "readNBytes", "nextBytes", "toArray", "get", "drainTo");

    private static final Pattern RETURNS_A_PART = Pattern.compile(
            "get(OrDefault|First|Last|Key|Value)?|compute.*|putIfAbsent|values|keySet|entrySet|(list|descending)?[iI]terator"
                    + "|next|sub(List|Map|Set)|(head|tail)(Map|Set)|reversed|peek.*|orElse.*|first(Entry)?|last(Entry)?"
                    + "|(floor|ceiling|higher|lower)(Entry)?|requireNonNull|asList|wrap|unmodifiable.*|synchronized.*"
                    + "|stream|filter|findFirst|findAny|append|ofNullable|descending(Map|Set|KeySet)|navigableKeySet"
                    + "|asLifoQueue|newSetFromMap|checked.*|sequenced.*");

    /** These give some of the elements that they have. */
    private static final Pattern SELECTS = Pattern.compile("java/util/(stream/Stream|Optional|Collections)\\."
            + "(of|sorted|distinct|limit|skip|(take|drop)While|min|max|parallel|sequential)|.*\\.parallelStream");

    private static final Pattern BINDS = Pattern.compile("java/lang/(\\w*ThreadLocal\\.set|ScopedValue.*\\.where)");

    /** Types whose objects never change, or only by a method with a name that says so. */
    private static final Pattern PLAIN_TYPE = Pattern.compile(
            "java/(math|time|nio/file|nio/charset)/.*|java/io/(File|PrintStream)"
                    + "|java/lang/(?!StringBu|Appendable|Runnable).*|java/util/(function/(?!.*Consumer)|stream/(?!.*Builder)|logging/|concurrent/locks/).*"
                    + "|java/util/.*(List|Set|Map|Collection|Queue|Deque|Entry|Optional\\w*|Pattern|Comparator|Future)"
                    + "|java/util/(UUID|Currency|Locale|HexFormat|Base64.*|ResourceBundle|Properties|Vector|Stack|Date)|dev/knotwork/.*|\\[.*");

    private static final Pattern LOOKS =
            Pattern.compile("(get|is|has|to|contains|peek)([A-Z].*)?|length|size|charAt|equals|hashCode|clone|sum"
                    + "|(last)?[iI]ndexOf|substring|subSequence|\\w+Value|<init>");

    public static final Symbol REF_GET = new Symbol("dev/knotwork/Ref", "get", "()Ljava/lang/Object;");

    private JdkCalls() {}

    /** Whether it is not known to leave its receiver alone. A format, a digest or a matcher changes as it works. */
    public static boolean mayChangeReceiver(Symbol method) {
        if (method.owner().equals("java/util/BitSet")) {
            return method.name().matches("and|andNot|or|xor");
        }
        if (method.owner().matches("java/nio/\\w+Buffer") && method.name().startsWith("get")) {
            return !method.descriptor().startsWith("(I"); // With no index, it moves on.
        }
        return !PLAIN_TYPE.matcher(method.owner()).matches()
                && !LOOKS.matcher(method.name()).matches();
    }

    /** The position of the argument that it changes, counting a receiver as 0; or -1. */
    public static int changed(Symbol method, boolean isStatic) {
        String name = method.name();
        if (method.owner().startsWith("java/lang/ScopedValue") && name.equals("where")) {
            return isStatic ? 0 : 1;
        }
        if (isStatic) {
            boolean helper = method.owner().matches("java/util/(Arrays|Collections)|java/lang/System");
            return helper ? CHANGED_ARGUMENT.getOrDefault(name, -1) : -1;
        }
        if (FILLS_ARGUMENT.contains(name) && method.descriptor().matches("\\((\\[|Ljava/util/Collection).*")) {
            return 1;
        }
        boolean draws = name.startsWith("next") && method.owner().contains("Random");
        return (draws || CHANGES_RECEIVER.matcher(name).matches() || isCommand(method))
                        && !UNCHANGING.matcher(method.owner()).matches()
                ? 0
                : -1;
    }

    private static boolean isCommand(Symbol method) {
        return method.descriptor().endsWith(")V")
                && method.owner().startsWith("java/")
                && !ThreadSafety.of(method.owner())
                && !IDLE_COMMAND.matcher(method.owner() + "." + method.name()).matches()
                && mayChangeReceiver(method);
    }

    /** Whether a field of this type is there to be added to and then read. */
    public static boolean isAccumulator(String descriptor) {
        return ACCUMULATOR.matcher(descriptor).matches();
    }

    /** The position of an argument that it writes its answer into, beside any that it {@link #changed}; or -1. */
    public static int filledBuffer(Symbol method, boolean isStatic) {
        List<ClassDesc> types = method.type().parameterList();
        for (int i = 0; i < types.size(); i++) {
            if (types.get(i).displayName().matches("Appendable|Writer|OutputStream|(Double|Int|Long)Consumer")) {
                return isStatic ? i : i + 1;
            }
        }
        String call = method.name() + method.descriptor();
        for (Map.Entry<String, Integer> filled : FILLED_ARRAY.entrySet()) {
            if (call.startsWith(filled.getKey())) {
                return filled.getValue();
            }
        }
        return switch (isStatic ? "" : method.name()) {
            case "getChars" -> 3;
            case "format" -> method.descriptor().contains("StringBuffer;Ljava/text") ? 2 : -1;
            case "appendReplacement", "appendTail" -> 1;
            default -> -1;
        };
    }

    /** The position of the supplier whose container a collector fills, as with {@code toCollection}; or -1. */
    public static int filledSupplier(Symbol method, boolean isStatic) {
        if (!method.owner().equals("java/util/stream/Collectors")
                && !method.name().equals("collect")) {
            return -1;
        }
        int position = MethodTypeDesc.ofDescriptor(method.descriptor())
                .parameterList()
                .indexOf(ClassDesc.of("java.util.function.Supplier"));
        return position < 0 || isStatic ? position : position + 1;
    }

    /** Whether it gives a thread's variable a new value, which is as good as assigning the field that holds it. */
    static boolean binds(Symbol method) {
        return BINDS.matcher(method.owner() + "." + method.name()).matches();
    }

    /** Whether it returns a part or a view of its receiver, or of its first argument if it is static. */
    public static boolean returnsAPart(Symbol method) {
        return RETURNS_A_PART.matcher(method.name()).matches();
    }

    /** Whether its result has, or is, some of the elements of its receiver or first argument, and nothing else. */
    static boolean selects(Symbol method) {
        return SELECTS.matcher(method.owner() + "." + method.name()).matches();
    }

    /** Whether it gives each part of a collection, a stream or an {@code Optional} to a lambda. */
    static boolean visitsParts(Symbol method) {
        return method.name().startsWith("forEach")
                || (method.owner().matches("java/util/(stream/Stream|Optional)")
                        && method.type().parameterCount() == 1
                        && method.name().matches("(map|flatMap|ifPresent).*|filter|peek|reduce|\\w+Match"))
                || method.name().equals("ifPresentOrElse");
    }

    /** Whether it tells its caller nothing, provided that its result is thrown away. */
    static boolean isBlind(Symbol method) {
        return !method.name().matches("compute.*|merge|replaceAll|removeIf|sort|.*[uU]pdate.*|arraycopy");
    }

    static List<? extends Origin.Root> settingsWritten(Symbol method, @Nullable String key) {
        return switch (method.owner() + "." + method.name()) {
            case "java/lang/System.setProperty", "java/lang/System.clearProperty", "java/lang/System.setProperties" ->
                List.of(new Origin.Property(key));
            default -> Setting.writtenBy(method);
        };
    }

    public static boolean readsSurroundings(Symbol method) {
        return namedRead(method, null) != null || method.toString().startsWith("java/lang/System.getProperties(");
    }

    /** The system property or environment variable that it reads. */
    public static Origin.@Nullable Root namedRead(Symbol method, @Nullable String key) {
        return switch (method.owner() + "." + method.name()) {
            case "java/lang/System.getenv" -> new Origin.Variable(key);
            case "java/lang/System.getProperty",
                    "java/lang/Integer.getInteger",
                    "java/lang/Long.getLong",
                    "java/lang/Boolean.getBoolean" -> new Origin.Property(key);
            default -> null;
        };
    }

    /** Whole numbers add up to the same in any order. */
    public static boolean isCount(Symbol method) {
        return method.owner().matches("java/util/concurrent/atomic/(Atomic(Integer|Long)|LongAdder)")
                && method.name().matches("(getAnd)?([iI]ncrement|[dD]ecrement|[aA]dd)(AndGet)?");
    }

    public static boolean takesLock(Instruction instruction) {
        return instruction.opcode() == Opcode.MONITORENTER
                || (instruction instanceof InvokeInstruction call
                        && call.name().stringValue().matches("(try)?([lL]ock|[aA]cquire)(\\w*nterruptibly)?"));
    }
}
