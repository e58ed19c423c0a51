package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the analyses of one bundle's functions have in common. Making one reads nothing, and any thread may use it. */
public final class Catalog {
    public final Classes classes;

    /** The classes of the program's authors, as opposed to their libraries, in order of name. */
    public final Set<String> authored;

    public final OpaqueLibraries libraries;

    final boolean stopsAtLibraries;

    private final Map<Symbol, Facts> facts = new ConcurrentHashMap<>();
    private final Map<String, WholeClass> wholes = new ConcurrentHashMap<>();

    // Made on first use.
    private @Nullable Map<String, List<String>> descendants;
    private @Nullable List<String> codecs;
    private @Nullable Set<String> loadable;
    private @Nullable List<String> providers;

    /** One whose analyses stop at {@link OpaqueLibraries}. */
    public Catalog(Classes classes) {
        this(classes, true);
    }

    private Catalog(Classes classes, boolean opaque) {
        this.classes = classes;
        this.authored = classes.authored();
        this.stopsAtLibraries = opaque;
        this.libraries = new OpaqueLibraries(classes, opaque);
    }

    /** One in which the libraries are read too, which takes seconds for each function if they are large. */
    public Catalog readingLibraries() {
        return new Catalog(classes, false);
    }

    /** Whether a class is the bundle's, and its code is read. */
    boolean isRead(String name) {
        return !libraries.isOpaque(name) && classes.isBundled(name);
    }

    public boolean isOpaque(String name) {
        return libraries.isOpaque(name) && classes.isBundled(name);
    }

    /** See {@link OpaqueLibraries}. */
    public boolean isOwn(String name) {
        return libraries.isOwnDomain(Domain.of(name)) && classes.isBundled(name);
    }

    /** The program's own classes, in order of name. */
    public Set<String> own() {
        return classes.inDomains(libraries.ownDomains());
    }

    public Facts facts(MethodModel method) {
        return facts.computeIfAbsent(Symbol.of(method), _ -> new Facts(classes, method));
    }

    public WholeClass whole(String name) {
        return wholes.computeIfAbsent(name, _ -> WholeClass.of(classes, name));
    }

    /** The codecs that are registered as services, in order. */
    synchronized List<String> codecs() {
        if (codecs == null) {
            codecs = classes.listedIn("META-INF/services/dev.knotwork.Codec").stream()
                    .map(name -> name.replace('.', '/'))
                    .toList();
        }
        return codecs;
    }

    /** The providers of the services that the JDK's core packages load, but for loggers, which change no answer. */
    public synchronized List<String> providersToJdk() {
        if (providers == null) {
            providers = Object.class.getModule().getDescriptor().uses().stream()
                    .filter(service -> !service.endsWith("$LoggerFinder"))
                    .sorted()
                    .flatMap(service -> classes.listedIn("META-INF/services/" + service).stream())
                    .map(name -> name.replace('.', '/'))
                    .toList();
        }
        return providers;
    }

    /** See {@link NamedClasses}. */
    public synchronized Set<String> loadableByName() {
        if (loadable == null) {
            loadable = new NamedClasses(this).find();
        }
        return loadable;
    }

    /** The authors' functions, in order of class. */
    public List<MethodModel> functions() {
        return classes.functions();
    }

    /** Whether a field that code names is a static one, or an enum's, that can change or hold what can. */
    public boolean mayBeState(Symbol reference) {
        FieldModel field = classes.isBundled(reference.owner()) ? classes.resolveField(reference) : null;
        return field != null
                && !field.flags().has(AccessFlag.SYNTHETIC)
                && !field.flags().has(AccessFlag.ENUM)
                && (field.flags().has(AccessFlag.STATIC)
                        || classes.ancestors(reference.owner()).contains("java/lang/Enum"))
                && !(field.flags().has(AccessFlag.FINAL)
                        && reference.descriptor().matches(".|Ljava/lang/String;"));
    }

    /** A type, and all that extend it among the classes that are read. */
    public synchronized Set<String> subtypes(String type) {
        if (descendants == null) {
            Map<String, List<String>> all = new HashMap<>();
            for (String name : classes.inDomains(libraries.readDomains())) {
                classes.ancestors(name)
                        .forEach(above -> all.computeIfAbsent(above, _ -> new ArrayList<>())
                                .add(name));
            }
            descendants = all;
        }
        Set<String> found = new TreeSet<>(descendants.getOrDefault(type, List.of()));
        found.add(type);
        return found;
    }
}
