package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Holdings.Place;
import dev.knotwork.values.form.ProgramClasses.StaticField;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects that static fields lead to. Code compares them with {@code ==}, so each arrives as the receiver's own.
 *
 * <p>A constant is named by a field and a {@linkplain Holdings path} from it. An object that every JVM is sure to have
 * travels as that name and a digest of its content, and a JVM where it differs refuses it. Any other, such as a static
 * array that {@code main} may have filled, travels whole beside its name, and a JVM where it differs keeps the copy.
 *
 * <p>The fields to look in are those that a function may read, those in the packages of a library's object, and those
 * that the library's class around the object reads. A field that is declared as the object's class or a supertype
 * is initialized for that, since it may get the object from a registry. Other classes are left as they are.
 */
final class Constants {
    /** Which constants an encoding names. */
    enum Naming {
        ALL,
        /** Those that a copy may share with its original. */
        UNCHANGING,
        /** Those that {@link ReleasedEncoding} must keep, because they have no {@code equals}. */
        AS_RELEASED,
        NONE
    }

    /** A later version of the program may lack a field, so a constant is written with a few of its names. */
    private static final int MOST_NAMES = 4;

    private static final Key UNKNOWN = new Key(0, 0);

    /** @param digest what the content's was when it was first needed */
    private record Content(Key digest, boolean unchanging) {}

    private final Values values;
    private final Map<Field, Holdings> holdings = new ConcurrentHashMap<>();
    private final Map<StaticField, Optional<Field>> fields = new ConcurrentHashMap<>();
    private final Map<Class<?>, StaticScope> ofClass = new ConcurrentHashMap<>();
    private final Map<Class<?>, StaticScope> ofHolder = new ConcurrentHashMap<>();
    private final Cache<Object, Content> contents =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();
    private volatile @Nullable StaticScope ofProgram;

    Constants(Values values) {
        this.values = values;
    }

    /** Where the object is, best first, or null if it is no constant that this encoding names. */
    @Nullable
    List<Place> find(Object value, Form form, Encoder out) {
        boolean ordinary = form instanceof ObjectForm;
        if (out.naming == Naming.NONE
                || !(ordinary || form.nature == Form.Nature.MUTABLE || form.isTied(value))
                || Holdings.areBeingFound()) {
            return null;
        }
        List<Place> places =
                form instanceof ObjectForm object ? out.fresh(scopeOf(object)).placesOf(value) : null;
        ObjectForm holder = out.holder;
        if (places == null && holder != null && holder.isLibrary() && !holder.isDeclaredImmutable()) {
            places = out.fresh(scopeAround(holder)).placesOf(value);
        }
        places = places != null ? places : out.fresh(programScope()).placesOf(value);
        if (places == null || !isNamed(value, form, places.getFirst(), out.naming)) {
            return null;
        }
        if (places.getFirst().ambiguous()) {
            StaticField field = places.getFirst().holdings().name;
            throw new Refusal("it holds a " + value.getClass().getTypeName() + " from the static field " + field.owner()
                    + "." + field.name() + ", where only the order of a hash table tells it from others like it. Keep"
                    + " them in a list, a LinkedHashSet or a LinkedHashMap");
        }
        return places;
    }

    /** The names of an exception that a static field leads to, or null. */
    byte @Nullable [] namesOf(Throwable thrown) {
        Encoder out = new Encoder(values, Envelope.VALUE);
        List<Place> places = out.fresh(programScope()).placesOf(thrown);
        if (places == null) {
            return null;
        }
        writeNames(out, places);
        return out.finish();
    }

    private boolean isNamed(Object value, Form form, Place place, Naming naming) {
        return switch (naming) {
            case ALL -> true;
            case UNCHANGING -> isSure(form, place) && contentOf(value).unchanging;
            case AS_RELEASED -> hasIdentity(form);
            case NONE -> false;
        };
    }

