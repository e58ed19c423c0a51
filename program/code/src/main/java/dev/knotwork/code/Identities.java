package dev.knotwork.code;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.code.reach.Shapes;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.Key;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Gives each function of a bundle its identity. docs/reruns.md states the rules. */
final class Identities {
    /** Changes with the rules, so that no result is trusted that weaker ones let through. */
    private static final int VERSION = 10;

    private static final ClassFile WITHOUT_DEBUG_INFORMATION = ClassFile.of(
            ClassFile.ConstantPoolSharingOption.NEW_POOL,
            ClassFile.DebugElementsOption.DROP_DEBUG,
            ClassFile.LineNumbersOption.DROP_LINE_NUMBERS,
            ClassFile.StackMapsOption.DROP_STACK_MAPS);

    private final Bundle bundle;
    private final Catalog catalog;
    private final Map<IdentityScope, Key> beyond = new EnumMap<>(IdentityScope.class);
    private final Map<Symbol, Finding> known = new ConcurrentHashMap<>();

    Identities(Bundle bundle, Catalog catalog) {
        this.bundle = bundle;
        this.catalog = catalog;
    }

    Key of(Symbol function) {
        return findingOf(function).identity();
    }

    /** A function's first calls arrive together, and must share one analysis. */
    private Finding findingOf(Symbol function) {
        Finding finding = known.get(function);
        if (finding != null) {
            return finding;
        }
        synchronized (this) {
            return known.computeIfAbsent(function, this::analyse);
        }
    }

    /** Does not wait for an analysis that is under way. */
    byte[] findings() {
        return Finding.encode(known);
    }

    synchronized void adopt(byte[] findings) {
        Finding.decode(findings).forEach(known::putIfAbsent);
    }

    private Finding analyse(Symbol function) {
        MethodModel method = Objects.requireNonNull(catalog.classes.resolve(function));
        Reach reach = new Reach(catalog, List.of(method));
        return new Finding(new Digest()
                .add(VERSION, Runtime.version().feature(), function, Shapes.genericType(method))
                .add(catalog.facts(method).digest, reach.digest())
                .add(catalog.classes.listedIn(StaticChecks.VOUCHED))
                .add(
                        reach.doubt().compareTo(IdentityScope.CODE) >= 0
                                ? bundle.salts()
                                : bundle.salts().of(reach.methods.keySet()))
                .add(beyond.computeIfAbsent(reach.doubt(), this::digestBeyond))
                .finish());
    }

    /** The authors' functions, in order of class. */
    synchronized List<Symbol> functions() {
        return catalog.functions().stream().map(Symbol::of).toList();
    }

    /** What a function's identity covers, in words. */
    synchronized String explain(Symbol function) {
        return new Reach(catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(function)))).explain();
    }

    private Key digestBeyond(IdentityScope doubt) {
        Digest digest = new Digest().add(doubt);
        for (Library library : doubt == IdentityScope.NONE ? List.<Library>of() : bundle.libraries()) {
            digest.add(library.resources());
            for (Domain domain : doubt == IdentityScope.RESOURCES ? List.<Domain>of() : library.domains()) {
                digest.add(domain.name, doubt == IdentityScope.CODE ? code(library, domain) : domain.summary.digest());
            }
        }
        return digest.finish();
    }

    /** Libraries are not rebuilt with new comments, so only the authors' classes are worth rewriting without them. */
    private Key code(Library library, Domain domain) {
        if (!catalog.authored.contains(domain.classes().keySet().iterator().next())) {
            return domain.summary.digest();
        }
        Digest digest = new Digest();
        for (String name : domain.classes().keySet()) {
            byte[] bare = WITHOUT_DEBUG_INFORMATION.transformClass(
                    WITHOUT_DEBUG_INFORMATION.parse(Objects.requireNonNull(library.read(name + Library.CLASS))),
                    ClassTransform.transformingMethodBodies((code, element) -> code.with(element)));
            digest.add(name, Key.ofContent(bare));
        }
        return digest.finish();
    }
}
