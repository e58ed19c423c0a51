package dev.knotwork.guard.jdk;

import java.lang.classfile.ClassTransform;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to some of the JDK's classes. What it adds may call the public classes of {@code guard.runtime}. */
public interface JdkPatch {
    /** The modules whose classes can be patched. */
    List<String> MODULES = List.of("java.base", "java.logging", "java.sql", "java.xml", "java.desktop");

    /** Every patch, in the order in which they are applied. The write checks are woven in after them. */
    static List<JdkPatch> all() {
        return List.of(new VmPatch());
    }

    /**
     * Returns null to leave the class alone. It is called from several threads.
     *
     * @param className such as {@code java/util/TimeZone}
     */
    @Nullable
    ClassTransform transformOf(String className);
}
