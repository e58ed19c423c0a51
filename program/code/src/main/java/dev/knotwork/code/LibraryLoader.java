package dev.knotwork.code;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.statics.Foresight;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.LibraryStatics;
import dev.knotwork.values.Key;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Defines a program's opaque libraries on a worker, so that they can pass, initialized and compiled, to its next version or
 * its next run. They serve one copy at a time, and find all that copy's classes and resources, as if it had loaded them.
 *
 * <p>No answer may depend on what ran before. So they pass only between bundles with the same libraries, resources and environment, and only
 * while nothing <em>ties</em> them to their copy. They are tied once they have come upon one of its classes other than by
 * being given an object, once their static fields {@linkplain LibraryStatics keep} anything of it, or once it has
 * {@linkplain dev.knotwork.code.inputs.Traces done more} to its machine than read it. See journal/lasting-libraries.md.
 */
final class LibraryLoader extends WovenLoader {
    static {
        registerAsParallelCapable();
    }

    /** Each copy may leave a little behind, such as a jar that a URL names. */
    private static final int MOST_COPIES = 100;

    private static final int MOST_ABSENT = 10_000;

    /** Past this many in one copy, the walks of the stack would cost more than loading anew. */
    private static final int MOST_REFLECTIONS = 100_000;

    final MethodHandles.Lookup lookup;

    private final Key key;
    private final Queue<Class<?>> defined = new ConcurrentLinkedQueue<>();

    /** A library may remember that it has not found these. */
    private final Set<String> absent = ConcurrentHashMap.newKeySet();

    /** It may also keep the URL of a resource, so the jar must stay in the cache. */
    private final Set<Library> held = ConcurrentHashMap.newKeySet();

    private final AtomicInteger copies = new AtomicInteger(1);
    private final AtomicInteger reflections = new AtomicInteger();
    private volatile ProgramLoader program;
    private volatile @Nullable String tie;

    LibraryLoader(ProgramLoader program) {
        super(program.bundle);
        this.program = program;
        this.key = keyOf(program.bundle);
        this.lookup = defineHooks();
    }

    /** A first answer or a listed name lets the outside in, or lets anybody write, and then a library could keep anything. */
    static boolean suits(Bundle bundle) {
        Catalog catalog = bundle.catalog();
        return Guard.isInstalled()
                && catalog.libraries.exist()
                && !catalog.libraries.referToOwnCode()
                && catalog.classes.vouched().isEmpty()
                && catalog.functions().stream().noneMatch(Classes::acceptsFirstAnswer);
    }

    /** A class can open the jar that it came from, so each such jar must be the same in all its bytes. */
    private static Key keyOf(Bundle bundle) {
        Catalog catalog = bundle.catalog();
        return new Digest()
                .add(
                        catalog.libraries.opaqueParts(),
                        catalog.libraries.digest(),
                        bundle.searchPath().resources())
                .finish();
    }

    @Override
    public ProgramLoader ofProgram() {
        return program;
    }

    @Override
    public boolean servesOneCopy() {
        return false;
    }

    boolean defines(String className) {
        return bundle.catalog().isOpaque(className.replace('.', '/'));
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (defines(name)) {
            Class<?> type = super.findClass(name);
            defined.add(type);
            return type;
        }
        if (bundle.classes().isBundled(name.replace('.', '/'))) {
            tie("a library has looked for " + name); // The JVM will remember the answer.
            return program.loadClass(name);
        }
        return super.findClass(name);
    }

    @Override
    byte[] prepare(String name, Supplier<byte[]> compiled) {
        return program.prepare(name, compiled);
    }

    void tie(String why) {
        if (tie == null) {
            tie = why;
        }
    }

    void noteAbsent(String internalName) {
        if (absent.size() < MOST_ABSENT) {
            absent.add(internalName);
        } else {
            tie("the program has looked for too many classes in vain");
        }
    }

    void hold(Library library) {
        held.add(library);
    }

    /** A library has been given one of the copy's own classes for its name, through any loader. */
    void noteFound(Class<?> type) {
        tie("a library has looked for " + type.getName());
    }

    /** This also sees the classes that the JDK finds for a library, as providers of services or as resource bundles. */
    void noteReflection(Class<?> type) {
        if (tie == null
                && type.getClassLoader() != this
                && (reflections.incrementAndGet() > MOST_REFLECTIONS
                        || LibraryReflection.askerIs(asker -> asker.getClassLoader() == this))) {
            tie("a library may have reflected on " + type.getName());
        }
    }

    boolean fits(Bundle next) {
        return copies.get() < MOST_COPIES
                && suits(next)
                && key.equals(keyOf(next))
                && machineOf(program).traces.holdIn(next.environment())
                && absent.stream().noneMatch(next.classes()::isBundled);
    }

    /** What is known to tie it, without a search. */
    Optional<String> knownTie() {
        return Optional.ofNullable(tie).or(() -> machineOf(program).traces.tie());
    }

    /** The same after a search of its static state. None of the program's code may be running. */
    Optional<String> searchForTie() {
        if (knownTie().isEmpty()) {
            LibraryStatics.tieIn(staticState(), this, List.copyOf(defined)).ifPresent(this::tie);
        }
        return knownTie();
    }

    void passTo(ProgramLoader next, Predicate<String> isOwn) {
        machineOf(program).traces.passTo(machineOf(next), Foresight::isNoteOfMethod);
        staticState().keepOnly(this, isOwn);
        copies.incrementAndGet();
        reflections.set(0);
        bundle = next.bundle;
        program = next;
    }

    private static Machine machineOf(ProgramLoader program) {
        return Objects.requireNonNull(program.machine);
    }
}
