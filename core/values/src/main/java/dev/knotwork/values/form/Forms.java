package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.Primitive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the form of a class, among the built-in ones and those of one program. */
public final class Forms {
    /** The form of one runtime class, and the tag that announces it. */
    public record Binding(Class<?> type, Form form, int tag, Views.Kind view) {
        Binding(Class<?> type, Form form, int tag) {
            this(type, form, tag, Views.kindOf(type));
        }
    }

    private static final int CONTAINERS = 96;
    private static final @Nullable Form[] BY_TAG = new Form[256];
    private static final Map<Class<?>, Binding> BUILT_IN = new HashMap<>();

    static {
        int tag = Form.FIRST_BUILT_IN;
        for (Form form : ScalarForms.all()) {
            register(tag++, form, List.of(form.type));
        }
        tag = CONTAINERS;
        for (ContainerForm form : ContainerForms.all()) {
            register(tag++, form, form.classes);
        }
    }

    /** For a program that could tell a literal from its copy. */
    private static final Binding EXACT_STRING = new Binding(
            String.class,
            SimpleForm.leaf(
                    String.class,
                    Forms::writeExactly,
                    in -> in.readByte() == 0 ? in.readString() : in.readString().intern()),
            CONTAINERS - 1);

    static {
        BY_TAG[EXACT_STRING.tag] = EXACT_STRING.form;
    }

    private static final Map<Class<?>, Binding> VIEWS = new ConcurrentHashMap<>();

    private final Values values;
    public final ClassLoader loader;
    private final Codecs codecs;
    private final LambdaForm lambdas;
    private final Map<Class<?>, Binding> bindings = new ConcurrentHashMap<>(BUILT_IN);
    private final Map<String, Class<?>> classes = new ConcurrentHashMap<>();
    private final Set<Class<?>> unsupported = ConcurrentHashMap.newKeySet();

    final HalfBuilt halfBuilt = new HalfBuilt(this);

    Forms(Values values, ClassLoader loader) {
        this.values = values;
        this.loader = loader;
        this.codecs = new Codecs(loader);
        this.lambdas = new LambdaForm(values);
        bindings.remove(String.class); // Its form depends on the program's code, which is read when it is needed.
        for (Primitive primitive : Primitive.values()) {
            classes.put(primitive.type.getName(), primitive.type);
        }
    }

    static Form builtIn(int tag) {
        Form form = BY_TAG[tag];
        if (form == null) {
            throw new Refusal("it has a type that this version of Knotwork does not know");
        }
        return form;
    }

    public static @Nullable Form builtIn(Class<?> type) {
        Binding binding = BUILT_IN.get(type);
        return binding == null ? null : binding.form;
    }

    public static boolean hasBuiltInSubtype(Class<?> type) {
        return BUILT_IN.keySet().stream().anyMatch(type::isAssignableFrom);
    }

    public static boolean isLeaf(Class<?> type) {
        Form form = builtIn(type);
        return type.isEnum() || (form != null && form.nature == Form.Nature.LEAF);
    }

    /** The binding that writes a view together with what it views. */
    static Binding view(Class<?> type) {
        if (Views.kindOf(type) == Views.Kind.NONE) {
            throw Substitutes.refuse(type);
        }
        return VIEWS.computeIfAbsent(type, _ -> new Binding(type, new ViewForm(type), Form.VIEW));
    }

    Values values() {
        return values;
    }

    boolean isReleased() {
        return values.isReleased();
    }

    public Binding bind(Class<?> type) {
        Binding binding = bindings.get(type);
        if (binding == null && type == String.class) {
            binding = isCompared(type) ? EXACT_STRING : Objects.requireNonNull(BUILT_IN.get(type));
            bindings.put(type, binding);
        } else if (binding == null) {
            values.program.copying(type);
            halfBuilt.meet(type);
            // Not computeIfAbsent: making a form runs class initializers, which may encode values themselves.
            Form coded = codecs.formOf(type);
            if (coded != null) {
                binding = new Binding(type, coded, Form.NAMED, Views.Kind.NONE);
            } else {
                binding = Views.kindOf(type) == Views.Kind.NONE
                        ? new Binding(type, create(type), Form.NAMED)
                        : view(type);
            }
            bindings.putIfAbsent(type, binding);
        }
        return binding;
    }

    /** Null if no object of the class can be copied. */
    public @Nullable Form formIfAny(Class<?> type) {
        try {
            return unsupported.contains(type) ? null : bind(type).form();
        } catch (Refusal _) {
            unsupported.add(type);
            return null;
        }
    }

    /** See {@code ProgramClasses.isComparedByIdentity}. */
    public boolean isCompared(Class<?> type) {
        return !isReleased() && values.program.isComparedByIdentity(type);
    }

    /** It interns a copy, since the string itself would become the interned one if there were none. */
    @SuppressWarnings("ReferenceEquality")
    public static boolean isInterned(String text) {
        return new String(text).intern() == text;
    }

    private static void writeExactly(Encoder out, String text) {
        out.writeByte(isInterned(text) ? 1 : 0);
        out.writeString(text);
    }

    public Set<Class<?>> bound() {
        return Set.copyOf(bindings.keySet());
    }

    public Class<?> load(String name) {
        Class<?> type = classes.get(name);
        if (type == null) {
            try {
                type = Class.forName(name, false, loader);
            } catch (ClassNotFoundException _) {
                throw new Refusal("the class " + name + " is not in this program");
            }
            values.program.copying(type);
            classes.put(name, type);
        }
        return type;
    }

    private Form create(Class<?> type) {
        if (type.isArray()) {
            return new ArrayForm(type);
        }
        if (type.isRecord()) {
            return new RecordForm(type, this);
        }
        if (type.isHidden()) {
            lambdas.admit(type);
        }
        if (type.isHidden() || type == LambdaForm.MARKER) {
            return lambdas;
        }
        if (Enum.class.isAssignableFrom(type)) {
            // A constant with a body has a class of its own.
            Class<?> declaring = type.isEnum() ? type : type.getSuperclass();
            return enumForm(declaring);
        }
        Form other = Member.isJdk(type)
                ? ScalarForms.named(type)
                : isReleased() || !GuavaForms.mayBeSorted(type) ? GuavaForms.of(type) : null;
        if (other != null) {
            return other;
        }
        if (Member.isJdk(type) || type.isInterface()) {
            throw Substitutes.refuse(type);
        }
        return isReleased()
                ? new ReleasedObjectForm(type, new ReleasedLayout(type, values.program), values)
                : ObjectForm.of(type, values);
    }

    /** A constant's position finds it, and its name guards against another version of the enum. */
    private static <T> Form enumForm(Class<T> type) {
        T[] constants = type.getEnumConstants();
        return SimpleForm.leaf(
                type,
                (out, constant) -> {
                    out.writeNumber(((Enum<?>) constant).ordinal());
                    out.writeString(((Enum<?>) constant).name());
                },
                in -> {
                    int ordinal = in.readInt();
                    String name = in.readString();
                    if (ordinal >= constants.length
                            || !((Enum<?>) constants[ordinal]).name().equals(name)) {
                        throw new Refusal("it was made with a different version of " + type.getTypeName());
                    }
                    return constants[ordinal];
                });
    }

    private static void register(int tag, Form form, List<Class<?>> types) {
        BY_TAG[tag] = form;
        for (Class<?> type : types) {
            // The tags of wrappers that were written without what they wrap are still read.
            if (Views.kindOf(type) != Views.Kind.WHOLE) {
                BUILT_IN.put(type, new Binding(type, form, tag));
            }
        }
    }
}
