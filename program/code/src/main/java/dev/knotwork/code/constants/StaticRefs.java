package dev.knotwork.code.constants;

import dev.knotwork.code.library.Classes;
import java.lang.classfile.Attributes;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** Tells whether the declared types of the authors' static fields lead to a {@code Ref}. */
final class StaticRefs {
    private StaticRefs() {}

    static boolean areIn(Classes classes) {
        Queue<String> open = new ArrayDeque<>();
        classes.authored().forEach(type -> heldBy(classes, type, true).forEach(open::add));
        Set<String> seen = new HashSet<>();
        while (!open.isEmpty()) {
            String type = open.remove();
            if (seen.add(type) && classes.authored().contains(type)) {
                heldBy(classes, type, false).forEach(open::add);
            }
        }
        return seen.contains("dev/knotwork/Ref");
    }

    private static Stream<String> heldBy(Classes classes, String type, boolean isStatic) {
        return Objects.requireNonNull(classes.model(type)).fields().stream()
                .filter(field -> field.flags().has(AccessFlag.STATIC) == isStatic)
                .map(field -> field.findAttribute(Attributes.signature())
                        .map(generic -> generic.signature())
                        .orElse(field.fieldType()))
                .flatMap(declared -> Classes.namedIn(declared.stringValue().replace('<', ';')).stream());
    }
}
