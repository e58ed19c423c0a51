package dev.knotwork.values.fields;

import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** What {@link HashUse} finds in one class, in a form that {@link Findings} can keep. */
public final class HashFacts {
    // Each text begins with one of these.
    private static final String KEPT_IN = "field ";
    private static final String LOOKUP = "lookup ";
    private static final String HASHED = "hashed ";
    private static final String ELSEWHERE = "elsewhere";

    private final List<String> texts;
    private final Set<String> keptIn;

    /** @param outsiders gives the classes beyond its nest whose code may give its objects a hash code, if any can */
    public HashFacts(Class<?> type, boolean mayBeGiven, Supplier<List<String>> outsiders, Findings findings) {
        texts = findings.about(
                type,
                "hashes " + mayBeGiven + Arrays.toString(type.getNestMembers()),
                mayBeGiven ? Findings.Reads.CALLERS : Findings.Reads.CALLEES,
                files -> textsOf(new HashUse(type, mayBeGiven ? outsiders.get() : List.of(), files)));
        keptIn = Set.copyOf(after(KEPT_IN));
    }

    private static List<String> textsOf(HashUse use) {
        List<String> texts = new ArrayList<>();
        use.keptIn().forEach(field -> texts.add(KEPT_IN + field));
        use.lookups().forEach(method -> texts.add(LOOKUP + method));
        use.hashedByOutsiders().forEach(hashed -> texts.add(HASHED + hashed.descriptorString()));
        if (use.keepsElsewhere()) {
            texts.add(ELSEWHERE);
        }
        return texts;
    }

    private List<String> after(String kind) {
        return texts.stream()
                .filter(text -> text.startsWith(kind))
                .map(text -> text.substring(kind.length()))
                .toList();
    }

    /** Whether a hash code is stored in this field. */
    public boolean isKeptIn(Field field) {
        return !keptIn.isEmpty()
                && keptIn.contains(MethodCode.nameOf(field.getDeclaringClass()) + "." + field.getName());
    }

    /** See {@link HashUse#keepsElsewhere}. */
    public boolean keepsElsewhere() {
        return texts.contains(ELSEWHERE);
    }

    /** See {@link HashUse#lookups}. */
    public List<String> lookups() {
        return after(LOOKUP);
    }

    /** See {@link HashUse#hashedByOutsiders}. */
    public List<ClassDesc> hashedByOutsiders() {
        return after(HASHED).stream().map(ClassDesc::ofDescriptor).toList();
    }
}
