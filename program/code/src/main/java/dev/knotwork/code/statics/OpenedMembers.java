package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ClientCalls;
import dev.knotwork.code.reach.Facts;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds where a client's own code may open a library's private members. No comparison covers all that it can then change. */
final class OpenedMembers {
    private static final Pattern OPENS = Pattern.compile("java/lang/reflect/\\w+\\.(setAccessible|trySetAccessible)"
            + "|java/lang/invoke/MethodHandles\\.privateLookupIn|sun/misc/Unsafe\\.(static|object)FieldOffset"
            + "|.*/(Field|Method|Reflect\\w*)Utils?\\.(makeAccessible|(write|read|set|get|invoke)\\w*(Field|Method))");

    private static final Pattern FINDS_CLASS =
            Pattern.compile("getClass|forName|loadClass|getSuperclass|getDeclaredClasses");
    private static final Pattern TAKES_MEMBER = Pattern.compile(".*Ljava/lang/(Class|reflect/\\w+);.*\\).*");

    private final Catalog catalog;
    private final ClientCalls calls;

    private OpenedMembers(Catalog catalog) {
        this.catalog = catalog;
        this.calls = new ClientCalls(catalog);
    }

    /** The first such place, as in {@code Main.prepare(), line 12}. */
    static Optional<String> placeIn(Catalog catalog) {
        return catalog.kept("a client opens members", () -> new OpenedMembers(catalog).search()).stream()
                .findFirst()
                .map(method -> method.label() + lineIn(Objects.requireNonNull(catalog.classes.resolve(method))));
    }

    private List<Symbol> search() {
        return catalog.authored.stream()
                .sorted()
                .filter(type -> !catalog.classes.vouched().contains(type.replace('/', '.')))
                .flatMap(type -> catalog.classes.methods(type).stream())
                .filter(method -> opensAnothers(method) && calls.includeAny(method::equals))
                .map(Symbol::of)
                .limit(1)
                .toList();
    }

    /** A method is cleared only if it shows which classes it opens, and none is a library's. */
    private boolean opensAnothers(MethodModel method) {
        Facts facts = catalog.facts(method);
        return facts.calls().anyMatch(OpenedMembers::opens)
                && (facts.literals.isEmpty()
                        || facts.literals.stream()
                                .anyMatch(type -> catalog.classes.isBundled(type) && !catalog.authored.contains(type))
                        || facts.calls()
                                .anyMatch(
                                        call -> FINDS_CLASS.matcher(call.name()).matches())
                        || TAKES_MEMBER.matcher(Symbol.of(method).descriptor()).matches());
    }

    private static boolean opens(Symbol call) {
        return OPENS.matcher(call.owner() + "." + call.name()).matches();
    }

    private static String lineIn(MethodModel method) {
        String line = "";
        for (CodeElement step : method.code().orElseThrow()) {
            if (step instanceof LineNumber number) {
                line = ", line " + number.line();
            } else if (step instanceof InvokeInstruction call && opens(Symbol.of(call.method()))) {
                break;
            }
        }
        return line;
    }
}
