package dev.knotwork.code.statics;

import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.values.form.Inspection;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds an entry that a client has chosen in one of Strata's tables of names. Only the barrier sees that happen. */
final class StrataTables {
    private static final String COUNTRY = "com.opengamma.strata.basics.location.Country";
    private static final String ATTRIBUTE = "com.opengamma.strata.product.AttributeType";

    private StrataTables() {}

    /** Words for such an entry, or null if there is none, or if the authors name no method that could show it. */
    static @Nullable String chosenIn(String owner, @Nullable Object table, Predicate<String> isNamed) {
        if (!(table instanceof Map<?, ?> entries)
                || entries.isEmpty()
                || TrustedTypes.methodsThatShow(owner).stream().noneMatch(name -> isNamed.test(owner + "." + name))) {
            return null;
        }
        Class<?> type = entries.values().iterator().next().getClass();
        try {
            Set<Object> constants = constantsOf(type);
            for (Map.Entry<?, ?> entry : entries.entrySet()) {
                if (!constants.contains(entry.getValue()) && isChosen(type, entry)) {
                    return "name that your process has registered, " + entry.getKey();
                }
            }
            return null;
        } catch (Throwable e) {
            throw new Contents.Unreadable(type, e);
        }
    }

    private static boolean isChosen(Class<?> type, Map.Entry<?, ?> entry) throws Throwable {
        return switch (type.getName()) {
            case COUNTRY ->
                !Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2).contains(entry.getKey());
            case ATTRIBUTE -> Inspection.getter(type.getDeclaredField("type")).invoke(entry.getValue()) != null;
            default -> true;
        };
    }

    private static Set<Object> constantsOf(Class<?> type) throws IllegalAccessException {
        Set<Object> constants = new HashSet<>();
        for (Field field : type.getFields()) {
            if (Modifier.isStatic(field.getModifiers())) {
                constants.add(field.get(null));
            }
        }
        return constants;
    }
}
