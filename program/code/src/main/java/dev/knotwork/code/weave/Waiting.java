package dev.knotwork.code.weave;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashSet;
import java.util.Set;

/** Guesses whether one of the authors' methods waits for {@code @Knot} calls, itself or in a helper. */
final class Waiting {
    private static final int MOST_METHODS = 50;

    private Waiting() {}

    static boolean isIn(MethodModel method, Classes classes) {
        return isIn(method, classes, new HashSet<>());
    }

    private static boolean isIn(MethodModel method, Classes classes, Set<Symbol> seen) {
        if (method.code().isEmpty() || seen.size() >= MOST_METHODS || !seen.add(Symbol.of(method))) {
            return false;
        }
        for (CodeElement element : method.code().orElseThrow()) {
            if (element instanceof InvokeInstruction call
                    && classes.authored().contains(call.owner().asInternalName())) {
                MethodModel callee = classes.resolve(Symbol.of(call.method()));
                if (callee != null && (Classes.isKnot(callee) || isIn(callee, classes, seen))) {
                    return true;
                }
            }
        }
        return false;
    }
}
