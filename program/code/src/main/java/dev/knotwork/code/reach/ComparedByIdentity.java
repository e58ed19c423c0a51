package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.ComparedTypes.By;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Type;

/** Finds the classes whose objects a program tells apart although they have {@code equals}, so that copies must keep who is who. */
final class ComparedByIdentity {
    private static final String STRING = "java/lang/String";

    private ComparedByIdentity() {}

    /** There are none if the program has first answers, whose keys must not change. */
    static List<Symbol> search(Catalog catalog) {
        if (catalog.functions().stream().anyMatch(Classes::acceptsFirstAnswer)) {
            return List.of();
        }
        Set<List<String>> compared = new HashSet<>();
        catalog.authored.stream()
                .flatMap(type -> catalog.classes.methods(type).stream())
                .forEach(method -> addOperands(catalog, method, compared));
        // Two Objects could be of any class, and to give all an identity slows or refuses sound programs.
        compared.removeIf(
                operands -> !operands.contains(STRING) && operands.stream().noneMatch(catalog.authored::contains));
        Stream<String> own = catalog.authored.stream()
                .filter(type -> compared.stream().anyMatch(catalog.classes.ancestors(type)::containsAll))
                .filter(type -> hasEquals(catalog, type));
        boolean hasStrings = compared.stream().anyMatch(operands -> operands.contains(STRING));
        return Stream.concat(own, Stream.of(STRING).filter(_ -> hasStrings))
                .map(type -> new Symbol(type, "", ""))
                .toList();
    }

    /** In an {@code equals}, {@code ==} is only a shortcut. */
    private static void addOperands(Catalog catalog, MethodModel method, Set<List<String>> compared) {
        if (!method.methodName().equalsString("equals") && has(method, ComparedByIdentity::compares)) {
            ComparedTypes.in(catalog, Symbol.of(method)).stream()
                    .filter(site -> site.by() == By.IDENTITY && site.operands().size() == 2)
                    .forEach(site -> compared.add(
                            site.operands().stream().map(Type::getInternalName).toList()));
        }
    }

    private static boolean has(MethodModel method, Predicate<CodeElement> step) {
        return method.code().stream().flatMap(CodeModel::elementStream).anyMatch(step);
    }

    private static boolean compares(CodeElement step) {
        return step instanceof Instruction jump
                && (jump.opcode() == Opcode.IF_ACMPEQ || jump.opcode() == Opcode.IF_ACMPNE);
    }

    private static boolean hasEquals(Catalog catalog, String type) {
        return catalog.classes.ancestors(type).stream()
                .filter(catalog.authored::contains)
                .anyMatch(owner -> catalog.classes.declared(owner, "equals", "(Ljava/lang/Object;)Z") != null);
    }
}
