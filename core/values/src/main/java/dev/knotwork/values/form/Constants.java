package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Holdings.Place;
import dev.knotwork.values.program.ProgramClasses;
import dev.knotwork.values.program.ProgramClasses.StaticField;
import dev.knotwork.values.raw.RawObjects;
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
public final class Constants {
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

    /** What a constant was like when it was first needed. */
    private record Content(ConstantDigest digest, Key outline) {}

    private final Values values;
    private final Map<Field, Holdings> holdings = new ConcurrentHashMap<>();
    private final Map<StaticField, Optional<Field>> fields = new ConcurrentHashMap<>();
    private final Map<Class<?>, StaticScope> ofClass = new ConcurrentHashMap<>();
    private final Map<Class<?>, StaticScope> ofHolder = new ConcurrentHashMap<>();
    private final Cache<Object, Content> contents =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();
    private final Cache<Object, Boolean> unchanging =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();
    private volatile @Nullable StaticScope ofProgram;

    Constants(Values values) {
        this.values = values;
    }

    /** Where the object is, best first, or null if it is no constant that this encoding names. */
    public @Nullable List<Place> find(Object value, Form form, Encoder out) {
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
        Place best = places.getFirst();
        if (best.inRef() && (out.isContent || best.ambiguous())) {
            return null; // A Ref is how main hands over data that no worker could make.
        }
        if (best.ambiguous()) {
            StaticField field = best.holdings().name;
            throw new Refusal("it holds a " + value.getClass().getTypeName() + " from the static field " + field.owner()
                    + "." + field.name() + ", where only the order of a hash table tells it from others like it. Keep"
                    + " them in a list, a LinkedHashSet or a LinkedHashMap");
        }
        return places;
    }

    /** The names of an object that a static field leads to, or null. */
    byte @Nullable [] namesOf(Object value) {
        Encoder out = new Encoder(values, Envelope.VALUE);
        List<Place> places = out.fresh(programScope()).placesOf(value);
        if (places == null) {
            return null;
        }
        writeNames(out, places);
        return out.finish();
    }

