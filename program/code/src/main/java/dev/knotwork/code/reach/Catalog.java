package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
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

/** What the analyses of one bundle's functions have in common. Any thread may use it. */
public final class Catalog {
    public final Classes classes;

    /** The classes of the program's authors, as opposed to their libraries, in order of name. */
    public final Set<String> authored;

    /** The codecs that are registered as services, in order. */
    final List<String> codecs = new ArrayList<>();

    private final Map<String, List<String>> children = new HashMap<>();
    private final Map<Symbol, Facts> facts = new ConcurrentHashMap<>();

    public Catalog(Classes classes) {
        this.classes = classes;
        this.authored = classes.authored();
        for (String name : classes.bundled()) {
            for (String supertype : classes.header(name).supertypes()) {
                children.computeIfAbsent(supertype, _ -> new ArrayList<>()).add(name);
            }
        }
        classes.listedIn("META-INF/services/dev.knotwork.Codec").forEach(name -> codecs.add(name.replace('.', '/')));
    }

    public Facts facts(MethodModel method) {
        return facts.computeIfAbsent(Symbol.of(method), _ -> new Facts(classes, method));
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

    /** A type of the bundle and all that extend it. */
    public Set<String> subtypes(String type) {
        Set<String> found = new TreeSet<>();
        addSubtypes(type, found);
        return found;
    }

    private void addSubtypes(String type, Set<String> found) {
        if (found.add(type)) {
            children.getOrDefault(type, List.of()).forEach(child -> addSubtypes(child, found));
        }
    }
}
