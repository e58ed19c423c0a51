package dev.knotwork.guard.caches;

import dev.knotwork.guard.caches.CacheCalls.Kind;
import dev.knotwork.guard.caches.CacheCalls.Site;
import dev.knotwork.guard.runtime.CacheCode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** The places where one program uses caches. It reads no class until it is asked. Any thread may use it. */
public final class CacheSites implements CacheCode {
    private static final String UNNAMED =
            "does not take the cache straight from the one field that it was built for, so its"
                    + " other loaders cannot be found. Call get(key, loader) on that field.";

    private final Function<String, byte @Nullable []> bytes;
    private final Supplier<? extends Collection<String>> authored;
    private final Methods methods;
    private final Map<String, List<Site>> ofClasses = new ConcurrentHashMap<>();
    private final Map<String, List<Site>> ofFields = new ConcurrentHashMap<>();
    private final Map<String, Boolean> loading = new ConcurrentHashMap<>();
    private final Map<String, Optional<String>> ignored = new ConcurrentHashMap<>();

    /** Both go by names such as {@code com/acme/Rates}. There are no bytes for a class of the JDK. */
    public CacheSites(Function<String, byte @Nullable []> bytes, Supplier<? extends Collection<String>> authored) {
        this.bytes = bytes;
        this.authored = authored;
        methods = new Methods(this::parse, authored);
    }

    @Override
    public @Nullable String faultOfStore(String type, int line, Object key) {
        if (key instanceof String text && at(type, line).anyMatch(site -> KeyParts.readsTwoWays(text, site.recipe()))) {
            return "has a key that joins texts, one of which contains the separator. Make the key a record.";
        }
        List<Site> stores = at(type, line)
                .filter(site -> isStore(site) && !isPlainPut(site))
                .toList();
        return stores.isEmpty()
                ? UNNAMED
                : stores.stream()
                        .flatMap(site -> faultOf(site).stream())
                        .findFirst()
                        .orElse(null);
    }

    /** An ordinary map may be filled on the same line as a cache. */
    private static boolean isPlainPut(Site site) {
        return site.kind() == Kind.PUT && site.field().isEmpty();
    }

    private Optional<String> faultOf(Site store) {
        if (store.field().isEmpty() || usesOf(store.field()).anyMatch(site -> site.kind() == Kind.ALIAS)) {
            return Optional.of(UNNAMED);
        } else if (!store.isSound()) {
            return Optional.of(
                    "may give another value for the same key. Use get(key, loader) with a loader that reads only"
                            + " its key, and make the key a record of all that the value depends on.");
        } else if (hasOwnLoader(store.field())) {
            return Optional.of("does not use the loader that the cache was built with. Use get(key).");
        }
        return usesOf(store.field())
                .filter(other -> other.kind() == Kind.LOAD || (other.kind() == Kind.PUT && other.isSound()))
                .filter(other -> !other.loader().equals(store.loader()))
                .findFirst()
                .map(other -> "has another loader than " + other.type() + "." + other.method() + " has at line "
                        + other.line() + ". Load it in one method, or give each loader a cache of its own.");
    }

    @Override
    public boolean hidesMiss(String type, int line) {
        List<Site> looks = at(type, line)
                .filter(site -> site.kind() == Kind.LOOK && !site.field().isEmpty())
                .toList();
        return !looks.isEmpty()
                && looks.stream()
                        .allMatch(look -> look.isSound()
                                && usesOf(look.field())
                                        .noneMatch(site -> isStore(site)
                                                && site.isSound()
                                                && faultOf(site).isPresent()));
    }

    @Override
    public boolean isFilled(String field) {
        return hasOwnLoader(field) || usesOf(field).anyMatch(CacheSites::isStore);
    }

    @Override
    public boolean isEmptied(String field) {
        return Stream.concat(usesOf(field), usesOf("")).anyMatch(site -> site.kind() == Kind.REMOVAL);
    }

    /** Whether the authors' code may give this field's cache a loader that would be refused in a function. */
    public boolean hasFaultyLoader(String field) {
        return Stream.concat(usesOf(field), usesOf(""))
                .anyMatch(site -> site.kind() == Kind.LOAD && faultOf(site).isPresent());
    }

    @Override
    public @Nullable String ignoredByEquals(String type) {
        return ignored.computeIfAbsent(
                        type,
                        _ -> parse(type).filter(this::hasEquals).flatMap(named -> {
                            Set<String> compared = KeyClasses.comparedFields(named);
                            return named.fields.stream()
                                    .filter(field ->
                                            (field.access & Opcodes.ACC_STATIC) == 0 && !compared.contains(field.name))
                                    .map(field -> type + "." + field.name)
                                    .findFirst();
                        }))
                .orElse(null);
    }

    private boolean hasEquals(ClassNode type) {
        return KeyClasses.method(type, "equals", KeyClasses.EQUALS).isPresent()
                || parse(type.superName).filter(this::hasEquals).isPresent();
    }

    private static boolean isStore(Site site) {
        return site.kind() == Kind.LOAD || site.kind() == Kind.PUT;
    }

    private boolean hasOwnLoader(String field) {
        return loading.computeIfAbsent(
                field,
                _ -> parse(ownerOf(field)).stream()
                        .flatMap(owner -> owner.fields.stream())
                        .anyMatch(each -> field.endsWith("." + each.name) && each.desc.endsWith("LoadingCache;")));
    }

    /** What the initializer of the field's own class stores is there in every process, and is left out. */
    private Stream<Site> usesOf(String field) {
        String owner = ownerOf(field);
        return ofFields
                .computeIfAbsent(
                        field,
                        _ -> Stream.concat(
                                        Stream.of(owner),
                                        authored.get().stream().sorted())
                                .flatMap(this::in)
                                .filter(site -> site.field().equals(field))
                                .filter(site -> !(isStore(site)
                                        && site.method().equals("<clinit>")
                                        && site.type().equals(owner)))
                                .toList())
                .stream();
    }

    private static String ownerOf(String field) {
        return field.substring(0, Math.max(0, field.lastIndexOf('.')));
    }

    private Stream<Site> at(String type, int line) {
        return in(type).filter(site -> site.line() == line);
    }

    private Stream<Site> in(String type) {
        return ofClasses
                .computeIfAbsent(
                        type.replace('/', '.'),
                        _ -> parse(type).stream()
                                .flatMap(named -> named.methods.stream()
                                        .flatMap(method -> CacheCalls.in(methods, named, method).stream()))
                                .toList())
                .stream();
    }

    private Optional<ClassNode> parse(String type) {
        byte[] file = type.isEmpty() ? null : bytes.apply(type.replace('.', '/'));
        if (file == null) {
            return Optional.empty();
        }
        ClassNode node = new ClassNode();
        new ClassReader(file).accept(node, ClassReader.SKIP_FRAMES);
        return Optional.of(node);
    }
}
