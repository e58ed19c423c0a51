package dev.knotwork.guard.caches;

import dev.knotwork.guard.caches.Terms.Term;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Tells which field a cache is taken from, and whether a field is the only one that its cache was built for. */
record CacheFields(Methods methods) {
    static final String CACHE = "com/(google/common|github/benmanes/caffeine)/cache/\\w*Cache";

    private static final int DEEPEST_FACTORY = 8;

    static Term withoutViews(Term cache) {
        return Terms.calls(cache.maker(), CACHE + "\\.(asMap|synchronous).*")
                ? withoutViews(cache.parts().getFirst())
                : cache;
    }

    /** Such as {@code com.acme.Rates.CURVES}, or empty unless it is read there or by a plain getter. */
    String fieldOf(Term cache) {
        return switch (withoutViews(cache).maker()) {
            case FieldInsnNode field -> nameOf(field);
            case MethodInsnNode call when call.desc.matches("\\(\\)L" + CACHE + ";") -> fieldBehind(call);
            case null, default -> "";
        };
    }

    private String fieldBehind(MethodInsnNode getter) {
        List<AbstractInsnNode> steps = methods.bodiesOf(getter).stream()
                .flatMap(body -> Arrays.stream(body.method.instructions.toArray()))
                .filter(step -> step.getOpcode() >= 0)
                .toList();
        List<Integer> plain = getter.getOpcode() == Opcodes.INVOKESTATIC
                ? List.of(Opcodes.GETSTATIC, Opcodes.ARETURN)
                : List.of(Opcodes.ALOAD, Opcodes.GETFIELD, Opcodes.ARETURN);
        return steps.stream().map(AbstractInsnNode::getOpcode).toList().equals(plain)
                ? nameOf((FieldInsnNode) steps.get(steps.size() - 2))
                : "";
    }

    String nameOf(FieldInsnNode field) {
        return declarers(field.owner, field.name)
                        .findFirst()
                        .orElse(field.owner)
                        .replace('/', '.') + "." + field.name;
    }

    private Stream<String> declarers(String owner, String field) {
        return methods.classes.apply(owner).stream()
                .flatMap(named -> named.fields.stream().anyMatch(each -> each.name.equals(field))
                        ? Stream.of(owner)
                        : Stream.concat(named.interfaces.stream(), Stream.ofNullable(named.superName))
                                .flatMap(above -> declarers(above, field)));
    }

    /** Whether a method or its factory has just built this cache, with no loader of its own, and gives it to one field. */
    boolean isBuiltForOneField(Terms code, Term cache) {
        return isBuilt(code, withoutViews(cache), 0);
    }

    private boolean isBuilt(Terms code, Term cache, int depth) {
        if (cache.maker() != null && cache.maker().getOpcode() == Opcodes.ACONST_NULL) {
            return true;
        }
        long fields = Stream.concat(givenTo(code, Opcodes.PUTFIELD), givenTo(code, Opcodes.PUTSTATIC))
                .filter(cache::equals)
                .count();
        if (fields > (depth == 0 ? 1 : 0)
                || depth > DEEPEST_FACTORY
                || !(cache.maker() instanceof MethodInsnNode call)) {
            return false;
        } else if (Terms.calls(call, ".*/cache/(Caffeine|CacheBuilder)\\.build.*")) {
            return call.desc.startsWith("()");
        }
        List<Terms> factories = methods.bodiesOf(call);
        return !call.name.equals("<init>")
                && !factories.isEmpty()
                && factories.stream()
                        .allMatch(factory ->
                                givenTo(factory, Opcodes.ARETURN).allMatch(made -> isBuilt(factory, made, depth + 1)));
    }

    private static Stream<Term> givenTo(Terms code, int opcode) {
        return Arrays.stream(code.method.instructions.toArray())
                .filter(instruction -> instruction.getOpcode() == opcode)
                .flatMap(instruction ->
                        code.operandsOf(instruction).reversed().stream().limit(1))
                .map(CacheFields::withoutViews);
    }
}