    private boolean isNamed(Object value, Form form, Place place, Naming naming) {
        return switch (naming) {
            case ALL -> true;
            case UNCHANGING -> isSure(form, place) && isUnchanging(value);
            case AS_RELEASED -> hasIdentity(form) && !place.hidden();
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
                && !place.hidden()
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
        Content first = contentOf(value);
        ConstantDigest digest = first.digest;
        if (!isUnchanging(value)) {
            out.unsettle();
            out.hasChangeableConstant = true;
            digest = ConstantDigest.of(value, values);
            if (out.mayFill != null && !values.statics.isWorker()) {
                UnfilledFields.passingConstant(value, !digest.equals(first.digest), values);
            }
            // What cannot be copied any more goes by its name, and the receiver says whether its own is alike.
            Key outline = digest.equals(first.digest) ? first.outline : outlineOf(value);
            if (!outline.equals(first.outline) && !outline.equals(UNKNOWN)) {
                return false;
            }
        }
        if (digest.hasMemos()) {
            noteMemos(out, value, places.getFirst().holdings());
        }
        out.writeByte(digest.tag());
        writeNames(out, places);
        digest.write(out);
        return true;
    }

    /** No digest shows what a memo holds. So it must hold what its initializer gave it, and that code is in the key. */
    private void noteMemos(Encoder out, Object value, Holdings holdings) {
        Field field = StaticScope.resolve(holdings.name, values.forms);
        if (field == null || holdings.inLibrary) {
            return;
        }
        String place = values.statics.changeTo(field);
        if (place != null) {
            throw new Refusal("it holds a " + value.getClass().getTypeName()
                    + " with a cache or a memoized supplier, from"
                    + " the static field " + holdings.name.owner() + "." + holdings.name.name() + ", which your process"
                    + " has changed at " + place + ". Pass such data by itself");
        }
        out.noteMemos(field);
        values.statics.passingMemosOf(field);
        String memoized = out.comparison == null && out.namesConstants() ? values.statics.memoizedIn(value) : "";
        if (!memoized.isEmpty()) {
            out.writeByte(Form.MEMOIZED);
            out.writeString(memoized);
        }
    }

    void writeNames(Encoder out, List<Place> places) {
        List<Place> named = places.size() == 1 && !places.getFirst().ambiguous()
                ? places
                : places.stream()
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

    Object readByName(Decoder in, int tag) {
        if (tag == Form.MEMOIZED) {
            String memoized = in.readString();
            Object own = readByName(in, in.readByte());
            in.unsettle();
            if (!values.statics.hasMemoized(own, memoized)) {
                throw new Refusal("it holds a " + own.getClass().getTypeName() + " from a static field, whose cache or"
                        + " memoized supplier has another value on this JVM. Pass such data by itself");
            }
            return own;
        }
        List<StaticField> names = new ArrayList<>();
        List<Object> found = readNames(in, names);
        ConstantDigest sent = ConstantDigest.read(in, tag);
        for (Object own : found) {
            if (!isUnchanging(own)) {
                in.unsettle();
            } else if (sent.equals(contentOf(own).digest)) {
                return own;
            }
            // A first answer may have been saved with only the outline of a constant that it holds, or in another
            // keying.
            if (sent.fits(own, values)
                    || sent.key().equals(outlineOf(own))
                    || sent.fits(own, values.keyed(Keying.WITH_REGISTERED_COPIES))) {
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
                .filter(own -> own == copy || ConstantDigest.of(copy, values).fits(own, values))
                .findFirst()
                .orElse(copy);
    }

    private @Nullable Object lookUp(StaticField name, long path) {
        String[] steps = name.name().split(Holdings.LAZY_STEP, -1);
        StaticField root = new StaticField(name.owner(), steps[0]);
        Optional<Field> field = fields.get(root);
        if (field == null) {
            field = Optional.ofNullable(StaticScope.resolve(root, values.forms));
            field.ifPresent(found -> singleton(found.getDeclaringClass(), values.program));
            field.ifPresent(this::fill);
            fields.put(root, field);
        }
        Holdings found = field.map(this::holdingsOf).orElse(null);
        for (int i = 1; i < steps.length && found != null; i++) {
            found = found.behind(Long.parseLong(steps[i]), true);
        }
        return found == null ? null : found.at(path);
    }

    /** Calls the getter of one of the program's lazy static fields, as the sender of its object has. */
    private void fill(Field field) {
        Class<?> owner = field.getDeclaringClass();
        boolean mayBeLazy = !Modifier.isFinal(field.getModifiers()) && !values.program.isLibrary(owner);
        String name = mayBeLazy ? values.statics.fillerOf(field) : null;
        if (name != null && values.program.isCalledByFunctions(name)) {
            Method getter = RawObjects.reflect(() -> owner.getDeclaredMethod(name));
            if (Modifier.isStatic(getter.getModifiers()) && getter.trySetAccessible()) {
                try {
                    var _ = RawObjects.call(getter, owner);
                } catch (RuntimeException | LinkageError _) {
                    // The field stays empty, and code that calls the getter will be told why.
                }
            }
        }
    }

    private boolean isUnchanging(Object constant) {
        Boolean known = unchanging.getIfPresent(constant);
        if (known == null) {
            known = constant.getClass() == Object.class || Immutability.isUnchanging(constant, values);
            unchanging.put(constant, known);
        }
        return known;
    }

    private Content contentOf(Object constant) {
        Content content = contents.getIfPresent(constant);
        if (content == null) {
            content = new Content(ConstantDigest.of(constant, values), outlineOf(constant));
            contents.put(constant, content);
        }
        return content;
    }

    /** A digest that no lazy getter changes. It shows whether a copy must be sent, since the receiver's own will differ. */
    private Key outlineOf(Object value) {
        Key digest = SideWalks.tryDigest(values, value);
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
                    List.of(),
                    StaticScope.resolve(values.visible(values.program.staticRoots()), values.forms),
                    this::holdingsOf,
                    values.statics);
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
            known = new StaticScope(List.of(), read, this::holdingsOf, values.statics);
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
            StaticScope.resolve(values.visible(values.program.ownConstants()), values.forms).stream()
                    .filter(field -> types.contains(field.getType()))
                    .forEach(forced::add);
            known = new StaticScope(forced, others, this::holdingsOf, values.statics);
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
