package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.library.Classes;
import dev.knotwork.values.Key;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * A class as reflection can see it.
 *
 * @param digest of all of it but its debug information
 * @param mentioned the classes in its descriptors, generic signatures and annotations
 */
public record WholeClass(Key digest, Set<String> mentioned) {
    private static final ClassFile WITHOUT_DEBUG_INFORMATION = ClassFile.of(
            ClassFile.ConstantPoolSharingOption.NEW_POOL,
            ClassFile.DebugElementsOption.DROP_DEBUG,
            ClassFile.LineNumbersOption.DROP_LINE_NUMBERS,
            ClassFile.StackMapsOption.DROP_STACK_MAPS);

    static WholeClass of(Classes classes, String name) {
        byte[] bare = WITHOUT_DEBUG_INFORMATION.transformClass(
                WITHOUT_DEBUG_INFORMATION.parse(Objects.requireNonNull(classes.bytes(name))),
                ClassTransform.transformingMethods(
                        MethodTransform.transformingCode((code, element) -> code.with(element))
                                .andThen(WholeClass::withoutAtOnce)));
        Set<String> mentioned = new TreeSet<>();
        for (PoolEntry entry : ClassFile.of().parse(bare).constantPool()) {
            if (entry instanceof Utf8Entry text) {
                mentioned.addAll(Classes.namedIn(text.stringValue()));
            }
        }
        return new WholeClass(Key.ofContent(bare), mentioned);
    }

    /** That element of {@code @Knot} must change no key. */
    private static void withoutAtOnce(MethodBuilder method, MethodElement element) {
        if (element instanceof RuntimeVisibleAnnotationsAttribute all
                && all.annotations().stream().anyMatch(each -> !each.equals(withoutAtOnce(each)))) {
            method.with(RuntimeVisibleAnnotationsAttribute.of(
                    all.annotations().stream().map(WholeClass::withoutAtOnce).toList()));
        } else {
            method.with(element);
        }
    }

    private static Annotation withoutAtOnce(Annotation annotation) {
        List<AnnotationElement> kept = annotation.elements().stream()
                .filter(element -> !(annotation.className().equalsString(Header.KNOT)
                        && element.name().equalsString(Classes.AT_ONCE)))
                .toList();
        return kept.size() == annotation.elements().size() ? annotation : Annotation.of(annotation.className(), kept);
    }
}
