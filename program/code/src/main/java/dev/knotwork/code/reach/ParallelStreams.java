package dev.knotwork.code.reach;

import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.regex.Pattern;

/** Whether a program may cut a container for a parallel stream, so that its copies must be cut as their originals are. */
public final class ParallelStreams {
    private static final Set<String> METHODS = Set.of("parallel", "parallelStream", "trySplit");
    private static final Pattern HOLDS_NO_CONTAINER =
            Pattern.compile("\\[*(.|Ljava/lang/(String|Integer|Long|Double|Boolean);)");
    private static final Map<Catalog, Boolean> KNOWN = Collections.synchronizedMap(new WeakHashMap<>());

    private ParallelStreams() {}

    /** Whether a result that was saved while the program had none may lack something. */
    public static boolean decideResultOf(MethodModel function, Catalog catalog) {
        return !HOLDS_NO_CONTAINER
                        .matcher(function.methodTypeSymbol().returnType().descriptorString())
                        .matches()
                && mayBeUsedIn(catalog);
    }

    public static boolean mayBeUsedIn(Catalog catalog) {
        Boolean known = KNOWN.get(catalog);
        if (known == null) {
            known = search(catalog);
            KNOWN.put(catalog, known);
        }
        return known;
    }

    /** A large library's code is not read, so it is taken to have one. */
    private static boolean search(Catalog catalog) {
        Classes classes = catalog.classes;
        Set<String> seen = new HashSet<>(classes.authored());
        Queue<String> open = new ArrayDeque<>(seen);
        while (!open.isEmpty()) {
            for (PoolEntry entry : ClassFile.of()
                    .parse(Objects.requireNonNull(classes.bytes(open.remove())))
                    .constantPool()) {
                if (entry instanceof MemberRefEntry member) {
                    String owner = member.owner().asInternalName();
                    if (METHODS.contains(member.name().stringValue())
                            || owner.equals("java/util/stream/StreamSupport")
                            || catalog.isOpaque(owner)) {
                        return true;
                    }
                    if (seen.add(owner) && classes.isBundled(owner)) {
                        open.add(owner);
                    }
                }
            }
        }
        return false;
    }
}
