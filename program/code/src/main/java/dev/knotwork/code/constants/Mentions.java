package dev.knotwork.code.constants;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the classes near a class refer to. Those are the authors', and for a library's class those of its package too. */
final class Mentions {
    /** @param users for each class, those that use one of its members */
    private record Index(Map<String, Set<String>> users, Set<String> members) {}

    private final Classes classes;

    @GuardedBy("this")
    private final Map<String, Index> ofPackages = new HashMap<>();

    @GuardedBy("this")
    private @Nullable Index ofAuthors;

    Mentions(Classes classes) {
        this.classes = classes;
    }

    List<String> usersOf(String type) {
        return near(type)
                .flatMap(index -> index.users.getOrDefault(type, Set.of()).stream())
                .filter(user -> !user.equals(type))
                .toList();
    }

    boolean isCalledNear(String type, String method) {
        return near(type).anyMatch(index -> index.members.contains(method));
    }

    private synchronized Stream<Index> near(String type) {
        if (ofAuthors == null) {
            ofAuthors = read(classes.authored());
        }
        if (classes.authored().contains(type)) {
            return Stream.of(ofAuthors);
        }
        return Stream.of(
                ofAuthors,
                ofPackages.computeIfAbsent(
                        Classes.packageOf(type),
                        name -> read(classes.inDomains(Set.of(Domain.of(type))).stream()
                                .filter(each -> Classes.packageOf(each).equals(name))
                                .toList())));
    }

    /** Whether a library's member only has the name of one of the JDK's, as a JSON generator's {@code writeObject} does. */
    private boolean isLibrarysOwn(MemberRefEntry member) {
        String owner = member.owner().asInternalName();
        return member.name().equalsString("writeObject")
                && classes.isBundled(owner)
                && !classes.ancestors(owner).contains("java/io/ObjectOutput");
    }

    private Index read(Collection<String> names) {
        Index index = new Index(new HashMap<>(), new HashSet<>());
        for (String name : names) {
            for (PoolEntry entry : ClassFile.of()
                    .parse(Objects.requireNonNull(classes.bytes(name)))
                    .constantPool()) {
                if (entry instanceof MemberRefEntry member) {
                    index.users
                            .computeIfAbsent(member.owner().asInternalName(), _ -> new TreeSet<>())
                            .add(name);
                    if (classes.authored().contains(name) || !isLibrarysOwn(member)) {
                        index.members.add(member.name().stringValue());
                    }
                }
            }
        }
        return index;
    }
}
