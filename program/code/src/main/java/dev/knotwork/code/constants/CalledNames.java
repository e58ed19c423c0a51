package dev.knotwork.code.constants;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names of the methods that a program can call. Those are named by the authors' classes, or by a class that these
 * lead to. The authors' strings count too, since they may be looked up by reflection.
 */
final class CalledNames {
    private final Classes classes;

    @GuardedBy("this")
    private @Nullable Set<String> names;

    CalledNames(Classes classes) {
        this.classes = classes;
    }

    /** The first answer reads all those classes. */
    synchronized boolean contains(String method) {
        if (names == null) {
            names = find();
        }
        return names.contains(method);
    }

    private Set<String> find() {
        Set<String> found = new HashSet<>();
        Set<String> seen = new HashSet<>(classes.authored());
        Queue<String> open = new ArrayDeque<>(seen);
        while (!open.isEmpty()) {
            String type = open.remove();
            byte[] file = Objects.requireNonNull(classes.bytes(type));
            for (PoolEntry entry : ClassFile.of().parse(file).constantPool()) {
                if (entry instanceof MemberRefEntry member && member.type().charAt(0) == '(') {
                    found.add(member.name().stringValue());
                } else if (entry instanceof StringEntry text
                        && classes.authored().contains(type)) {
                    found.add(text.stringValue());
                } else if (entry instanceof ClassEntry other
                        && seen.add(other.asInternalName())
                        && classes.isBundled(other.asInternalName())) {
                    open.add(other.asInternalName());
                }
            }
        }
        return found;
    }
}
