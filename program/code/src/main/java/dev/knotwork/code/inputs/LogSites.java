package dev.knotwork.code.inputs;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.RETURN;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Makes a class report each object by which it could get a log's lines back, for {@link KeptLogs} to judge. */
final class LogSites {
    /** A class that has none of these in its constants needs no change. */
    static final List<String> SIGNS = List.of("java/util/logging/", "qos/logback/", "/log4j/");

    /** The types by which a logger calls the program with a line. */
    private static final Pattern PART = Pattern.compile(
            "(java/util/logging|.*qos/logback|.*/log4j)/(.*/)?\\w*(Handler|Formatter|Filter|Appender|Layout|Encoder)(Base)?");

    /** The calls that say where a handler or an appender writes. */
    private static final Pattern TARGETING = Pattern.compile(
            "(java/util/logging/StreamHandler\\.<init>|.*/log4j/WriterAppender\\.<init>|.*\\.setOutputStream"
                    + "|.*/log4j/.*\\.set(Target|Writer))\\((L[^;]*Layout;)?Ljava/io/(OutputStream|Writer);(L[^;]*Formatter;)?\\).*");

    /** The write barrier does not see what only a logger holds. */
    private static final Pattern GETTER = Pattern.compile(
            "get(Handlers|Appenders?|Formatter|Filter|Layout|Encoder|OutputStream|CopyOfAttachedFiltersList)");

    /** What these give can be gone through only once, so they are called once more for the report. */
    private static final Pattern ITERATING =
            Pattern.compile("(iteratorForAppenders|getAllAppenders)\\(\\)Ljava/util/\\w+;");

    /** Logback's own appenders that keep lines, and the members that give them out. */
    private static final Pattern COLLECTED =
            Pattern.compile(".*qos/logback/core/read/(ListAppender\\.list|CyclicBufferAppender\\.get)");

    private LogSites() {}

    static void weave(ClassNode type, MethodNode method) {
        boolean isPart = Stream.concat(Stream.ofNullable(type.superName), type.interfaces.stream())
                .anyMatch(PART.asMatchPredicate());
        InsnList code = method.instructions;
        int before = code.size();
        for (AbstractInsnNode each : code.toArray()) {
            if (each.getOpcode() == RETURN && isPart && method.name.equals("<init>")) {
                code.insertBefore(each, report(new VarInsnNode(ALOAD, 0)));
            } else if (each instanceof InvokeDynamicInsnNode lambda
                    && PART.matcher(Type.getReturnType(lambda.desc).getInternalName())
                            .matches()) {
                code.insert(each, report(new InsnNode(DUP)));
            } else if (each instanceof MethodInsnNode call && isTargeting(call, isPart)) {
                code.insertBefore(
                        each,
                        call.desc.contains("Formatter;)")
                                ? report(new InsnNode(DUP2), new InsnNode(POP))
                                : report(new InsnNode(DUP)));
            } else if (each instanceof MethodInsnNode call && givesParts(call)) {
                code.insert(each, report(new InsnNode(DUP)));
            } else if (each instanceof MethodInsnNode call
                    && ITERATING.matcher(call.name + call.desc).matches()) {
                code.insertBefore(each, report(new InsnNode(DUP), call.clone(Map.of())));
            } else if (givesLines(each)) {
                code.insertBefore(each, report(new LdcInsnNode("lines")));
            }
        }
        method.maxStack += code.size() == before ? 0 : 2;
    }

    private static boolean isTargeting(MethodInsnNode call, boolean inPart) {
        return (inPart || SIGNS.stream().anyMatch(call.owner::contains))
                && TARGETING.matcher(call.owner + "." + call.name + call.desc).matches();
    }

    private static boolean givesParts(MethodInsnNode call) {
        return SIGNS.stream().anyMatch(call.owner::contains)
                && GETTER.matcher(call.name).matches()
                && Type.getReturnType(call.desc).getSort() >= Type.ARRAY;
    }

    private static boolean givesLines(AbstractInsnNode each) {
        return switch (each) {
            case FieldInsnNode read ->
                read.getOpcode() == GETFIELD
                        && COLLECTED.matcher(read.owner + "." + read.name).matches();
            case MethodInsnNode call ->
                COLLECTED.matcher(call.owner + "." + call.name).matches();
            default -> false;
        };
    }

    private static InsnList report(AbstractInsnNode... pushing) {
        InsnList report = new InsnList();
        Stream.of(pushing).forEach(report::add);
        report.add(new MethodInsnNode(INVOKESTATIC, ReadingSites.READINGS, "inLog", "(Ljava/lang/Object;)V"));
        return report;
    }
}
