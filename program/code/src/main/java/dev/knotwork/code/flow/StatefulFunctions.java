package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the interfaces behind which the authors keep a function that changes as it is called, such as {@code
 * random::nextGaussian}, or one that changes what it is given. A summary cannot tell which function a variable holds,
 * so every call on such an interface counts as that change.
 */
final class StatefulFunctions {
    private static final String JDK_FUNCTIONS = "java/util/function/";
    private static final String COMPARATOR = "java/util/Comparator";
    private static final Pattern MAY_BE_SORTED = Pattern.compile("java/util/(Tree|Sorted|Navigable)?(Map|Set)");
    private static final Set<String> OTHER_FUNCTIONS =
            Set.of("java/lang/Iterable", COMPARATOR, "java/util/concurrent/Callable");

    /** These run the lambdas that they are given, and hand them to nobody. */
    private static final Pattern USES_UP = Pattern.compile("(java/util/(stream/|Optional)|dev/knotwork/).*"
            + "|java/.*\\.(forEach\\w*|compute\\w*|merge|replaceAll|removeIf|setAll|sort)\\(.*");

    private final Catalog catalog;
    private final Classes classes;
    private final Set<String> stateful = new HashSet<>();
    private final Set<String> changers = new HashSet<>();
    private boolean surveyed;
    private @Nullable Boolean makesSorted;

    StatefulFunctions(Catalog catalog) {
        this.catalog = catalog;
        this.classes = catalog.classes;
    }

    boolean areBehind(String type) {
        return isAmong(stateful, MAY_BE_SORTED.matcher(type).matches() && makesSorted() ? COMPARATOR : type);
    }

    /** A sorted collection runs its comparator even to look something up. */
    private boolean makesSorted() {
        if (makesSorted == null) {
            makesSorted = catalog.authored.stream()
                    .flatMap(type -> classes.methods(type).stream())
                    .flatMap(method -> catalog.facts(method).direct.stream())
                    .anyMatch(call -> MAY_BE_SORTED.matcher(call.owner()).matches()
                            && call.descriptor().contains(COMPARATOR));
        }
        return makesSorted;
    }

    boolean mayChangeArguments(String type) {
        return isAmong(changers, type);
    }

    private boolean isAmong(Set<String> interfaces, String type) {
        if (!type.startsWith(JDK_FUNCTIONS) && !OTHER_FUNCTIONS.contains(type) && !classes.isBundled(type)) {
            return false;
        }
        if (!surveyed) {
            surveyed = true;
            survey();
        }
        return interfaces.contains(type);
    }

    /** A function that calls a stateful one is one too, so each round starts afresh from what the last one found. */
    private void survey() {
        int known;
        do {
            known = stateful.size() + changers.size();
            Summaries summaries = new Summaries(catalog, Summaries.Scope.EVERY_CHANGE, this);
            for (String type : catalog.authored) {
                for (MethodModel method : classes.methods(type)) {
                    addImplemented(method, summaries);
                    addLambdas(method, summaries);
                }
            }
        } while (stateful.size() + changers.size() > known);
    }

    /** A call on one of the JDK's interfaces is not followed into the classes that implement it. */
    private void addImplemented(MethodModel method, Summaries summaries) {
        Symbol member = Symbol.of(method);
        for (String type : classes.ancestors(member.owner())) {
            if (type.startsWith(JDK_FUNCTIONS) && classes.declared(type, member.name(), member.descriptor()) != null) {
                for (Effects.Write write : summaries.of(method).writes) {
                    boolean given = write.target().root() instanceof Origin.Parameter(int index) && index > 0;
                    classes.ancestors(member.owner()).stream()
                            .filter(ancestor -> ancestor.startsWith(JDK_FUNCTIONS))
                            .forEach((given ? changers : stateful)::add);
                }
            }
        }
    }

    private void addLambdas(MethodModel maker, Summaries summaries) {
        List<Instruction> code =
                maker.code().map(body -> new Listing(body).instructions).orElse(List.of());
        for (int at = 0; at < code.size(); at++) {
            Lambda lambda = Lambda.of(code.get(at));
            if (lambda != null && !isUsedUp(code, at)) {
                Set<String> types = classes.ancestors(
                        Symbol.typeOf(lambda.site().typeSymbol().returnType()));
                for (Effects.Write write : summaries.trace(maker).step(at).writes()) {
                    (write.target().root().equals(CallEffects.LATER.root()) ? changers : stateful).addAll(types);
                }
            }
        }
    }

    private static boolean isUsedUp(List<Instruction> code, int at) {
        return code.subList(at, code.size()).stream()
                .dropWhile(next -> next instanceof LoadInstruction
                        || next instanceof ConstantInstruction
                        || Lambda.of(next) != null)
                .limit(1)
                .anyMatch(next -> next instanceof InvokeInstruction call
                        && USES_UP.matcher(Symbol.of(call.method()).toString()).matches());
    }
}
