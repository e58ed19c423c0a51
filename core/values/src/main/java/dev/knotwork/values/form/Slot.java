package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.Primitive;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A place with a declared type, which saves naming the class of a value that is of exactly that type. */
public final class Slot {
    public static final Slot ANY = new Slot(Object.class, new Slot[0]);

    public final Class<?> type;
    public final @Nullable Primitive primitive;
    final Pieces.Credit writing = new Pieces.Credit();
    final Pieces.Credit reading = new Pieces.Credit();
    private final Slot[] arguments;

    /** Whether it is worth looking a value up among the large ones. A stale answer costs one more encoding. */
    boolean hadLarge;

    /** The same for a {@link MutablePiece}. */
    boolean hadMutablePiece;

    /** The first class seen here. The race is harmless: a binding is immutable. */
    private @Nullable Usual usual;

    private record Usual(Forms forms, Forms.Binding binding) {}

    private Slot(Class<?> type, Slot[] arguments) {
        this.type = type;
        this.primitive = Primitive.of(type);
        this.arguments = arguments;
    }

    public static Slot of(Type declared) {
        return switch (declared) {
            case Class<?> type -> new Slot(type, new Slot[0]);
            case ParameterizedType type ->
                new Slot(
                        (Class<?>) type.getRawType(),
                        Arrays.stream(type.getActualTypeArguments())
                                .map(Slot::of)
                                .toArray(Slot[]::new));
            case GenericArrayType type ->
                of(of(type.getGenericComponentType()).type.arrayType());
            case WildcardType type -> of(type.getUpperBounds()[0]);
            default -> ANY;
        };
    }

    /** Whether a value in this place can hold other objects. */
    public boolean mayHoldParts() {
        return type.isArray()
                ? !type.componentType().isPrimitive()
                : type == Ref.class || !(type.isPrimitive() || Forms.isLeaf(type));
    }

    /** The slot of a type argument. */
    Slot argument(int index) {
        return index < arguments.length ? arguments[index] : ANY;
    }

    public List<Slot> arguments() {
        return List.of(arguments);
    }

    /** A slot for any class, with the same type arguments. */
    Slot erased() {
        return arguments.length == 0 ? ANY : new Slot(Object.class, arguments);
    }

    Forms.Binding bind(Class<?> actual, Forms forms) {
        Usual known = usual;
        if (known != null && known.binding.type() == actual && known.forms == forms) {
            return known.binding;
        }
        // A function's identity covers only the code of the types that it declares.
        if (!type.isAssignableFrom(actual) && actual != Refs.StandIn.class) {
            throw new Refusal("it holds a " + actual.getTypeName() + " where a " + type.getTypeName()
                    + " is declared. Remove the unchecked cast that put it there");
        }
        Forms.Binding found = forms.bind(actual);
        // ANY is static, and must keep no class loader alive.
        if (known == null && this != ANY) {
            usual = new Usual(forms, found);
        }
        return found;
    }
}