    private static boolean hasIdentity(Form form) {
        return form instanceof ObjectForm object ? object.hasIdentity : form.type == Object.class;
    }

    /** Whether every JVM is sure to have an object there. */
    private static boolean isSure(Form form, Place place) {
        return (place.holdings().isFinal || place.holdings().inLibrary)
                && !place.ambiguous()
                && (place.path() == Holdings.ITSELF
                        ? form instanceof ObjectForm || form.type == Object.class
                        : place.ownWay() && hasIdentity(form));
    }

    /** Whether the object is a constant that is never copied. */
    boolean travelsByName(Object value, ObjectForm form) {
        List<Place> places = scopeOf(form).placesOf(value);
        places = places != null ? places : programScope().placesOf(value);
        return places != null && isSure(form, places.getFirst());
    }

    /** Writes the constant without its content if that will do, and says whether it did. */
    boolean writeByName(Encoder out, Object value, Form form, List<Place> places) {
        if (!isSure(form, places.getFirst())) {
            return false;
        }
        Content content = contentOf(value);
        if (!content.unchanging) {
            out.unsettle();
            if (!content.digest.equals(digest(value))) {
                return false;
            }
        }
        out.writeByte(Form.STATIC);
        writeNames(out, places);
        out.writeFixed(content.digest.high());
        out.writeFixed(content.digest.low());
        return true;
    }

    void writeNames(Encoder out, List<Place> places) {
        List<Place> named = places.stream()
                .filter(place -> !place.ambiguous())
                .limit(MOST_NAMES)
                .toList();
        out.writeNumber(named.size());
        for (Place place : named) {
            out.writeString(place.holdings().name.owner());
            out.writeString(place.holdings().name.name());
            out.writeNumber(place.path());
        }
    }

    /** The objects that this JVM has under the names that come next. */
    List<Object> readNames(Decoder in, List<StaticField> names) {
        List<Object> found = new ArrayList<>();
        for (int count = in.readCount(); count > 0; count--) {
            StaticField name = new StaticField(in.readString(), in.readString());
            long path = in.readNumber();
            names.add(name);
            Object own = found.isEmpty() ? lookUp(name, path) : null;
            if (own != null) {
                found.add(own);
            }
        }
        return found;
    }

    Object readByName(Decoder in) {
        List<StaticField> names = new ArrayList<>();
        List<Object> found = readNames(in, names);
        Key sent = new Key(in.readFixed(), in.readFixed());
        for (Object own : found) {
            Content content = contentOf(own);
            if (!content.unchanging) {
                in.unsettle();
            }
            if (sent.equals(content.unchanging ? content.digest : digest(own))) {
                return own;
            }
        }
        throw new Refusal("it holds an object from the static field "
                + names.getFirst().owner() + "."
                + names.getFirst().name() + ", which has another value on this JVM. Pass a copy, or make the field's"
                + " value the same everywhere");
    }

    /** This JVM's own object, if it is like the copy. */
    Object ownOr(Object copy, List<Object> found) {
        return found.stream()
                .filter(own -> own == copy || digest(own).equals(digest(copy)))
                .findFirst()
                .orElse(copy);
    }

    private @Nullable Object lookUp(StaticField name, long path) {
        Optional<Field> field = fields.get(name);
        if (field == null) {
            field = Optional.ofNullable(StaticScope.resolve(name, values.forms));
            field.ifPresent(found -> singleton(found.getDeclaringClass(), values.program));
            fields.put(name, field);
        }
        return field.map(this::holdingsOf).map(found -> found.at(path)).orElse(null);
    }

    private Content contentOf(Object constant) {
        Content content = contents.getIfPresent(constant);
        if (content == null) {
            content = new Content(
                    digest(constant),
                    constant.getClass() == Object.class || Immutability.isUnchanging(constant, values));
            contents.put(constant, content);
        }
        return content;
    }

