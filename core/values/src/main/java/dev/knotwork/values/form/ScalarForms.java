package dev.knotwork.values.form;

import static dev.knotwork.values.form.SimpleForm.leaf;

import dev.knotwork.Ref;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.Primitive;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.charset.Charset;
import java.text.DecimalFormat;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The forms of the JDK's values that hold no others. A form's place in the list is its tag, so add only at the end. */
@SuppressWarnings("JavaUtilDate")
public final class ScalarForms {
    /** A class as a value. Only the runtime makes these. */
    public record ClassName(Class<?> type) {}

    /** It counts as a leaf when objects are numbered, but it is only as immutable as the order that it reverses. */
    private static final class ReversedOrderForm extends Form {
        ReversedOrderForm() {
            super(String.CASE_INSENSITIVE_ORDER.reversed().getClass(), Nature.LEAF);
        }

        @Override
        void write(Encoder out, Object value, Slot slot) {
            out.write(traitOf(value), Slot.ANY);
        }

        @Override
        Object read(Decoder in, Slot slot) {
            return Collections.reverseOrder((Comparator<?>) in.read(Slot.ANY));
        }

        @Override
        public Object traitOf(Object value) {
            return ((Comparator<?>) value).reversed();
        }
    }

    private ScalarForms() {}

    static List<Form> all() {
        List<Form> forms = new ArrayList<>();
        for (Primitive primitive : Primitive.values()) {
            forms.add(leaf(primitive.box, primitive::write, primitive::read));
            forms.add(new SimpleForm<>(
                    primitive.type.arrayType(), Form.Nature.MUTABLE, primitive::writeArray, primitive::readArray));
        }
        forms.add(leaf(String.class, Encoder::writeString, Decoder::readString));
        forms.add(leaf(Ref.class, (out, ref) -> out.values.refs.write(out, ref, true), in -> in.values.refs.read(in)));
        forms.add(leaf(Refs.StandIn.class, (out, standIn) -> standIn.write(out), in -> in.values.refs.readContent(in)));
        forms.add(leaf(
                ClassName.class,
                (out, name) -> out.writeString(name.type.getName()),
                in -> new ClassName(in.values.forms.load(in.readString()))));
        forms.add(leaf(
                BigInteger.class,
                (out, number) -> out.writeBytes(number.toByteArray()),
                in -> new BigInteger(in.readBytes())));
        forms.add(leaf(
                BigDecimal.class,
                (out, number) -> {
                    out.writeBytes(number.unscaledValue().toByteArray());
                    out.writeNumber(number.scale());
                },
                in -> new BigDecimal(new BigInteger(in.readBytes()), in.readInt())));
        forms.add(leaf(
                UUID.class,
                (out, id) -> numbers(out, id.getMostSignificantBits(), id.getLeastSignificantBits()),
                in -> new UUID(in.readNumber(), in.readNumber())));
        forms.add(leaf(
                OptionalInt.class,
                (out, optional) -> out.write(optional.isPresent() ? optional.getAsInt() : null, Slot.ANY),
                in -> in.read(Slot.ANY) instanceof Integer value ? OptionalInt.of(value) : OptionalInt.empty()));
        forms.add(leaf(
                OptionalLong.class,
                (out, optional) -> out.write(optional.isPresent() ? optional.getAsLong() : null, Slot.ANY),
                in -> in.read(Slot.ANY) instanceof Long value ? OptionalLong.of(value) : OptionalLong.empty()));
        forms.add(leaf(
                OptionalDouble.class,
                (out, optional) -> out.write(optional.isPresent() ? optional.getAsDouble() : null, Slot.ANY),
                in -> in.read(Slot.ANY) instanceof Double value ? OptionalDouble.of(value) : OptionalDouble.empty()));
        addTimes(forms);
        for (Comparator<?> order : List.<Comparator<?>>of(
                Comparator.<String>naturalOrder(), Comparator.<String>reverseOrder(), String.CASE_INSENSITIVE_ORDER)) {
            forms.add(leaf(order.getClass(), (_, _) -> {}, _ -> order));
        }
        forms.add(new ReversedOrderForm());
        forms.add(leaf(
                Currency.class,
                (out, currency) -> out.writeString(currency.getCurrencyCode()),
                in -> Currency.getInstance(in.readString())));
        forms.add(leaf(
                MathContext.class,
                (out, context) -> out.writeString(context.toString()),
                in -> new MathContext(in.readString())));
        forms.add(leaf(
                SerialField.class,
                (out, field) -> out.writeBytes(field.bytes()),
                in -> new SerialField(in.readBytes())));
        forms.addAll(StatisticsForms.all());
        forms.add(leaf(Locale.class, ScalarForms::write, in -> Locale.forLanguageTag(in.readString())));
        return forms;
    }

    /** The forms of rarer classes, which are announced by name, so that a codec can take their place. */
    public static @Nullable Form named(Class<?> type) {
        if (type == Date.class) {
            return new SimpleForm<>(
                    Date.class,
                    Form.Nature.MUTABLE,
                    (out, date) -> out.writeNumber(date.getTime()),
                    in -> new Date(in.readNumber()));
        }
        if (type == DecimalFormat.class) {
            return DecimalFormatForm.create();
        }
        if (type == Class.class) {
            return leaf(Class.class, ScalarForms::write, in -> in.values.forms.load(in.readString()));
        }
        if (Charset.class.isAssignableFrom(type)) {
            return leaf(
                    Charset.class,
                    (out, charset) -> out.writeString(charset.name()),
                    in -> Charset.forName(in.readString()));
        }
        // A bare object is a lock, or the marker that a TreeSet keeps as the value of each key.
        return type != Object.class
                ? null
                : new SimpleForm<>(
                        Object.class,
                        Form.Nature.MUTABLE,
                        (out, object) -> out.writeByte(out.isInView() && object == Marker.OF_TREE_SET ? 1 : 0),
                        in -> in.readByte() == 1 ? Marker.OF_TREE_SET : new Object());
    }

