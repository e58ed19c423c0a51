package dev.knotwork.code.inputs;

import dev.knotwork.code.branch.FileUse;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the functions whose authors' code, or their callees', handles files. What they see and do depends on when they run. */
public final class FileUsers {
    /** A method of a class of files, one that takes or gives a file, or a constructor that opens one by its name. */
    static final Predicate<String> HANDLES_FILES = Pattern.compile(
                    "java/io/(File(?!NotFound)|RandomAccessFile)|java/nio/file/(Files|Path|FileSystem)"
                            + "|java/nio/channels/\\w*FileChannel"
                            + "|java/(io/Print(Writer|Stream)|util/Formatter) <init> \\(Ljava/lang/String;")
            .asPredicate();

    /** A test of a file, or a method that takes one and says yes or no. */
    private static final Predicate<String> ASKS = Pattern.compile(
                    "java/io/File (exists|isFile|isDirectory|can)|Ljava/(io/File|nio/file/Path);.*\\)Z")
            .asPredicate();

    /** One of the JDK's methods that can change a file, or another's that is given one. */
    private static final Predicate<String> CHANGES = Pattern.compile(
                    "java/io/(FileOutputStream|FileWriter|RandomAccessFile|File (delete|mkdir|create|rename|set))"
                            + "|java/nio/file/Files (write|delete|create|move|copy|set|new(Output|BufferedW|Byte))"
                            + "|FileChannel open"
                            + "|java/(io/Print(Writer|Stream)|util/Formatter) <init> \\(Ljava/(lang/String|io/File);"
                            + "|^(?!java/).*Ljava/(io/File|nio/file/Path);.*\\)")
            .asPredicate();

    /** Those that open a file, and so may only append to it. */
    private static final Predicate<String> OPENS = Pattern.compile(
                    "java/io/File(OutputStream|Writer)|java/nio/file/Files (write|new)|FileChannel open")
            .asPredicate();

    private static final Predicate<String> TESTS = Pattern.compile(
                    "java/io/File (exists|isFile|isDirectory|can)|java/nio/file/Files (exists|notExists|is)"
                            + "|java/io/File(InputStream|Reader) <init>")
            .asPredicate();

    private static final Predicate<String> USES_THREADS = Pattern.compile(
                    "java/lang/Thread(\\$\\S+)? (start|of|<init>)|java/util/Timer| parallel"
                            + "|java/util/concurrent/(\\w*Executor|ForkJoin|CompletableFuture|StructuredTaskScope)")
            .asPredicate();

    private final Catalog catalog;
    private final Map<String, FileUse> usesByName = new ConcurrentHashMap<>();
    private final Logs logs;
    private final String kind;
    private final Predicate<String> uses;
    private final Map<String, Map<Symbol, MethodModel>> reached = new ConcurrentHashMap<>();
    private final Map<String, Boolean> known = new ConcurrentHashMap<>();
    private final Map<String, Boolean> changesEarly = new ConcurrentHashMap<>();
    private final Map<String, Boolean> changesOnOtherThread = new ConcurrentHashMap<>();
    private volatile @Nullable Boolean hasAny;

    public FileUsers(Catalog catalog) {
        this(catalog, "handled", HANDLES_FILES);
    }

    private FileUsers(Catalog catalog, String kind, Predicate<String> uses) {
        this.kind = kind;
        this.catalog = catalog;
        this.uses = uses;
        this.logs = new Logs(catalog, this);
    }

    /** Finds only those that ask whether a file is there, or of what kind. */
    public static FileUsers asking(Catalog catalog) {
        return new FileUsers(catalog, "asked about", ASKS);
    }

    /** Whether the authors' code in any function may change a file. That is worked out when it is first asked. */
    public static BooleanSupplier anyChanging(Catalog catalog) {
        FileUsers changers = new FileUsers(catalog, "changed", CHANGES);
        return () -> changers.hasAny() && changers.known.computeIfAbsent("", _ -> changers.anyReachesFiles());
    }

    /** @param function a routine's name */
    public boolean include(String function) {
        return hasAny() && known.computeIfAbsent(function, this::reachesFiles);
    }

