package dev.knotwork.code.library;

import dev.knotwork.code.classfile.CodeAnnotations;
import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.UserText;
import dev.knotwork.values.fields.SharedModels;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The classes that a bundle's code can name, read without loading them. Names are internal: {@code com/acme/Model}. */
public final class Classes {
    /** The element of {@code @Knot}. */
    public static final String AT_ONCE = "atOnce";

    static final String OBJECT = "java/lang/Object";

    /** The resource that lists the fields which count as having {@code @Cache}. */
    public static final String VOUCHED = "META-INF/knotwork/caches";

    /** The file that lists a program's codecs. */
    public static final String CODECS = "META-INF/services/dev.knotwork.Codec";

    private static final Pattern CLASS_IN_DESCRIPTOR = Pattern.compile("L([^;<>():\\[ ]+)[;<]");
    private static final Set<String> JDK_PACKAGES = jdkPackages();

    /** One library's part of a domain. */
    private record Part(Library library, Domain domain) {}

    private final Map<String, List<Part>> domains = new HashMap<>();
    private final Map<String, Optional<ClassModel>> models = new ConcurrentHashMap<>();
    private final Map<String, List<MethodModel>> methods = new ConcurrentHashMap<>();
    private final Map<String, Set<String>> ancestors = new ConcurrentHashMap<>();
    private final Set<String> authoredDomains;
    private final Set<String> authored;
    private final String mainClass;
    private final List<Library> libraries;

    private final Map<Class<?>, Object> analyses = new ConcurrentHashMap<>();

    private volatile @Nullable Set<String> vouched;

    /** @param libraries in the order in which they are searched */
    public Classes(String mainClass, List<Library> libraries) {
        this.mainClass = mainClass;
        this.libraries = libraries;
        for (Library library : libraries) {
            for (Domain domain : library.domains()) {
                domains.computeIfAbsent(domain.name, _ -> new ArrayList<>()).add(new Part(library, domain));
            }
        }
        authoredDomains = Authors.domains(mainClass, libraries);
        authored = inDomains(authoredDomains);
    }

    private static Set<String> jdkPackages() {
        Set<String> packages = new LinkedHashSet<>();
        for (Module module : ModuleLayer.boot().modules()) {
            if (module.getClassLoader() == null || module.getClassLoader() == ClassLoader.getPlatformClassLoader()) {
                module.getPackages().forEach(name -> packages.add(name.replace('.', '/')));
            }
        }
        return packages;
    }

    /**
     * The one object of a kind that remembers what has been worked out from these classes. All copies of a program share it,
     * so it must lead to no loader, and to nothing that a run has done.
     */
    public <T> T analysis(Class<T> kind, Supplier<T> make) {
        Object known = analyses.get(kind);
        if (known == null) {
            T made = make.get(); // It may ask for another kind.
            known = Objects.requireNonNullElse(analyses.putIfAbsent(kind, made), made);
        }
        return kind.cast(known);
    }

    /** The classes that are no library's: see {@link Authors}. */
    public Set<String> authored() {
        return authored;
    }

    public Set<String> authoredDomains() {
        return authoredDomains;
    }

    /** The binary name of the jar's Main-Class, or empty. */
    public String mainClass() {
        return mainClass;
    }

    public List<Library> libraries() {
        return libraries;
    }

    /** The lines of a resource in every library, without comments and blank lines, as in a list of services. */
    public List<String> listedIn(String resource) {
        return textsOf(resource).map(UserText::of).flatMap(Classes::entriesOf).toList();
    }

    /** The same with any byte order mark left in, as it is in the identities of first answers. */
    public List<String> listedAsWritten(String resource) {
        return textsOf(resource).flatMap(Classes::entriesOf).toList();
    }

    private Stream<String> textsOf(String resource) {
        return libraries.stream()
                .map(library -> library.read(resource))
                .filter(Objects::nonNull)
                .map(bytes -> new String(bytes, StandardCharsets.UTF_8));
    }

    public static Stream<String> entriesOf(String list) {
        return list.lines().map(line -> line.replaceFirst("#.*", "").strip()).filter(line -> !line.isEmpty());
    }

    /** Where a class that is not in the bundle comes from. */
    public static ClassLoader outside(String className) {
        return className.startsWith("dev.knotwork.")
                ? Classes.class.getClassLoader()
                : ClassLoader.getPlatformClassLoader();
    }

