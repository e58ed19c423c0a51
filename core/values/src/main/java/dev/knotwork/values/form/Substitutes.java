package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import java.io.File;
import java.nio.file.Path;
import java.util.Calendar;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.BaseStream;

/** Tells a user what to write in place of a type that has no form. */
public final class Substitutes {
    private record Advice(String text, List<Class<?>> types) {
        Advice(String text, Class<?>... types) {
            this(text, List.of(types));
        }
    }

    /** The first that fits is given. */
    private static final List<Advice> ADVICE = List.of(
            new Advice(
                    "Sort by natural or reverse order, or by an enum, a record or a class that implements Comparator",
                    Comparator.class),
            new Advice(
                    "Copy it into an ArrayList, a LinkedHashSet or a LinkedHashMap, or register a dev.knotwork.Codec",
                    Collection.class,
                    Map.class),
            new Advice("Copy it with Map.entry, or use a record", Map.Entry.class),
            new Advice("Collect it into a list or an array", BaseStream.class, Iterator.class),
            new Advice("Pass an enum or an object that stands for it", Class.class),
            new Advice("Pass its toString()", CharSequence.class),
            new Advice("Use a LocalDate, an Instant or another type of java.time", Date.class, Calendar.class),
            new Advice("Pass a seed, and make a generator from it", RandomGenerator.class),
            new Advice("Read the file in main, and pass its data", Path.class, File.class),
            new Advice("Throw it and let the caller catch it, or put its message in a record", Throwable.class));

    private Substitutes() {}

    public static Refusal refuse(Class<?> type) {
        if (type.isAnnotationPresent(FunctionalInterface.class)) {
            return new Refusal(type.getTypeName() + " cannot hold a lambda. Use an enum, a record or a class for it");
        }
        String advice = ADVICE.stream()
                .filter(each -> each.types.stream().anyMatch(fits -> fits.isAssignableFrom(type)))
                .map(Advice::text)
                .findFirst()
                .orElse(
                        isNameless(type)
                                ? "Use an enum, a record or a class that implements the same interface"
                                : "Use a record, or register a dev.knotwork.Codec for it");
        return new Refusal(name(type) + " is not a supported type. " + advice);
    }

    private static boolean isNameless(Class<?> type) {
        return type.isHidden();
    }

    private static String name(Class<?> type) {
        return type.isHidden() && type.getInterfaces().length > 0
                ? "a lambda for " + type.getInterfaces()[0].getTypeName()
                : type.getTypeName();
    }
}