    private Key digest(Object value) {
        Key digest = Encoder.tryDigest(values, value);
        return digest == null ? UNKNOWN : digest;
    }

    /** Null while the field is empty. */
    private @Nullable Holdings holdingsOf(Field field) {
        Holdings known = holdings.get(field);
        if (known != null) {
            return known;
        }
        Object root;
        try {
            root = RawObjects.get(field, field.getDeclaringClass());
        } catch (LinkageError _) {
            return null; // Its initializer failed, and code that reads the field will be told so.
        }
        if (root != null) {
            holdings.putIfAbsent(field, new Holdings(field, root, values));
        }
        return holdings.get(field);
    }

    private StaticScope programScope() {
        StaticScope known = ofProgram;
        if (known == null) {
            known = new StaticScope(
                    List.of(), StaticScope.resolve(values.program.staticRoots(), values.forms), this::holdingsOf);
            ofProgram = known;
        }
        return known;
    }

    private StaticScope scopeAround(ObjectForm holder) {
        StaticScope known = ofHolder.get(holder.type);
        if (known == null) {
            List<Field> read = StaticScope.resolve(holder.layout.staticsRead, values.forms).stream()
                    .filter(field -> Modifier.isFinal(field.getModifiers()))
                    .toList();
            known = new StaticScope(List.of(), read, this::holdingsOf);
            ofHolder.put(holder.type, known);
        }
        return known;
    }

    private StaticScope scopeOf(ObjectForm form) {
        StaticScope known = ofClass.get(form.type);
        if (known == null) {
            Set<Class<?>> types = new HashSet<>();
            addSupertypes(form.type, types);
            List<Field> others = !form.isDeclaredImmutable()
                    ? StaticScope.resolve(values.program.libraryHolders(types), values.forms)
                    : List.of();
            types.removeIf(Member::isJdk);
            List<Field> forced =
                    new ArrayList<>(StaticScope.resolve(values.program.libraryConstants(types), values.forms));
            singleton(form.type, values.program).ifPresent(forced::add);
            StaticScope.resolve(values.program.ownConstants(), values.forms).stream()
                    .filter(field -> types.contains(field.getType()))
                    .forEach(forced::add);
            known = new StaticScope(forced, others, this::holdingsOf);
            known.refresh();
            ofClass.put(form.type, known);
        }
        return known;
    }

    /** A library's class that only it can make may keep its one object in a field that is not final, and fill that on first use. */
    static Optional<Field> singleton(Class<?> type, ProgramClasses program) {
        try {
            if (!program.isLibrary(type)
                    || !Arrays.stream(type.getDeclaredConstructors())
                            .allMatch(maker -> Modifier.isPrivate(maker.getModifiers()))) {
                return Optional.empty();
            }
            List<Field> fields = Arrays.stream(type.getDeclaredFields())
                    .filter(field -> field.getType() == type
                            && (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == Modifier.STATIC)
                    .toList();
            List<Method> getters = Arrays.stream(type.getDeclaredMethods())
                    .filter(method -> method.getReturnType() == type
                            && method.getParameterCount() == 0
                            && Modifier.isStatic(method.getModifiers())
                            && Modifier.isPublic(method.getModifiers()))
                    .toList();
            Object held = fields.size() == 1 && getters.size() == 1 ? RawObjects.call(getters.getFirst(), type) : null;
            return fields.stream()
                    .filter(field -> held != null && held == RawObjects.get(field, type))
                    .findFirst();
        } catch (LinkageError _) {
            return Optional.empty(); // It needs a class that the program lacks, so no code can have asked for it.
        }
    }

    static void addSupertypes(@Nullable Class<?> type, Set<Class<?>> found) {
        if (type != null && found.add(type)) {
            addSupertypes(type.getSuperclass(), found);
            for (Class<?> implemented : type.getInterfaces()) {
                addSupertypes(implemented, found);
            }
        }
    }
}
