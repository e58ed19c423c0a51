package dev.knotwork.values.show;

import dev.knotwork.Ref;
import dev.knotwork.values.form.FieldLayout;
import dev.knotwork.values.form.Member;
import dev.knotwork.values.form.RecordForm;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.Date;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Short text for decoded arguments. Its cost is bounded too, which that of a record's own toString is not. */
public final class Preview {
    private static final int MAX_CHARS = 200;
    private static final int MAX_ITEMS = 8;
    private static final int MAX_STRING = 60;
    private static final int MAX_BITS = 4096;

    private final StringBuilder text = new StringBuilder();
    private final Values values;

    private final boolean isUnseen;

    private Preview(Values values, boolean isUnseen) {
        this.values = values;
        this.isUnseen = isUnseen;
    }

    public static String of(@Nullable Object[] arguments, Values values) {
        return new Preview(values, false).of(arguments);
    }

    /** The same for a call that has done nothing wrong. It runs none of the program's code, and reads no setting. */
    public static String unseen(@Nullable Object[] arguments, Values values) {
        return new Preview(values, true).of(arguments);
    }

    private String of(@Nullable Object[] arguments) {
        list("", Arrays.asList(arguments), arguments.length, this::add, "");
        return clip(text.toString(), 2 * MAX_CHARS).replaceAll("\\p{Cntrl}", " ");
    }

    public static String clip(String text, int length) {
        return text.length() <= length ? text : text.substring(0, length) + "...";
    }

    @SuppressWarnings("JavaUtilDate")
    private void add(@Nullable Object value) {
        switch (value) {
            case null -> text.append("null");
            case String string ->
                text.append('"').append(clip(string, MAX_STRING)).append('"');
            case Object object when isUnseen && isOwnContainer(object) -> addFields(object);
            case Collection<?> items -> list("[", items, MAX_ITEMS, this::add, "]");
            case Map<?, ?> map -> list("{", map.entrySet(), MAX_ITEMS, this::add, "}");
            case Map.Entry<?, ?> entry -> {
                add(entry.getKey());
                text.append('=');
                add(entry.getValue());
            }
            case Optional<?> optional -> list("Optional[", optional.stream().toList(), 1, this::add, "]");
            case Record record
            when values.forms.bind(record.getClass()).form() instanceof RecordForm form -> {
                Iterator<RecordComponent> components =
                        List.of(record.getClass().getRecordComponents()).iterator();
                Consumer<@Nullable Object> field = part -> {
                    text.append(components.next().getName()).append('=');
                    add(part);
                };
                list(record.getClass().getSimpleName() + "[", Arrays.asList(form.parts(record)), MAX_ITEMS, field, "]");
            }
            case Object array
            when array.getClass().isArray() -> {
                List<@Nullable Object> first = new ArrayList<>();
                for (int i = 0; i < Math.min(Array.getLength(array), MAX_ITEMS + 1); i++) {
                    first.add(Array.get(array, i));
                }
                add(first);
            }
            case AtomicReference<?> reference -> add(Collections.singletonList(reference.get()));
            case Enum<?> constant -> text.append(constant.name());
            case Ref<?> _ -> text.append("Ref");
            case Object object when !Member.isJdk(object.getClass()) -> addFields(object);
            case Date date when isUnseen -> text.append(Instant.ofEpochMilli(date.getTime()));
            case Object object
            when isUnseen && !hasPlainText(object) ->
                text.append(object.getClass().getSimpleName());
            default -> text.append(clip(value.toString(), MAX_STRING));
        }
    }

    private static boolean isOwnContainer(Object object) {
        return (object instanceof Collection || object instanceof Map || object instanceof Map.Entry)
                && !Member.isJdk(object.getClass());
    }

    /** Whether the text of one of the JDK's objects is quick to make, and needs nothing but the object. */
    private static boolean hasPlainText(Object object) {
        return switch (object) {
            case BigInteger number -> number.bitLength() < MAX_BITS;
            case BigDecimal number -> number.unscaledValue().bitLength() < MAX_BITS;
            case Number _, Boolean _, Character _, UUID _, Currency _, Locale _ -> true;
            default -> object.getClass().getPackageName().equals("java.time");
        };
    }

    /** Its own toString could take any time or memory, or throw. */
    private void addFields(Object object) {
        List<Field> fields = FieldLayout.hierarchy(object.getClass()).stream()
                .flatMap(owner -> Member.declaredBy(owner).stream())
                .toList();
        Consumer<@Nullable Object> add = each -> {
            Field field = (Field) Objects.requireNonNull(each);
            text.append(field.getName()).append('=');
            add(RawObjects.get(field, object));
        };
        list(object.getClass().getSimpleName() + "[", fields, MAX_ITEMS, add, "]");
    }

    private void list(
            String open,
            Iterable<? extends @Nullable Object> items,
            int most,
            Consumer<@Nullable Object> add,
            String close) {
        text.append(open);
        int count = 0;
        for (Object item : items) {
            text.append(count == 0 ? "" : ", ");
            if (count++ == most || text.length() > MAX_CHARS) {
                text.append("...");
                break;
            }
            add.accept(item);
        }
        text.append(close);
    }
}