    public static String packageOf(String name) {
        return name.substring(0, Math.max(0, name.lastIndexOf('/')));
    }

    /** The classes that a descriptor mentions. */
    public static List<String> namedIn(String descriptor) {
        return CLASS_IN_DESCRIPTOR
                .matcher(descriptor)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    public static Stream<Annotation> annotations(AttributedElement element) {
        return element.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream());
    }

    public static boolean acceptsFirstAnswer(MethodModel function) {
        return annotations(function)
                .filter(annotation -> annotation.className().equalsString(Header.KNOT))
                .flatMap(annotation -> annotation.elements().stream())
                .anyMatch(element -> element.name().equalsString("acceptFirstAnswer")
                        && element.value() instanceof AnnotationValue.OfBoolean given
                        && given.booleanValue());
    }

    /** How many of a function's calls may run at once, in any order, or 0 if it does not say. */
    public static int atOnce(MethodModel function) {
        return annotations(function)
                .filter(annotation -> annotation.className().equalsString(Header.KNOT))
                .flatMap(annotation -> annotation.elements().stream())
                .filter(element -> element.name().equalsString(AT_ONCE))
                .mapToInt(element -> element.value() instanceof AnnotationValue.OfInt given ? given.intValue() : 0)
                .sum();
    }

    public static boolean isOverridable(MethodModel method) {
        return !method.flags().has(AccessFlag.STATIC)
                && !method.flags().has(AccessFlag.PRIVATE)
                && !method.flags().has(AccessFlag.FINAL)
                && !method.parent().orElseThrow().flags().has(AccessFlag.FINAL);
    }

    public static boolean isKnot(MethodModel method) {
        return annotations(method).anyMatch(annotation -> annotation.className().equalsString(Header.KNOT));
    }

    /** Every class of the bundle, in order of name. With large libraries that is slow. */
    public Set<String> bundled() {
        return inDomains(domains.keySet());
    }

    /** The classes of some domains, in order of name. */
    public Set<String> inDomains(Set<String> names) {
        Set<String> found = new TreeSet<>();
        for (String name : names) {
            domains.getOrDefault(name, List.of())
                    .forEach(part -> found.addAll(part.domain.classes().keySet()));
        }
        found.removeIf(name -> JDK_PACKAGES.contains(packageOf(name)));
        return found;
    }

    public boolean isBundled(String name) {
        return partOf(name) != null;
    }

    private @Nullable Part partOf(String name) {
        for (Part part : domains.getOrDefault(Domain.of(name), List.of())) {
            if (part.domain.classes().containsKey(name)) {
                return JDK_PACKAGES.contains(packageOf(name)) ? null : part;
            }
        }
        return null;
    }

    /** A class of the bundle, the JDK or Knotwork; null if there is none. Read its code through {@link #methods}. */
    public @Nullable ClassModel model(String name) {
        return models.computeIfAbsent(
                        name, _ -> Optional.ofNullable(bytes(name)).map(SharedModels::parse))
                .orElse(null);
    }

    /** What a worker's loader gives as the resource for a class. */
    public byte @Nullable [] asResource(String name) {
        Part part = partOf(name);
        return part != null
                ? part.library.read(name + Library.CLASS)
                : fileIn(ClassLoader.getPlatformClassLoader(), name);
    }

    /** The class file of a class of the bundle, the JDK or Knotwork; null if there is none. */
    public byte @Nullable [] bytes(String name) {
        Part part = partOf(name);
        if (part != null) {
            byte[] bytes = part.library.read(name + Library.CLASS);
            return bytes == null ? null : CodeAnnotations.hide(bytes);
        }
        return fileIn(outside(name.replace('/', '.')), name);
    }

