package dev.knotwork.code.state;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Setting;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;

/** Names methods and state in refusals and hints, as their authors know them. */
public final class Wording {
    private Wording() {}

    static String reading(Symbol function, Symbol reader, Origin.Root root) {
        return sourceName(function) + " reads " + describe(root) + within(function, reader);
    }

    static String within(Symbol function, Symbol method) {
        return sourceName(method).equals(sourceName(function)) ? "" : " in " + sourceName(method);
    }

    static String sourceName(Symbol method) {
        String label = method.label();
        return method.name().startsWith("lambda$")
                ? "a lambda in " + label.replaceFirst("lambda\\$([^$]*).*", "$1")
                : label.replaceFirst("(.*)\\.<clinit>.*", "the initializer of $1")
                        .replaceFirst("(.*)\\.$", "@$1");
    }

    /** The method that an instruction is in, and its line if the class has those. */
    public static String place(MethodModel method, int at) {
        String line = "";
        int position = 0;
        for (CodeElement element : method.code().orElseThrow()) {
            if (element instanceof LineNumber number) {
                line = " at line " + number.line();
            } else if (element instanceof Instruction && position++ == at) {
                break;
            }
        }
        return sourceName(Symbol.of(method)) + line;
    }

    /** A lambda's parameters begin with what it captured. A class seldom has their names, so their types stand in. */
    static String describe(MethodModel method, Origin.Root root) {
        if (!(root instanceof Origin.Parameter(int index))) {
            return describe(root);
        }
        List<ClassDesc> types = new ArrayList<>(method.methodTypeSymbol().parameterList());
        if (!method.flags().has(AccessFlag.STATIC)) {
            types.addFirst(ClassDesc.ofInternalName(Symbol.of(method).owner()));
        }
        return "a shared " + Symbol.simple(types.get(index).displayName());
    }

    static String describe(Origin.Root root) {
        return switch (root) {
            case Origin.Field(Symbol field) -> "the field " + field.label();
            case Setting setting -> setting.label();
            case Origin.Property(String name) -> name == null ? "a system property" : "the system property " + name;
            case Origin.Parameter _, Origin.Variable _, Origin.Local _, Origin.Content _ ->
                throw new IllegalArgumentException();
        };
    }
}
