package dev.knotwork.code.state;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Setting;

/** Names methods and state in refusals, as their authors know them. */
final class Wording {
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