    private static final class Marker {
        static final Object OF_TREE_SET = ((Map<?, ?>) Objects.requireNonNull(Views.backing(new TreeSet<>(Set.of(1)))))
                .values()
                .iterator()
                .next();
    }

    /** By reflection, a function could run code of the program's that its identity does not cover. */
    private static void write(Encoder out, Class<?> type) {
        // Release 0.1.0 let any class through in a view, and first answers must keep those keys.
        boolean isAllowed = out.isInView() && (type == out.views().elementType || !out.isExact());
        if (!Member.isJdk(type) && !out.values.program.isLibrary(type) && !isAllowed) {
            throw Substitutes.refuse(Class.class);
        }
        out.writeString(type.getName());
    }

    private static void addTimes(List<Form> forms) {
        forms.add(leaf(
                Instant.class,
                (out, instant) -> numbers(out, instant.getEpochSecond(), instant.getNano()),
                in -> Instant.ofEpochSecond(in.readNumber(), in.readNumber())));
        forms.add(leaf(
                Duration.class,
                (out, duration) -> numbers(out, duration.toSeconds(), duration.toNanosPart()),
                in -> Duration.ofSeconds(in.readNumber(), in.readNumber())));
        forms.add(leaf(
                Period.class,
                (out, period) -> numbers(out, period.getYears(), period.getMonths(), period.getDays()),
                in -> Period.of(in.readInt(), in.readInt(), in.readInt())));
        forms.add(leaf(LocalDate.class, (out, date) -> out.writeNumber(date.toEpochDay()), ScalarForms::date));
        forms.add(leaf(LocalTime.class, (out, time) -> out.writeNumber(time.toNanoOfDay()), ScalarForms::time));
        forms.add(leaf(LocalDateTime.class, ScalarForms::write, ScalarForms::dateTime));
        forms.add(leaf(
                ZoneOffset.class, (out, offset) -> out.writeNumber(offset.getTotalSeconds()), ScalarForms::offset));
        forms.add(leaf(
                ZoneId.ofOffset("UTC", ZoneOffset.UTC).getClass(),
                (out, zone) -> out.writeString(zone.getId()),
                in -> ZoneId.of(in.readString())));
        forms.add(leaf(
                OffsetTime.class,
                (out, time) -> numbers(
                        out, time.toLocalTime().toNanoOfDay(), time.getOffset().getTotalSeconds()),
                in -> OffsetTime.of(time(in), offset(in))));
        forms.add(leaf(OffsetDateTime.class, ScalarForms::write, in -> OffsetDateTime.of(dateTime(in), offset(in))));
        forms.add(leaf(
                ZonedDateTime.class,
                (out, time) -> {
                    write(out, time.toOffsetDateTime());
                    out.writeString(time.getZone().getId());
                },
                // Strict, so that a machine with other time zone rules fails and does not shift the time.
                in -> ZonedDateTime.ofStrict(dateTime(in), offset(in), ZoneId.of(in.readString()))));
        forms.add(leaf(Year.class, (out, year) -> out.writeNumber(year.getValue()), in -> Year.of(in.readInt())));
        forms.add(leaf(
                YearMonth.class,
                (out, month) -> numbers(out, month.getYear(), month.getMonthValue()),
                in -> YearMonth.of(in.readInt(), in.readInt())));
        forms.add(leaf(
                MonthDay.class,
                (out, day) -> numbers(out, day.getMonthValue(), day.getDayOfMonth()),
                in -> MonthDay.of(in.readInt(), in.readInt())));
    }

    private static void write(Encoder out, Locale locale) {
        String tag = locale.toLanguageTag();
        if (!Locale.forLanguageTag(tag).equals(locale)) {
            throw new Refusal("the locale '" + locale + "' has no language tag. Make it with Locale.forLanguageTag");
        }
        out.writeString(tag);
    }

    private static void write(Encoder out, LocalDateTime time) {
        numbers(out, time.toLocalDate().toEpochDay(), time.toLocalTime().toNanoOfDay());
    }

    private static void write(Encoder out, OffsetDateTime time) {
        write(out, time.toLocalDateTime());
        out.writeNumber(time.getOffset().getTotalSeconds());
    }

    static void numbers(Encoder out, long... numbers) {
        for (long number : numbers) {
            out.writeNumber(number);
        }
    }

    private static LocalDate date(Decoder in) {
        return LocalDate.ofEpochDay(in.readNumber());
    }

    private static LocalTime time(Decoder in) {
        return LocalTime.ofNanoOfDay(in.readNumber());
    }

    private static LocalDateTime dateTime(Decoder in) {
        return LocalDateTime.of(date(in), time(in));
    }

    private static ZoneOffset offset(Decoder in) {
        return ZoneOffset.ofTotalSeconds(in.readInt());
    }
}
