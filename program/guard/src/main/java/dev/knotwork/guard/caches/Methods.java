package dev.knotwork.guard.caches;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the code that a call may run. Any thread may use it. */
final class Methods {
    /** Stands among a method's classes for a lambda that implements it. */
    private static final String LAMBDA = "";

    final Function<String, Optional<ClassNode>> classes;

    private final Supplier<? extends Collection<String>> authored;
    private @Nullable Map<String, Set<String>> declarers;

    Methods(Function<String, Optional<ClassNode>> classes, Supplier<? extends Collection<String>> authored) {
        this.classes = classes;
        this.authored = authored;
    }

    /** The method that it names and those of the authors that may override it, or nothing if they cannot be read. */
    List<Terms> bodiesOf(MethodInsnNode call) {
        Optional<ClassNode> owner = classes.apply(call.owner);
        if (owner.isEmpty()) {
            return List.of();
        }
        Set<String> types = new HashSet<>(Set.of(call.owner));
        if ((call.getOpcode() == Opcodes.INVOKEVIRTUAL || call.getOpcode() == Opcodes.INVOKEINTERFACE)
                && (owner.get().access & Opcodes.ACC_FINAL) == 0) {
            if ((owner.get().access & Opcodes.ACC_ABSTRACT) != 0
                    && !authored.get().contains(call.owner)) {
                return List.of();
            }
            types.addAll(declarers().getOrDefault(call.name + call.desc, Set.of()));
        }
        return types.contains(LAMBDA) && call.itf
                ? List.of()
                : types.stream().flatMap(type -> inherited(type, call)).toList();
    }

    private Stream<Terms> inherited(String type, MethodInsnNode call) {
        return classes.apply(type).stream()
                .flatMap(named -> KeyClasses.method(named, call.name, call.desc)
                        .map(method -> method.instructions.size() == 0
                                ? Stream.<Terms>of()
                                : Stream.of(new Terms(type, method, List.of())))
                        .orElseGet(() -> Stream.concat(Stream.of(named.superName), named.interfaces.stream())
                                .flatMap(above -> inherited(above, call))));
    }

    private synchronized Map<String, Set<String>> declarers() {
        if (declarers == null) {
            Map<String, Set<String>> found = new HashMap<>();
            Function<String, Set<String>> of = method -> found.computeIfAbsent(method, _ -> new HashSet<>());
            for (String type : authored.get()) {
                classes.apply(type).stream()
                        .flatMap(named -> named.methods.stream())
                        .forEach(method -> {
                            of.apply(method.name + method.desc).add(type);
                            for (AbstractInsnNode instruction : method.instructions) {
                                if (instruction instanceof InvokeDynamicInsnNode lambda
                                        && lambda.bsm.getOwner().endsWith("LambdaMetafactory")) {
                                    of.apply(lambda.name + lambda.bsmArgs[0]).add(LAMBDA);
                                }
                            }
                        });
            }
            declarers = found;
        }
        return declarers;
    }
}
