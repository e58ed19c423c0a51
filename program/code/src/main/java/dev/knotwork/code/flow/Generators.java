package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Random generators, the JDK's or a library's. Drawing from one looks like a question and changes it, so it would pass
 * for the filling of a cache. The two fields here stand for a generator's state in the origins of values.
 */
public final class Generators {
    public static final Symbol DRAWN = new Symbol("java/util/Random", "drawn", "J");
    public static final Symbol SEEDED = new Symbol("java/util/Random", "seeded", "J");

    private static final Pattern TYPE =
            Pattern.compile(".*/(Random|\\w*RandomGenerator|RandomData\\w*|UniformRandomProvider)");

    private Generators() {}

    static boolean isState(@Nullable Symbol field) {
        return DRAWN.equals(field) || SEEDED.equals(field);
    }

    static boolean isOne(Classes classes, String type) {
        return classes.ancestors(type).stream()
                .anyMatch(ancestor -> TYPE.matcher(ancestor).matches());
    }

    /** What a call on an object does, if that is a generator. */
    public static @Nullable Symbol changedBy(Classes classes, Symbol method) {
        Symbol change = null;
        if (method.name().matches("next.*|ints|longs|doubles|split.*|jump|leap")) {
            change = DRAWN;
        } else if (method.name().matches("(set|re)[sS]eed.*")) {
            change = SEEDED;
        }
        return change != null && isOne(classes, method.owner()) ? change : null;
    }

    /** Whether a class's initializer makes a generator that gives the same numbers in every run. */
    public static boolean hasFixedSeed(Catalog catalog, String type) {
        MethodModel initializer = catalog.classes.declared(type, ConstantDescs.CLASS_INIT_NAME, "()V");
        if (initializer == null) {
            return false;
        }
        Facts facts = catalog.facts(initializer);
        return facts.direct.stream().noneMatch(call -> call.name().matches("nanoTime|currentTimeMillis"))
                && facts.direct.stream()
                        .anyMatch(call -> call.name().equals(ConstantDescs.INIT_NAME)
                                && call.descriptor().matches("\\((\\[?I|J)\\)V")
                                && isOne(catalog.classes, call.owner()));
    }
}
