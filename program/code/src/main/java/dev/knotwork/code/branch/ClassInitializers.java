package dev.knotwork.code.branch;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.code.library.Classes;
import dev.knotwork.guard.runtime.Initializers;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Which of a program's initializers the first use of a class runs, and whether they have run. */
public final class ClassInitializers {
    private final Classes classes;
    private final ClassLoader loader;
    private final Set<String> started = ConcurrentHashMap.newKeySet();

    public ClassInitializers(Classes classes, ClassLoader loader) {
        this.classes = classes;
        this.loader = loader;
    }

    /** The classes that have them. All names are internal ones. */
    public List<String> runBy(String used) {
        return classes.ancestors(used).stream()
                .filter(classes::isBundled)
                .filter(type -> isRun(Objects.requireNonNull(classes.model(type)), type.equals(used)))
                .toList();
    }

    /** An interface is started with its subtypes only if it has code for their objects. */
    private static boolean isRun(ClassModel type, boolean isUsed) {
        List<MethodModel> methods = type.methods();
        return methods.stream().anyMatch(method -> method.methodName().equalsString(CLASS_INIT_NAME))
                && (isUsed
                        || !type.flags().has(AccessFlag.INTERFACE)
                        || methods.stream()
                                .anyMatch(method -> !method.flags().has(AccessFlag.ABSTRACT)
                                        && !method.flags().has(AccessFlag.STATIC)));
    }

    /** @param className as in {@link Class#getName} */
    public boolean haveRunFor(String className) {
        if (started.contains(className)) {
            return true;
        }
        String used = className.replace('.', '/');
        boolean have =
                !classes.isBundled(used) || hasRun(used) || runBy(used).stream().allMatch(this::hasRun);
        if (have) {
            started.add(className);
        }
        return have;
    }

    private boolean hasRun(String type) {
        try {
            return Initializers.hasFinished(Class.forName(type.replace('/', '.'), false, loader));
        } catch (ClassNotFoundException | LinkageError useFailsFirst) {
            return true;
        }
    }
}
