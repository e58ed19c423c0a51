package dev.knotwork.code.explain;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.inputs.VisibleReadings;
import dev.knotwork.code.reach.VisibleChanges;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** What the methods of one class do, line by line. */
final class CompiledClass {
    /** An instruction that calls a method, makes a lambda of one, or uses a field. */
    record Named(AbstractInsnNode step, Symbol member) {
        boolean isReference() {
            return step instanceof InvokeDynamicInsnNode;
        }
    }

    private final ClassNode type = new ClassNode();
    private final List<VisibleReadings.Site> readings;

    CompiledClass(byte[] bytes) {
        new ClassReader(bytes).accept(type, ClassReader.SKIP_FRAMES);
        readings = VisibleReadings.in(bytes);
    }

    private MethodNode codeOf(Symbol method) {
        return type.methods.stream()
                .filter(each -> method.selector().equals(each.name + each.desc))
                .findFirst()
                .orElseThrow();
    }

    Stream<VisibleReadings.Site> readingsIn(Symbol method) {
        return readings.stream().filter(site -> site.method().equals(method.selector()));
    }

    List<VisibleChanges.Change> changesIn(Symbol method) {
        return VisibleChanges.in(type.name, codeOf(method));
    }

    Stream<Named> membersNamedBy(Symbol method) {
        return Arrays.stream(codeOf(method).instructions.toArray())
                .flatMap(step -> membersOf(step).map(member -> new Named(step, member)));
    }

    private static Stream<Symbol> membersOf(AbstractInsnNode step) {
        return switch (step) {
            case MethodInsnNode call -> Stream.of(new Symbol(call.owner, call.name, call.desc));
            case FieldInsnNode field -> Stream.of(new Symbol(field.owner, field.name, field.desc));
            case InvokeDynamicInsnNode site
            when site.bsmArgs.length > 1 && site.bsmArgs[1] instanceof Handle target ->
                Stream.of(new Symbol(target.getOwner(), target.getName(), target.getDesc()));
            default -> Stream.empty();
        };
    }

    /** It is 0 in a class that has no line numbers. */
    static int lineOf(AbstractInsnNode step) {
        for (AbstractInsnNode before = step; before != null; before = before.getPrevious()) {
            if (before instanceof LineNumberNode number) {
                return number.line;
            }
        }
        return 0;
    }

    /** As in {@code "at Model.rate(Model.java:12)"}. */
    String placeOf(Symbol method, int line) {
        return "at "
                + new StackTraceElement(
                        type.name.replace('/', '.'), method.name(), type.sourceFile, line > 0 ? line : -1);
    }
}
