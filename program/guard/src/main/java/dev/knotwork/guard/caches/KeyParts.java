package dev.knotwork.guard.caches;

import dev.knotwork.guard.caches.Terms.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** The expressions that a key holds without loss. So {@code List.of(name, days / 30)} holds {@code days / 30}, but not {@code days}. */
final class KeyParts {
    private static final String TUPLES = "(java/util/(List.of|Map.entry|Arrays.asList|Optional.of(Nullable)?)"
            + "|(com/google/common|org/apache/commons|com/opengamma|io/vavr)/(.*/)?(ImmutableList|Pair|Triple|Tuple).of)\\(.*";
    private static final String JOINING = "makeConcatWithConstants";
    private static final String PRINTING =
            "java/lang/String.valueOf\\(.*|java/.*\\.toString\\(.?\\).*|.*\\.name\\(\\).*";

    private final Function<String, Optional<ClassNode>> classes;
    private final ExpressionChanges changes;
    private final List<Term> held = new ArrayList<>();

    KeyParts(Function<String, Optional<ClassNode>> classes, ExpressionChanges changes) {
        this.classes = classes;
        this.changes = changes;
    }

    void addWhole(Term key) {
        held.add(key);
    }

    /** What a helper with no branches returns, in terms of its arguments, if the key is a call of one. */
    Term withoutHelper(Term key) {
        List<Terms> bodies = key.maker() instanceof MethodInsnNode call && changes.isSteady(call)
                ? changes.methods().bodiesOf(call)
                : List.of();
        if (bodies.size() != 1) {
            return key;
        }
        Terms helper = bodies.getFirst().given(key.parts());
        return Arrays.stream(helper.method.instructions.toArray())
                .filter(each -> each.getOpcode() >= Opcodes.IFEQ && each.getOpcode() <= Opcodes.RETURN)
                .findFirst()
                .filter(end -> end.getOpcode() == Opcodes.ARETURN && helper.method.tryCatchBlocks.isEmpty())
                .flatMap(end -> helper.operandsOf(end).stream().findFirst())
                .orElse(key);
    }

    /** A {@code String.format} with only {@code %s} and {@code %d} holds what {@code +} would. */
    static Term asJoining(Term key) {
        if (!Terms.calls(key.maker(), "java/lang/String.format.*")
                || !(key.parts().get(key.parts().size() - 2).maker() instanceof LdcInsnNode format)) {
            return key;
        }
        String recipe = format.cst.toString().replaceAll("%[sd]", "\1");
        Term array = key.parts().getLast();
        List<Term> parts = array.parts().stream().skip(1).toList();
        if (array.maker() == null
                || array.maker().getOpcode() != Opcodes.ANEWARRAY
                || recipe.contains("%")
                || recipe.chars().filter(letter -> letter == 1).count() != parts.size()) {
            return key;
        }
        String descriptor = Type.getMethodDescriptor(
                key.type(), parts.stream().map(Term::type).toArray(Type[]::new));
        return new Term(
                JOINING + key.text(), new InvokeDynamicInsnNode(JOINING, descriptor, null, recipe), parts, key.type());
    }

    void add(Term key) {
        held.add(key);
        for (int i = 0; i < key.parts().size(); i++) {
            Term part = key.parts().get(i);
            if (keeps(key, i) && recipeOf(part).isEmpty()) {
                add(part);
            } else if (keeps(key, i)) {
                held.add(part); // Only a whole key is tested for a second reading.
            }
        }
    }

    /** The form of a text that joins several strings, which may contain its separators, or else nothing. */
    static String recipeOf(Term text) {
        long strings = text.parts().stream()
                .filter(part -> part.type().equals(Type.getType(String.class)) && !Terms.calls(part.maker(), PRINTING))
                .count();
        return (text.maker() instanceof InvokeDynamicInsnNode call && call.name.equals(JOINING) && strings > 1)
                ? call.bsmArgs[0].toString()
                : "";
    }

    static boolean readsTwoWays(String text, String recipe) {
        if (recipe.isEmpty()) {
            return false;
        }
        String form = Pattern.quote(recipe);
        Matcher longest = Pattern.compile(form.replace("\1", "\\E(.*)\\Q"), Pattern.DOTALL)
                .matcher(text);
        Matcher shortest = Pattern.compile(form.replace("\1", "\\E(.*?)\\Q"), Pattern.DOTALL)
                .matcher(text);
        return longest.matches()
                && shortest.matches()
                && IntStream.rangeClosed(1, longest.groupCount())
                        .anyMatch(part -> longest.end(part) != shortest.end(part));
    }

    private boolean keeps(Term whole, int part) {
        Type type = whole.parts().get(part).type();
        return switch (whole.maker()) {
            case null -> false;
            case MethodInsnNode call
            when call.name.equals("<init>") ->
                classes.apply(call.owner)
                        .filter(made -> KeyClasses.keeps(made, call, part, false)
                                || (KeyClasses.keeps(made, call, part, true) && changes.isQuietSince(call)))
                        .isPresent();
            case MethodInsnNode call -> Terms.calls(call, TUPLES) || (Terms.calls(call, PRINTING) && isValue(type));
            // With nothing between them, 1 and 11 read as 11 and 1 do.
            case InvokeDynamicInsnNode call ->
                call.name.equals(JOINING)
                        && !call.bsmArgs[0].toString().matches("(?s).*\1\\d*\1.*")
                        && isValue(Type.getArgumentTypes(call.desc)[part]);
            case AbstractInsnNode other ->
                List.of(Opcodes.ANEWARRAY, Opcodes.I2L, Opcodes.I2D).contains(other.getOpcode());
        };
    }

    private boolean isValue(Type type) {
        return KeyClasses.isValue(classes, type);
    }

    private boolean holds(Term term) {
        return held.stream().anyMatch(part -> changes.agree(part, term));
    }

    /** Whether equal keys mean equal values of it. An object that could have been changed since it was made does not count. */
    boolean decide(Term term) {
        AbstractInsnNode maker = term.maker();
        return holds(term)
                || (maker != null
                        && (maker.getOpcode() <= Opcodes.LDC
                                || maker.getOpcode() == Opcodes.GETSTATIC
                                || ((isValue(term.type()) || maker.getOpcode() == Opcodes.GETFIELD)
                                        && term.parts().stream().allMatch(this::decide)
                                        && changes.isSteady(maker))));
    }

    /** Whether the key decides all that these instructions take from the variables that were assigned elsewhere. */
    boolean decide(Terms code, int from, int to) {
        for (int i = from; i < to; i++) {
            AbstractInsnNode instruction = code.method.instructions.get(i);
            int variable = switch (instruction) {
                case VarInsnNode read when read.getOpcode() <= Opcodes.ALOAD -> read.var;
                case IincInsnNode step -> step.var;
                default -> -1;
            };
            if (variable >= 0
                    && code.variableAt(instruction, variable).insns.stream()
                            .map(code::indexOf)
                            .anyMatch(at -> at < from || at >= to)
                    && !decide(code.of(instruction))
                    && !leadsToPart(code, instruction)) {
                return false;
            }
        }
        return true;
    }

    private boolean leadsToPart(Terms code, AbstractInsnNode instruction) {
        List<AbstractInsnNode> users = code.usersOf(instruction);
        return holds(code.of(instruction))
                || (users.size() == 1
                        && !(users.getFirst() instanceof VarInsnNode)
                        && leadsToPart(code, users.getFirst()));
    }
}
