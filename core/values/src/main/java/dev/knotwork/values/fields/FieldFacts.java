package dev.knotwork.values.fields;

import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/** All that a layout asks {@link FieldUse} about the fields of one class, in a form that {@link Findings} can keep. */
public final class FieldFacts {
    /**
     * Each is named after its question.
     *
     * @param scratchGetters see {@link ScratchFields}
     */
    public record Of(
            boolean isMarkedAsCache,
            Optional<ConstantDesc> initialValue,
            Optional<String> lazyGetter,
            boolean isFilledOnDemand,
            boolean makesOneView,
            Optional<String> filler,
            Optional<Set<String>> scratchGetters) {}

    /** It comes between the names in a list, and is part of none. */
    private static final String BETWEEN = ";";

    private static final String NONE = ".";

    private final Map<Field, Of> byField = new HashMap<>();
    private final List<String> staticsRead = new ArrayList<>();

    public FieldFacts(Class<?> owner, List<Field> fields, Findings findings) {
        Iterator<String> texts = findings.about(
                        owner,
                        "fields " + fields + Arrays.toString(owner.getNestMembers()),
                        Findings.Reads.CALLEES,
                        files -> search(new FieldUse(owner, files), fields))
                .iterator();
        for (Field field : fields) {
            byField.put(
                    field,
                    new Of(
                            Boolean.parseBoolean(texts.next()),
                            literalOf(texts.next(), texts.next()),
                            optional(texts.next()),
                            Boolean.parseBoolean(texts.next()),
                            Boolean.parseBoolean(texts.next()),
                            optional(texts.next()),
                            optional(texts.next()).map(FieldFacts::namesIn)));
        }
        texts.forEachRemaining(staticsRead::add);
    }

    public Of of(Field field) {
        return Objects.requireNonNull(byField.get(field));
    }

    /** See {@link FieldUse#staticsRead}. */
    public void staticsRead(BiConsumer<String, String> action) {
        for (int at = 0; at < staticsRead.size(); at += 2) {
            action.accept(staticsRead.get(at), staticsRead.get(at + 1));
        }
    }

    private static List<String> search(FieldUse use, List<Field> fields) {
        List<String> texts = new ArrayList<>();
        for (Field field : fields) {
            Optional<ConstantDesc> initial = use.initialValue(field);
            boolean isFilled = use.isFilledOnDemand(field);
            texts.add(String.valueOf(use.isMarkedAsCache(field)));
            texts.add(initial.map(value -> value.getClass().getSimpleName()).orElse(NONE));
            texts.add(initial.map(Object::toString).orElse(NONE));
            texts.add(use.lazyGetter(field).orElse(NONE));
            texts.add(String.valueOf(isFilled));
            texts.add(String.valueOf(isFilled && use.makesOneView(field)));
            texts.add(isFilled ? use.filler(field).orElse(NONE) : NONE);
            texts.add(ScratchFields.gettersOf(field, use)
                    .map(names -> String.join(BETWEEN, names))
                    .orElse(NONE));
        }
        use.staticsRead((holder, name) -> texts.addAll(List.of(holder, name)));
        return texts;
    }

    private static Optional<String> optional(String text) {
        return text.equals(NONE) ? Optional.empty() : Optional.of(text);
    }

    private static Set<String> namesIn(String text) {
        return text.isEmpty() ? Set.of() : Set.of(text.split(BETWEEN, -1));
    }

    private static Optional<ConstantDesc> literalOf(String kind, String text) {
        return optional(kind).map(_ -> switch (kind) {
            case "Integer" -> Integer.valueOf(text);
            case "Long" -> Long.valueOf(text);
            case "Float" -> Float.valueOf(text);
            case "Double" -> Double.valueOf(text);
            case "String" -> text;
            default -> ConstantDescs.NULL;
        });
    }
}
