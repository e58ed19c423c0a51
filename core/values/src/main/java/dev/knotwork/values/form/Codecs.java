package dev.knotwork.values.form;

import dev.knotwork.Codec;
import dev.knotwork.UseCodec;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** A program's own codecs, found by annotation or in {@code META-INF/services}. */
public final class Codecs {
    private final ClassLoader loader;
    private volatile @Nullable Map<Class<?>, Class<?>> listed;

    public Codecs(ClassLoader loader) {
        this.loader = loader;
    }

    /** The form given by the codec of this class, or else by that of its nearest abstract supertype that has one. */
    @Nullable
    Form formOf(Class<?> type) {
        Choice choice = choose(type);
        return choice == null ? null : form(choice.served, choice.codec);
    }

    public boolean serves(Class<?> type) {
        return choose(type) != null;
    }

    private record Choice(Class<?> served, Class<?> codec) {}

    private @Nullable Choice choose(Class<?> type) {
        Queue<Class<?>> candidates = new ArrayDeque<>(List.of(type));
        while (!candidates.isEmpty()) {
            Class<?> candidate = candidates.remove();
            UseCodec annotation = candidate.getDeclaredAnnotation(UseCodec.class);
            Class<?> codec = annotation != null ? annotation.value() : listed().get(candidate);
            // The codec of a concrete class would drop whatever a subclass adds.
            if (codec != null && (candidate == type || Modifier.isAbstract(candidate.getModifiers()))) {
                return new Choice(candidate, codec);
            }
            if (candidate.getSuperclass() != null) {
                candidates.add(candidate.getSuperclass());
            }
            Collections.addAll(candidates, candidate.getInterfaces());
        }
        return null;
    }

    /** A new instance of the codec that serves this class, if one does. */
    public @Nullable Codec<Object, @Nullable Object> codecOf(Class<?> type) {
        Choice choice = choose(type);
        return choice == null ? null : instantiate(choice.codec);
    }

    @SuppressWarnings("unchecked")
    private static <T> Codec<T, @Nullable Object> instantiate(Class<?> codecClass) {
        return RawObjects.reflect(() -> {
            Constructor<?> constructor = codecClass.getDeclaredConstructor();
            constructor.setAccessible(true);
            return (Codec<T, @Nullable Object>) constructor.newInstance();
        });
    }

    private static <T> Form form(Class<T> type, Class<?> codecClass) {
        Codec<T, @Nullable Object> codec = instantiate(codecClass);
        // Nothing says whether the user's type can change, so it is assumed to.
        return new SimpleForm<>(
                type,
                Form.Nature.MUTABLE,
                (out, value) -> out.writeMade(() -> out.write(codec.encode(value), Slot.ANY)),
                in -> type.cast(codec.decode(in.readFinished(type))));
    }

    private Map<Class<?>, Class<?>> listed() {
        Map<Class<?>, Class<?>> known = listed;
        if (known == null) {
            known = new HashMap<>();
            try {
                for (var provider :
                        ServiceLoader.load(Codec.class, loader).stream().toList()) {
                    Class<?> type = typeServedBy(provider.type());
                    Class<?> rival = known.put(type, provider.type());
                    if (rival != null) {
                        throw new Refusal(type.getTypeName() + " has two codecs, " + rival.getName() + " and "
                                + provider.type().getName() + ". List only one");
                    }
                }
            } catch (ServiceConfigurationError e) {
                throw new Refusal("the list of codecs is wrong: " + e.getMessage());
            }
            listed = known;
        }
        return known;
    }

    private static Class<?> typeServedBy(Class<?> codec) {
        for (Type implemented : codec.getGenericInterfaces()) {
            Slot slot = Slot.of(implemented);
            if (slot.type == Codec.class && slot.argument(0).type != Object.class) {
                return slot.argument(0).type;
            }
        }
        throw new Refusal(codec.getName() + " must name its type, as in 'implements Codec<Money, String>'");
    }
}
