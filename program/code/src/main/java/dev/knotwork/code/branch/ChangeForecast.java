package dev.knotwork.code.branch;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A guess at what a fork in {@code main} will change, from a glance at its authors' code. No answer rests on it. If it
 * guesses too much, the fork runs before its parent goes on. If it guesses too little, the barrier stops the fork, and
 * {@code main} gets an error.
 */
enum ChangeForecast {
    NOTHING,

    /** It may change objects, which matters only if it has captured any that can change. */
    OBJECTS,

    /** It may change static state, or something outside the heap. */
    ANYTHING;

    private static final Pattern CHANGES = Pattern.compile("(add|put|set|remove|clear|next|append|insert|merge|compute"
            + "|replace|offer|poll|push|pop|take|increment|decrement|getAnd|update|accumulate|compareAnd|accept|write"
            + "|read|record|fill|sort|shuffle|arraycopy|format|parse|lock|join|apply|run|call|test|getAs).*");

    private static final Pattern OUTSIDE = Pattern.compile("java/(io/File|nio/file/|net/|sql/|lang/Thread"
            + "|util/concurrent/(Executor|CompletableFuture|ForkJoin)).*|.*\\.parallel(Stream)?\\(.*");

    /** Their methods have such names too, but they never change. */
    private static final Pattern VALUES =
            Pattern.compile("java/(lang/(String|Math|Integer|Long|Double)|math/.*|time/.*|util/stream/.*)");

    static ChangeForecast of(Catalog catalog, Symbol lambda) {
        boolean changes = false;
        boolean reachesStatics = false;
        Set<Symbol> seen = new HashSet<>();
        Deque<Symbol> calls = new ArrayDeque<>(List.of(lambda));
        while (!calls.isEmpty()) {
            Symbol call = calls.remove();
            if (!seen.add(call)) {
                continue;
            }
            if (!catalog.authored.contains(call.owner())) {
                if (OUTSIDE.matcher(call.toString()).matches()) {
                    return ANYTHING;
                }
                changes |= !VALUES.matcher(call.owner()).matches()
                        && (CHANGES.matcher(call.name()).matches()
                                || call.owner().startsWith("java/util/function/"));
                continue;
            }
            for (String type : catalog.subtypes(call.owner())) {
                for (MethodModel method : catalog.classes.declarations(type, call)) {
                    if (!catalog.authored.contains(Symbol.of(method).owner())) {
                        calls.add(Symbol.of(method));
                    } else if (!Classes.isKnot(method) && method.code().isPresent()) {
                        changes |= stores(method);
                        reachesStatics |= catalog.facts(method).fields.stream().anyMatch(catalog::mayBeState);
                        calls.addAll(callsOf(catalog.facts(method)));
                    }
                }
            }
        }
        return !changes ? NOTHING : reachesStatics ? ANYTHING : OBJECTS;
    }

    /** A loop steps an iterator of its own, which changes nothing that is shared. */
    private static List<Symbol> callsOf(Facts method) {
        boolean loops = method.virtual.stream().anyMatch(call -> call.name().equals("iterator"));
        return method.calls()
                .filter(call -> !(loops
                        && call.owner().equals("java/util/Iterator")
                        && call.name().equals("next")))
                .toList();
    }

    private static boolean stores(MethodModel method) {
        boolean constructs = method.methodName().equalsString(ConstantDescs.INIT_NAME);
        for (Instruction instruction : new Listing(method.code().orElseThrow()).instructions) {
            if (instruction instanceof ArrayStoreInstruction
                    || instruction.opcode() == Opcode.PUTSTATIC
                    || (instruction.opcode() == Opcode.PUTFIELD && !constructs)) {
                return true;
            }
        }
        return false;
    }
}
