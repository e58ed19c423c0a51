package dev.knotwork.guard.caches;

import static dev.knotwork.guard.caches.CacheFields.CACHE;
import static dev.knotwork.guard.caches.CacheFields.withoutViews;

import dev.knotwork.guard.caches.Terms.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds where one method looks into a cache or fills one. Any map may be a cache's view. */
final class CacheCalls {
    enum Kind {
        LOOK,
        LOAD,
        PUT,
        REMOVAL,
        /** It gives a field a cache that may have another name too. */
        ALIAS
    }

    /**
     * @param field the one that it takes the cache from, such as {@code com.acme.Rates.CURVES}, or empty
     * @param isSound whether the key decides the value. For a look, whether a miss leads to the same as a hit.
     * @param loader equal for two that compute the same from a key
     * @param recipe see {@link KeyParts#recipeOf}
     */
    record Site(
            Kind kind,
            String type,
            String method,
            int line,
            String field,
            boolean isSound,
            Object loader,
            String recipe) {}

    private static final String MAP = "java/util/(concurrent/Concurrent)?Map";
    private static final String ANY = "(" + CACHE + "|" + MAP + ")";
    private static final String LOOKS = ANY + "\\.getIfPresent.*|" + MAP + "\\.get\\(.*";
    private static final String LOADS = ANY + "\\.(get|getAll|computeIfAbsent)\\(.*(Callable|Function);\\).*";

    private final Methods methods;
    private final CacheFields fields;
    private final ClassNode type;
    private final Terms code;
    private final List<Site> sites = new ArrayList<>();
    private int line = -1;
    private String recipe = "";
    private @Nullable AbstractInsnNode lastLook;
    private int placeOfLook;

    /** The look that fetches what has just been found or stored. */
    private @Nullable AbstractInsnNode certainLook;

    private CacheCalls(Methods methods, ClassNode type, MethodNode method) {
        this.methods = methods;
        fields = new CacheFields(methods);
        this.type = type;
        code = new Terms(type.name, method, List.of());
    }

