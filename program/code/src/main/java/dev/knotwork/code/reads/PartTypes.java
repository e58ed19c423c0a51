package dev.knotwork.code.reads;

import dev.knotwork.code.library.Classes;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * The classes of the objects in a value that can change, or that lead to one that can.
 *
 * @param own those of the bundle, none of which is a collection
 * @param supertypes those, the JDK's and the API's, and all that they extend
 */
record PartTypes(List<String> own, Set<String> supertypes, Classes classes) {
    /** @param names internal ones, or descriptors for arrays */
    static PartTypes of(Set<String> names, Classes classes) {
        List<String> own = names.stream().filter(classes::isBundled).toList();
        return new PartTypes(
                own,
                names.stream()
                        .filter(name -> !name.startsWith("["))
                        .flatMap(name -> classes.ancestors(name).stream())
                        .collect(Collectors.toSet()),
                classes);
    }

    /** Whether a reference of this type can be a part, or a view or an iterator of one. */
    boolean mayBe(Type type) {
        if (type.getSort() != Type.OBJECT) {
            return type.getSort() == Type.ARRAY;
        }
        String name = type.getInternalName();
        // A container, or a view or a stream of one, may have any of the JDK's interfaces.
        return supertypes.contains(name)
                || name.startsWith("java/util/")
                || name.equals("java/lang/Object")
                || (!classes.isBundled(name) && classes.header(name).is(Opcodes.ACC_INTERFACE));
    }
}
