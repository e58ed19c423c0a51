package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The methods that return a time, a duration or a test of one: the two clocks, libraries' stopwatches, and the authors' own. */
public final class Timers {
    private static final Pattern ELAPSED = Pattern.compile("elapsed|get(Nano)?Time|getDuration");

    private final Catalog catalog;
    private final Set<Symbol> comparing = ConcurrentHashMap.newKeySet();
    private final Set<Symbol> working = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Set<Symbol> authored;

    public Timers(Catalog catalog) {
        this.catalog = catalog;
    }

    boolean include(Symbol method) {
        Set<Symbol> known = authored;
        if (known == null) {
            authored = known = search();
        }
        return isAmong(known, method);
    }

    /** Whether it says yes or no, after a comparison of times in its own code. */
    boolean compares(Symbol method) {
        return include(method) && comparing.contains(method);
    }

    /** Whether it does nothing but tell the time. */
    boolean onlyTells(Symbol method) {
        return include(method) && !working.contains(method);
    }

    private boolean isWork(CodeElement element, Predicate<Symbol> isTimer) {
        return switch (element) {
            case InvokeInstruction call
            when !ClockFlow.isArithmetic(call) ->
                !isTimer.test(Symbol.of(call.method())) || working.contains(Symbol.of(call.method()));
            case FieldInstruction field -> field.opcode() == Opcode.PUTFIELD || field.opcode() == Opcode.PUTSTATIC;
            default -> element instanceof ArrayStoreInstruction;
        };
    }

    private static boolean isAmong(Set<Symbol> authored, Symbol method) {
        String owner = method.owner();
        if (owner.equals("java/lang/System")) {
            return method.name().equals(ClockFlow.STOPWATCH) || method.name().equals("nanoTime");
        }
        return authored.contains(method)
                || ((owner.endsWith("/Stopwatch") || owner.endsWith("/StopWatch"))
                        && ELAPSED.matcher(method.name()).matches());
    }

    private Set<Symbol> search() {
        List<MethodModel> methods = catalog.authored.stream()
                .flatMap(type -> catalog.classes.methods(type).stream())
                .filter(method -> !method.methodType().stringValue().endsWith(")V") && !Classes.isKnot(method))
                .toList();
        Set<Symbol> found = new HashSet<>();
        Predicate<Symbol> isTimer = method -> isAmong(found, method);
        for (int before = -1; before < found.size() + working.size(); ) {
            before = found.size() + working.size();
            for (MethodModel method : methods) {
                if (catalog.facts(method).calls().anyMatch(isTimer) && returnsTime(method, isTimer)) {
                    found.add(Symbol.of(method));
                    if (method.code().orElseThrow().elementStream().anyMatch(step -> isWork(step, isTimer))) {
                        working.add(Symbol.of(method));
                    }
                }
            }
        }
        return found;
    }

    private boolean returnsTime(MethodModel method, Predicate<Symbol> isTimer) {
        ClockFlow flow = ClockFlow.ofDurations(isTimer, false);
        for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
            if (element instanceof ReturnInstruction && flow.hasTimeOnTop()) {
                return true;
            } else if (element instanceof Instruction step
                    && flow.next(step) == ClockFlow.Use.TEST
                    && method.methodType().stringValue().endsWith(")Z")) {
                comparing.add(Symbol.of(method));
                return true;
            }
        }
        return false;
    }
}
