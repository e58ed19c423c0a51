package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.values.form.Inspection;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds an entry that a client has chosen in one of Strata's tables of names. Only the barrier sees that happen. */
final class StrataTables {
    private static final String COUNTRY = "com.opengamma.strata.basics.location.Country";
    private static final String ATTRIBUTE = "com.opengamma.strata.product.AttributeType";

    /** These turn names into values, by their types' {@code of} methods. Reflection can call any method. */
    private static final Pattern LOADERS = Pattern.compile(
            "(com\\.opengamma\\.strata\\.loader|org\\.joda\\.(beans\\.ser|convert))\\..*|org\\.joda\\.beans\\.MetaProperty\\.setString");

    private static final Pattern REFLECTION =
            Pattern.compile("java\\.lang\\.(reflect\\.Method\\.invoke|invoke\\.MethodHandle\\.invoke\\w*)");

    private StrataTables() {}

    /** The table of attributes, if the authors' code here makes such a call. */
    static Stream<Symbol> lookedUpBy(Catalog catalog, Reach reach) {
        String owner = ATTRIBUTE.replace('.', '/');
        return catalog.classes.isBundled(owner)
                        && reach.methods.entrySet().stream()
                                .filter(method -> catalog.authored.contains(
                                        method.getKey().owner()))
                                .flatMap(method ->
                                        catalog.facts(method.getValue()).calls())
                                .anyMatch(call ->
                                        mayLeadTo(call.owner().replace('/', '.') + "." + call.name(), ATTRIBUTE))
                ? Objects.requireNonNull(catalog.classes.model(owner)).fields().stream()
                        .filter(field -> field.fieldName().equalsString("INSTANCES"))
                        .map(Symbol::of)
                : Stream.empty();
    }

    /** Whether a call of one method may end in another that shows a table. */
    static boolean mayLeadTo(String call, String shows) {
        return shows.startsWith(ATTRIBUTE)
                && (LOADERS.matcher(call).matches() || REFLECTION.matcher(call).matches());
    }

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