    static List<Site> in(Methods methods, ClassNode type, MethodNode method) {
        if (Arrays.stream(method.instructions.toArray()).noneMatch(CacheCalls::isUse)) {
            return List.of();
        }
        CacheCalls calls = new CacheCalls(methods, type, method);
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof LineNumberNode number) {
                calls.line = number.line;
            } else if (isUse(instruction) && !calls.code.operandsOf(instruction).isEmpty()) {
                calls.read(instruction, calls.code.operandsOf(instruction));
            }
        }
        return calls.sites;
    }

    private static boolean isUse(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        return instruction instanceof FieldInsnNode field
                ? (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC) && field.desc.matches("L" + ANY + ";")
                : opcode == Opcodes.INVOKEINTERFACE && Terms.calls(instruction, ANY + "\\..*");
    }

    private void read(AbstractInsnNode use, List<Term> given) {
        String field = fields.fieldOf(given.getFirst());
        recipe = "";
        if (use instanceof FieldInsnNode assigned) {
            if (!assigned.desc.endsWith("LoadingCache;") && !fields.isBuiltForOneField(code, given.getLast())) {
                add(Kind.ALIAS, fields.nameOf(assigned), false, use);
            }
        } else if (Terms.calls(withoutViews(given.getFirst()).maker(), ".*/cache/\\w+\\.build.*")) {
            return; // It is this method's own.
        } else if (Terms.calls(use, LOOKS)) {
            lastLook = use;
            placeOfLook = sites.size();
            add(Kind.LOOK, field, use.equals(certainLook), use);
        } else if (Terms.calls(use, LOADS) && !(field.isEmpty() && Terms.calls(use, MAP + ".*"))) {
            KeyParts key = partsOf(given.getFirst(), use);
            if (!Terms.calls(use, ".*\\.getAll.*")) {
                addKey(key, given.get(1), () -> isDecided(given.getLast(), key));
            }
            var _ = completesLook(use, given, key, code.of(use));
            add(Kind.LOAD, field, isDecided(given.getLast(), key), identityOf(given.getLast(), given.get(1)));
        } else if (Terms.calls(use, ".*\\.put.*")) {
            AbstractInsnNode look = Objects.requireNonNullElse(lastLook, use);
            KeyParts key = partsOf(given.getFirst(), look);
            addKey(key, given.get(1), () -> key.decide(code, code.indexOf(look), code.indexOf(use)));
            add(Kind.PUT, field, completesLook(use, given, key, given.getLast()), use);
        } else if (Terms.calls(use, field.isEmpty() ? ".*\\.invalidate.*" : ".*\\.(invalidate|remove|clear).*")) {
            add(Kind.REMOVAL, field, false, use);
        }
    }

    private void add(Kind kind, String field, boolean isSound, Object loader) {
        sites.add(new Site(kind, type.name.replace('/', '.'), code.method.name, line, field, isSound, loader, recipe));
    }

    /** The object that a cache belongs to is the same for all of its keys. */
    private KeyParts partsOf(Term cache, AbstractInsnNode use) {
        KeyParts parts = new KeyParts(methods.classes, new ExpressionChanges(methods, code, use));
        parts.add(cache);
        withoutViews(cache).parts().forEach(parts::add);
        return parts;
    }

    /** A key's parts matter only if its whole value is not enough. */
    private void addKey(KeyParts parts, Term key, BooleanSupplier isEnough) {
        parts.addWhole(key);
        if (!isEnough.getAsBoolean()) {
            Term made = KeyParts.asJoining(parts.withoutHelper(key));
            parts.add(key);
            parts.add(made);
            recipe = KeyParts.recipeOf(made);
        }
    }

    private boolean isDecided(Term loader, KeyParts key) {
        if (!(loader.maker() instanceof InvokeDynamicInsnNode)
                && !Terms.calls(loader.maker(), ".*\\$\\d+\\.<init>.*")) {
            return key.decide(loader);
        }
        return loader.parts().stream().allMatch(key::decide)
                || bodyOf(loader)
                        .filter(body ->
                                key.decide(new Terms(type.name, body, loader.parts()), 0, body.instructions.size()))
                        .isPresent();
    }

    private Optional<MethodNode> bodyOf(Term loader) {
        return loader.maker() instanceof InvokeDynamicInsnNode lambda
                        && lambda.bsmArgs.length > 1
                        && lambda.bsmArgs[1] instanceof Handle body
                        && body.getName().startsWith("lambda$")
                ? KeyClasses.method(type, body.getName(), body.getDesc())
                : Optional.empty();
    }

    private Object identityOf(Term loader, Term key) {
        if (!loader.parts().stream().allMatch(part -> part.text().equals(key.text()))) {
            return new Object();
        }
        return bodyOf(loader)
                .map(body ->
                        from(body.instructions.getFirst()).map(Terms::textOf).toList())
                .orElse(List.of(loader.maker() == null ? loader.text() : Terms.textOf(loader.maker())));
    }

    /** Whether this stores what the last look has missed, and the key decides all that happens between the two. */
    private boolean completesLook(AbstractInsnNode store, List<Term> given, KeyParts key, Term value) {
        AbstractInsnNode look = lastLook;
        if (look == null
                || !textsOf(code.operandsOf(look)).equals(textsOf(given.subList(0, 2)))
                || !code.operandsOf(look).stream().allMatch(key::decide)
                || !key.decide(code, code.indexOf(look), code.indexOf(store))
                || !hidesMiss(look, store, value)) {
            return false;
        }
        certainLook = from(store.getNext())
                .filter(each -> each instanceof JumpInsnNode || (Terms.calls(each, ".*") && !key.decide(code.of(each))))
                .findFirst()
                .filter(again -> textsOf(code.operandsOf(again)).equals(textsOf(given.subList(0, 2))))
                .filter(again -> !isEnteredBetween(look, again))
                .orElse(null);
        Site site = sites.get(placeOfLook);
        sites.set(
                placeOfLook,
                new Site(Kind.LOOK, site.type, site.method, site.line, site.field, true, site.loader, site.recipe));
        return true;
    }

    /** Whether the new value takes the place of the one that was looked for, in its variable or as the result, or neither is kept. */
    private boolean hidesMiss(AbstractInsnNode look, AbstractInsnNode store, Term value) {
        int found = next(look) instanceof VarInsnNode kept && kept.getOpcode() == Opcodes.ASTORE ? kept.var : -1;
        List<AbstractInsnNode> between =
                from(look).takeWhile(each -> !each.equals(store)).toList();
        AbstractInsnNode after = next(next(store).getOpcode() == Opcodes.ASTORE ? next(store) : store);
        Optional<AbstractInsnNode> onHit = between.stream()
                .filter(each -> each instanceof JumpInsnNode)
                .findFirst()
                .filter(test -> code.operandsOf(test).equals(List.of(code.of(look))))
                .map(test -> next(test.getOpcode() == Opcodes.IFNONNULL ? ((JumpInsnNode) test).label : test));
        if (onHit.isEmpty() || !onHit.get().equals(after)) {
            return onHit.isPresent() && returns(onHit.get(), code.of(look)) && returns(after, value);
        }
        boolean leavesTrace = from(after)
                .anyMatch(each -> each instanceof VarInsnNode read
                        && read.getOpcode() <= Opcodes.ALOAD
                        && read.var != found
                        && code.variableAt(read, read.var).insns.stream().anyMatch(between::contains));
        if (leavesTrace || found < 0) {
            return !leavesTrace && next(look) instanceof JumpInsnNode;
        }
        return (next(store) instanceof VarInsnNode kept && kept.getOpcode() == Opcodes.ASTORE)
                ? kept.var == found && code.of(kept).equals(value)
                : code.valueAt(store, found).equals(value);
    }

    private boolean isEnteredBetween(AbstractInsnNode first, AbstractInsnNode last) {
        return from(code.method.instructions.getFirst())
                .takeWhile(each -> !each.equals(first))
                .anyMatch(each -> each instanceof JumpInsnNode jump
                        && code.indexOf(jump.label) > code.indexOf(first)
                        && code.indexOf(jump.label) < code.indexOf(last));
    }

    private boolean returns(AbstractInsnNode start, Term value) {
        return from(start)
                .filter(each -> each.getOpcode() >= Opcodes.IFEQ && each.getOpcode() <= Opcodes.RETURN)
                .limit(1)
                .anyMatch(end -> end.getOpcode() >= Opcodes.IRETURN
                        && code.operandsOf(end).equals(List.of(value)));
    }

    private static AbstractInsnNode next(AbstractInsnNode instruction) {
        return from(instruction.getNext())
                .filter(each ->
                        !List.of(Opcodes.CHECKCAST, Opcodes.POP, Opcodes.DUP).contains(each.getOpcode()))
                .findFirst()
                .orElse(instruction);
    }

    private static Stream<AbstractInsnNode> from(@Nullable AbstractInsnNode first) {
        return Stream.iterate(first, Objects::nonNull, AbstractInsnNode::getNext)
                .filter(each -> each.getOpcode() >= 0);
    }

    private static List<String> textsOf(List<Term> terms) {
        return terms.stream().map(Term::text).toList();
    }
}
