package dev.knotwork.guard.jdk;

import dev.knotwork.guard.inputs.CalendarPatch;
import dev.knotwork.guard.inputs.CatchPatch;
import dev.knotwork.guard.inputs.CenturyPatch;
import dev.knotwork.guard.inputs.ChancePatch;
import dev.knotwork.guard.inputs.HashPatch;
import dev.knotwork.guard.inputs.JarTablesPatch;
import dev.knotwork.guard.inputs.SourcePatch;
import dev.knotwork.guard.inputs.TraversalPatch;
import dev.knotwork.guard.inputs.WaitPatch;
import java.lang.classfile.ClassTransform;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change to some of the JDK's classes. What it adds may call the public classes of {@code guard.runtime}. */
public interface JdkPatch {
    /** The modules whose classes can be patched. All modules get the write checks. */
    List<String> MODULES = List.of(
            "java.base",
            "java.logging",
            "java.net.http",
            "java.sql",
            "java.xml",
            "java.desktop",
            "java.compiler",
            "java.datatransfer",
            "java.management",
            "java.naming",
            "java.prefs",
            "java.rmi",
            "java.scripting",
            "java.security.jgss",
            "java.security.sasl",
            "java.smartcardio",
            "java.sql.rowset",
            "java.xml.crypto",
            "jdk.charsets",
            "jdk.httpserver",
            "jdk.security.auth",
            "jdk.xml.dom",
            "jdk.zipfs");

    /** Every patch, in the order in which they are applied. The write checks are woven in after them. */
    static List<JdkPatch> all() {
        return List.of(
                new VmPatch(),
                new RoutesPatch(),
                new EffectsPatch(),
                new ClassStartsPatch(),
                new LoaderPatch(),
                new LateSettingsPatch(),
                new ThreadPatch(),
                new TasksPatch(),
                new ReflectionPatch(),
                new SourcePatch(),
                new JarTablesPatch(),
                new HashPatch(),
                new TraversalPatch(),
                new CalendarPatch(),
                new CenturyPatch(),
                new ChancePatch(),
                new CatchPatch(),
                new WaitPatch());
    }

    /**
     * Returns null to leave the class alone. It is called from several threads.
     *
     * @param className such as {@code java/util/TimeZone}
     */
    @Nullable
    ClassTransform transformOf(String className);

    /** The classes that it must patch and that a JDK is free to rename. A JDK that lacks one is refused. */
    default Set<String> internalClasses() {
        return Set.of();
    }
}