    /** Whether it may do so ahead of its turn, since the {@link TurnRule} lets it append or cannot see its native code. */
    public boolean mayChangeEarly(String function) {
        return changesEarly.computeIfAbsent(
                function,
                _ -> include(function)
                        || methodsOf(function).entrySet().stream()
                                .anyMatch(each ->
                                        catalog.classes.isBundled(each.getKey().owner())
                                                && each.getValue().flags().has(AccessFlag.NATIVE)));
    }

    /** Whether it may append ahead of its turn. A draft may only if no other item could read the line. */
    public boolean mayLogEarly(Symbol function, boolean asDraft) {
        return include(function.toString()) && logs.keepsLog(function) && (!asDraft || logs.isUnreadAround(function));
    }

    /** Such a thread belongs to no call, so nothing keeps it from appending. */
    public boolean mayChangeOnOtherThread(String function) {
        return changesOnOtherThread.computeIfAbsent(function, _ -> {
            List<String> calls = methodsOf(function).entrySet().stream()
                    .filter(each -> catalog.authored.contains(each.getKey().owner()))
                    .flatMap(each -> callsOf(each.getValue()))
                    .toList();
            return calls.stream().anyMatch(USES_THREADS) && calls.stream().anyMatch(CHANGES);
        });
    }

    private Map<Symbol, MethodModel> methodsOf(String function) {
        return reached.computeIfAbsent(
                function,
                _ -> methodsOf(List.of(Objects.requireNonNull(catalog.classes.resolve(Symbol.parse(function))))));
    }

    private Map<Symbol, MethodModel> methodsOf(List<MethodModel> functions) {
        return new Reach(catalog, functions, false).methods;
    }

    /** It decides only how long a fork's parent waits. A change that it misses is refused when it comes. */
    public FileUse useBy(String function) {
        return usesByName.computeIfAbsent(function, _ -> {
            FileUse use = include(function) ? FileUse.HANDLES : FileUse.NONE;
            for (var each : methodsOf(function).entrySet()) {
                if (catalog.authored.contains(each.getKey().owner())) {
                    if (use != FileUse.NONE && needsTurn(each.getValue())) {
                        return FileUse.CHANGES;
                    }
                } else if (use == FileUse.NONE && callsOf(each.getValue()).anyMatch(TESTS)) {
                    use = FileUse.LIBRARY_ASKS;
                }
            }
            return use;
        });
    }

    /** A method that names a temporary file, or a way to append, is taken to write nothing else. */
    private boolean needsTurn(MethodModel method) {
        if (Classes.isKnot(method) && logs.writesReport(Symbol.of(method))) {
            return true;
        }
        boolean appends = appends(method);
        return callsOf(method).noneMatch(call -> call.contains(" createTemp"))
                && callsOf(method)
                        .filter(call -> !catalog.authored.contains(call.substring(0, call.indexOf(' '))))
                        .anyMatch(call -> CHANGES.test(call) && !(appends && OPENS.test(call)));
    }

    boolean appends(MethodModel method) {
        return catalog.facts(method).fields.stream()
                        .anyMatch(field -> field.name().equals("APPEND"))
                || callsOf(method).anyMatch(call -> OPENS.test(call) && call.endsWith("Z)V"));
    }

    Stream<String> callsOf(MethodModel method) {
        return catalog.facts(method).calls().map(call -> call.owner() + " " + call.name() + " " + call.descriptor());
    }

    public boolean hasAny() {
        Boolean any = hasAny;
        if (any == null) {
            hasAny = any = catalog.authored.stream()
                    .flatMap(type -> catalog.classes.methods(type).stream())
                    .anyMatch(this::handlesFiles);
        }
        return any;
    }

    private boolean reachesFiles(String function) {
        return catalog.isKeptAsTrue("files " + kind + " by " + function, () -> handleFiles(methodsOf(function)));
    }

    private boolean anyReachesFiles() {
        return catalog.isKeptAsTrue("files " + kind, () -> handleFiles(methodsOf(catalog.functions())));
    }

    private boolean handleFiles(Map<Symbol, MethodModel> methods) {
        return methods.entrySet().stream()
                .anyMatch(each -> catalog.authored.contains(each.getKey().owner()) && handlesFiles(each.getValue()));
    }

    private boolean handlesFiles(MethodModel method) {
        return callsOf(method).anyMatch(uses);
    }
}
