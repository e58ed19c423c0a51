package dev.knotwork.code.reach;

import dev.knotwork.code.library.Classes;
import dev.knotwork.values.Key;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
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
                ClassTransform.transformingMethodBodies((code, element) -> code.with(element)));
        Set<String> mentioned = new TreeSet<>();
        for (PoolEntry entry : ClassFile.of().parse(bare).constantPool()) {
            if (entry instanceof Utf8Entry text) {
                mentioned.addAll(Classes.namedIn(text.stringValue()));
            }
        }
        return new WholeClass(Key.ofContent(bare), mentioned);
    }
}
