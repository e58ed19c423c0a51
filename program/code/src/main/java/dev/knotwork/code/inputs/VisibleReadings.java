package dev.knotwork.code.inputs;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Finds, without running it, where a class reads a clock for more than a log, or draws with no seed. */
public final class VisibleReadings {
    /**
     * @param method its name and descriptor
     * @param line 0 if the class has no line numbers
     * @param deed the words for {@link Outside#refusal}
     */
    public record Site(String method, int line, Use use, String deed) {}

    private static final Pattern CLOCKS = Pattern.compile("java/lang/System\\.(nanoTime|currentTimeMillis)\\(.*");

    private static final Pattern DATES =
            Pattern.compile("java/time/[\\w/]+\\.now\\((Ljava/time/ZoneId;)?\\).*|java/util/Date\\.<init>\\(\\)V");

    private static final Pattern DRAWS = Pattern.compile(String.join(
            "|",
            "java/lang/(Strict)?Math\\.random\\(.*",
            "java/util/(UUID\\.randomUUID|concurrent/ThreadLocalRandom\\.current)\\(.*",
            "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)V"));

    /** Making one is allowed, so it counts only in a class that never sets a seed. */
    private static final Pattern GENERATORS = Pattern.compile(
            "java/(util/(Splittable)?Random|security/SecureRandom)\\.<init>\\(\\)V|java/util/random/.*\\.(getDefault|of)\\(.*Generator;");

    private VisibleReadings() {}

    /** @param bytes a class file as it was compiled */
    public static List<Site> in(byte[] bytes) {
        ClassNode type = new ClassNode();
        new ClassReader(bytes).accept(type, ClassReader.SKIP_FRAMES);
        boolean seeds =
                type.methods.stream().flatMap(ReadingSites::calls).anyMatch(call -> call.name.equals("setSeed"));
        List<Site> sites = new ArrayList<>();
        for (MethodNode method : type.methods) {
            List<AbstractInsnNode> escaping = ClockFlow.escapingIn(type.name, method);
            String name = method.name + method.desc;
            int line = 0;
            for (AbstractInsnNode step : method.instructions) {
                line = step instanceof LineNumberNode number ? number.line : line;
                String called = ClockFlow.isReading(step) && !escaping.contains(step) ? "" : calledBy(step);
                if (CLOCKS.matcher(called).matches()
                        || (escaping.contains(step)
                                && ClockFlow.CACHE_TIMES.matcher(called).matches())) {
                    sites.add(new Site(name, line, Use.CLOCK, Clocks.READS_CLOCK));
                } else if (DATES.matcher(called).matches()) {
                    sites.add(new Site(name, line, Use.CLOCK, Clocks.READS_DATE));
                } else if (DRAWS.matcher(called).matches()
                        || (!seeds && GENERATORS.matcher(called).matches())) {
                    sites.add(new Site(name, line, Use.CHANCE, Clocks.DRAWS));
                }
            }
        }
        return sites;
    }

    /** The method that an instruction calls or refers to, or else nothing. */
    private static String calledBy(AbstractInsnNode step) {
        return switch (step) {
            case MethodInsnNode call -> call.owner + "." + call.name + call.desc;
            case InvokeDynamicInsnNode site
            when site.bsmArgs.length > 1 && site.bsmArgs[1] instanceof Handle target ->
                target.getOwner() + "." + target.getName() + target.getDesc();
            default -> "";
        };
    }
}
