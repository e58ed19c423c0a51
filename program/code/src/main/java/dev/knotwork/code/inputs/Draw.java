package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Symbol;
import java.util.regex.Pattern;

/** A use of chance, after which a result may differ if it is made again. The later kinds are surer to show in it. */
public enum Draw {
    NONE,
    /** A reading of a clock, which mostly ends in a log. */
    CLOCK,
    /** An unseeded random number, or the like. */
    RANDOM;

    private static final Pattern CHANCE = Pattern.compile(String.join(
            "|",
            "java/lang/((Strict)?Math\\.random|ProcessHandle\\.pid).*",
            "java/security/SecureRandom\\..*",
            "java/util/(Splittable)?Random\\.<init>\\(\\)V",
            "java/util/(UUID\\.randomUUID|concurrent/ThreadLocalRandom\\.current).*",
            "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)V",
            "java/util/random/.*\\.(getDefault\\(|create\\(\\)).*",
            "java/util/random/.*Generator\\.of\\(.*",
            "javax?/(security|crypto)/Key(Pair)?Generator\\.gen.*"));

    /** @param isOwn whether the authors wrote the caller. Libraries take identity hash codes for their tables. */
    static Draw ofCall(Symbol call, boolean isOwn) {
        if (call.owner().equals("java/lang/System")) {
            return switch (call.name()) {
                case ClockFlow.STOPWATCH, "nanoTime" -> CLOCK;
                case "identityHashCode" -> isOwn ? RANDOM : NONE;
                default -> NONE;
            };
        }
        return call.owner().startsWith("java")
                        && CHANCE.matcher(call.toString()).matches()
                ? RANDOM
                : NONE;
    }

    /** A function may use a generator in a static field only if it has no seed. */
    static Draw ofStaticField(String descriptor) {
        return switch (descriptor) {
            case "Ljava/util/Random;",
                    "Ljava/util/SplittableRandom;",
                    "Ljava/security/SecureRandom;",
                    "Ljava/util/random/RandomGenerator;" -> RANDOM;
            default -> NONE;
        };
    }

    Draw or(Draw other) {
        return compareTo(other) < 0 ? other : this;
    }
}