    private static byte @Nullable [] fileIn(ClassLoader loader, String name) {
        try (InputStream in = loader.getResourceAsStream(name + Library.CLASS)) {
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A class that is missing looks like a plain subclass of {@code Object}. */
    public Header header(String name) {
        Part part = partOf(name);
        if (part != null) {
            return Objects.requireNonNull(part.domain.classes().get(name));
        }
        ClassModel model = name.startsWith("[") ? null : model(name);
        return model == null ? new Header(0, List.of(OBJECT), false) : Header.hierarchyOf(model);
    }

    /** The class itself, then its superclasses from the nearest, then all its interfaces. */
    public Set<String> ancestors(String name) {
        return ancestors.computeIfAbsent(name, _ -> {
            Set<String> found = new LinkedHashSet<>();
            String type = name;
            while (!type.isEmpty() && found.add(type)) {
                type = header(type).superclass();
            }
            List.copyOf(found).forEach(superclass -> addSupertypes(superclass, found));
            return found;
        });
    }

    private void addSupertypes(String name, Set<String> found) {
        for (String supertype : header(name).supertypes()) {
            if (found.add(supertype)) {
                addSupertypes(supertype, found);
            }
        }
    }

    /** Any number of threads may read the code of these at once, if the class is the bundle's. */
    public List<MethodModel> methods(String owner) {
        ClassModel model = owner.startsWith("[") ? null : model(owner);
        return model == null
                ? List.of()
                : methods.computeIfAbsent(
                        owner, _ -> isBundled(owner) ? SharedModels.withCodeParsed(model) : model.methods());
    }

    /** The {@code @Knot} methods, in order of class. */
    public List<MethodModel> functions() {
        return authored.stream()
                .filter(type -> header(type).usesKnotwork())
                .flatMap(type -> methods(type).stream())
                .filter(Classes::isKnot)
                .toList();
    }

    /** The method that a class itself declares. */
    public @Nullable MethodModel declared(String owner, String name, String descriptor) {
        for (MethodModel method : methods(owner)) {
            if (method.methodName().equalsString(name) && method.methodType().equalsString(descriptor)) {
                return method;
            }
        }
        return null;
    }

    /** The nearest declaration of a method, in the class that it is called through or above. */
    public @Nullable MethodModel resolve(Symbol method) {
        for (String owner : ancestors(method.owner())) {
            MethodModel found = declared(owner, method.name(), method.descriptor());
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    /** Every declaration of a method in a class and above it. */
    public List<MethodModel> declarations(String owner, Symbol method) {
        return ancestors(owner).stream()
                .map(type -> declared(type, method.name(), method.descriptor()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Whether the program vouches for a field as a cache, by {@code @Cache} or by a list, and a call could leave it half made. */
    public boolean isCache(Symbol field) {
        Set<String> listed = vouched();
        boolean mayBe = authored().contains(field.owner()) || (!listed.isEmpty() && isBundled(field.owner()));
        FieldModel declared = mayBe ? resolveField(field) : null;
        if (declared == null || isFixed(declared)) {
            return false;
        }
        String owner = Symbol.of(declared).owner().replace('/', '.');
        return listed.contains(owner)
                || listed.contains(owner + "." + field.name())
                || annotations(declared).anyMatch(mark -> mark.className().equalsString("Ldev/knotwork/Cache;"));
    }

    /** Whether a field is final, and holds a string or a primitive. */
    public static boolean isFixed(FieldModel field) {
        return field.flags().has(AccessFlag.FINAL)
                && field.fieldType().stringValue().matches(".|Ljava/lang/String;");
    }

    /** Whether the program lists the class with this binary name, or one around it, so that it may use the outside. */
    public boolean isListed(String className) {
        int nested = className.lastIndexOf('$');
        return vouched().contains(className) || (nested > 0 && isListed(className.substring(0, nested)));
    }

    /** The fields and classes that the program lists as caches. */
    public Set<String> vouched() {
        Set<String> known = vouched;
        if (known == null) {
            vouched = known = Set.copyOf(listedIn(VOUCHED));
        }
        return known;
    }

    /** The declaration of a field. The JVM looks in a class's interfaces before its superclass. */
    public @Nullable FieldModel resolveField(Symbol field) {
        ClassModel model = model(field.owner());
        if (model == null) {
            return null;
        }
        for (FieldModel declared : model.fields()) {
            if (declared.fieldName().equalsString(field.name())
                    && declared.fieldType().equalsString(field.descriptor())) {
                return declared;
            }
        }
        List<String> above = header(field.owner()).supertypes();
        for (int i = 1; i <= above.size(); i++) {
            FieldModel found = resolveField(new Symbol(above.get(i % above.size()), field.name(), field.descriptor()));
            if (found != null) {
                return found;
            }
        }
        return null;
    }
}
