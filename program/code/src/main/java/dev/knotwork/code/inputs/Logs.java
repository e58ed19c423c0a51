package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.OwnCalls;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells the functions that append to a log from those that append to a report. A log shows when, where or how often calls
 * have run, which is not as in plain Java anyway. A report must be, so its lines need their turn.
 */
final class Logs {
    private static final Predicate<String> STAMPS = Pattern.compile(
                    "java/lang/(System (currentTimeMillis|nanoTime)|ProcessHandle current|Thread (getName|threadId|getId))"
                            + "|java/lang/management/RuntimeMXBean |java/time/\\w+ now |java/util/Date <init> \\(\\)"
                            + "|java/net/InetAddress getLocalHost|java/util/UUID randomUUID")
            .asPredicate();

    private static final Predicate<String> WRITES = Pattern.compile(
                    "java/(io/|nio/file/Files|nio/channels/)\\w* (write|print|append|format).*")
            .asMatchPredicate();

    private static final Predicate<String> PASSES_STREAM = Pattern.compile(
                    "^(?!java/io/\\w+ <init>)\\S* .*(Writer|OutputStream|PrintStream|Appendable|Channel|DataOutput);.*\\)")
            .asPredicate();

    /** What tells a caller nothing of a file's content. */
    private static final Predicate<String> READS_NOTHING = Pattern.compile(
                    "^java/(nio/file/Paths? |io/File(OutputStream|Writer) "
                            + "|io/File (<init>|exists|isDirectory|mkdir|toPath|getP|getName)"
                            + "|nio/file/Files (write|newOutputStream|newBufferedWriter|exists|notExists|isDirectory|createDirectories))")
            .asPredicate();

    private enum Kind {
        /** Its authors' code shows neither a way to append nor a stamp. */
        UNKNOWN,
        LOG,
        /** It appends one fixed text. That is a log, unless it may lie among the lines of a report. */
        TALLY,
        REPORT
    }

    private final Catalog catalog;
    private final FileUsers users;
    private final Map<Symbol, Kind> kinds = new ConcurrentHashMap<>();
    private final Map<Symbol, Boolean> unread = new ConcurrentHashMap<>();

    Logs(Catalog catalog, FileUsers users) {
        this.catalog = catalog;
        this.users = users;
    }

    boolean keepsLog(Symbol function) {
        return kinds.computeIfAbsent(function, this::kindOf) == Kind.LOG;
    }

    boolean writesReport(Symbol function) {
        return kinds.computeIfAbsent(function, this::kindOf) == Kind.REPORT;
    }

    private Kind kindOf(Symbol function) {
        OwnCalls calls = new OwnCalls(catalog);
        Kind kind = byOwnCode(resolve(function), calls);
        if (kind != Kind.TALLY) {
            return kind;
        }
        return around(function).filter(Classes::isKnot).anyMatch(other -> byOwnCode(other, calls) == Kind.REPORT)
                ? Kind.REPORT
                : Kind.LOG;
    }

    private Kind byOwnCode(MethodModel function, OwnCalls calls) {
        Collection<MethodModel> own = calls.from(List.of(function)).values();
        if (own.stream().flatMap(users::callsOf).anyMatch(STAMPS)) {
            return Kind.LOG;
        }
        List<MethodModel> appenders = own.stream().filter(users::appends).toList();
        if (appenders.isEmpty()) {
            return Kind.UNKNOWN;
        }
        return appenders.stream().allMatch(Logs::keepsTally) ? Kind.TALLY : Kind.REPORT;
    }

    /** Whether it writes one fixed text, so that its lines have no order. */
    private static boolean keepsTally(MethodModel method) {
        boolean isFixed = false;
        boolean isChosen = false;
        int writes = 0;
        for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
            switch (element) {
                case InvokeInstruction call
                when WRITES.test(call.owner().asInternalName() + " " + call.name()) -> {
                    if (!isFixed || isChosen || call.name().stringValue().matches("printf|format")) {
                        return false;
                    }
                    writes++;
                }
                case InvokeInstruction call
                when PASSES_STREAM.test(call.owner().asInternalName() + " " + call.name() + call.type()) -> {
                    return false;
                }
                case InvokeInstruction call ->
                    isFixed &=
                            call.name().equalsString("getBytes") && !call.type().equalsString("(Ljava/lang/String;)[B");
                case InvokeDynamicInstruction lambda
                when PASSES_STREAM.test(lambda.name() + " " + lambda.type()) -> {
                    return false;
                }
                case ConstantInstruction constant -> isFixed |= constant.constantValue() instanceof String;
                case NewPrimitiveArrayInstruction _ -> isFixed = true;
                case BranchInstruction _ -> isChosen |= isFixed;
                case FieldInstruction field ->
                    isFixed &= field.owner().asInternalName().startsWith("java/nio/");
                case LoadInstruction _, InvokeDynamicInstruction _ -> isFixed = false;
                default -> {}
            }
        }
        return writes == 1;
    }

    /** Whether no file is read by a function, nor by any lambda or method that could end in a call of it. */
    boolean isUnreadAround(Symbol function) {
        return unread.computeIfAbsent(
                function,
                _ -> around(function)
                        .flatMap(users::callsOf)
                        .filter(FileUsers.HANDLES_FILES)
                        .allMatch(READS_NOTHING));
    }

    /** All that is run by a function, or by a lambda or a method that could end in a call of it. */
    private Stream<MethodModel> around(Symbol function) {
        Stream<MethodModel> callers = catalog.authored.stream()
                .flatMap(type -> catalog.classes.methods(type).stream())
                .filter(method -> !method.methodType().stringValue().endsWith(")V")
                        && catalog.facts(method)
                                .calls()
                                .anyMatch(call -> call.name().equals(function.name())));
        return new Reach(
                        catalog,
                        Stream.concat(Stream.of(resolve(function)), callers).toList(),
                        false)
                .methods.values().stream();
    }

    private MethodModel resolve(Symbol function) {
        return Objects.requireNonNull(catalog.classes.resolve(function));
    }
}
