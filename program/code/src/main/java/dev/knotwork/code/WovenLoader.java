package dev.knotwork.code;

import dev.knotwork.code.ahead.ProgramCode;
import dev.knotwork.code.branch.Branching;
import dev.knotwork.code.branch.ClassInitializers;
import dev.knotwork.code.branch.ProgramClasses;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.deadlock.Suspects;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.Lookups;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.inputs.ReadingSites;
import dev.knotwork.code.library.Library;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.Readings;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.weave.WriteChecks;
import dev.knotwork.values.form.Generators;
import dev.knotwork.values.form.Immutability;
import dev.knotwork.values.form.Values;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.MethodModel;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The way from a woven class to the copy of a program that it works for, whichever of that copy's loaders has defined it. */
abstract sealed class WovenLoader extends BundleLoader
        implements Hooks.Host, GuardedLoader, Generators, Machine.Owner, Suspects.Owner, ProgramCode, ProgramClasses
        permits ProgramLoader, LibraryLoader {
    static {
        registerAsParallelCapable();
    }

    WovenLoader(Bundle bundle) {
        super(bundle);
        setDefaultAssertionStatus(bundle.environment().enablesAssertions());
    }

    /** The loader of the program's own classes, which has all that belongs to one copy. */
    @Override
    public abstract ProgramLoader ofProgram();

    /** Gives it its own {@link Hooks}, and returns full access to its classes. */
    final MethodHandles.Lookup defineHooks() {
        try (InputStream in = Objects.requireNonNull(Hooks.class.getResourceAsStream("Hooks.class"))) {
            byte[] hooks = in.readAllBytes();
            return (MethodHandles.Lookup) defineClass(Hooks.class.getName(), hooks, 0, hooks.length)
                    .getMethod("lookup")
                    .invoke(null);
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private void tellLibraries(Consumer<LibraryLoader> news) {
        LibraryLoader libraries = ofProgram().libraries;
        if (libraries != null) {
            news.accept(libraries);
        }
    }

    @Override
    final void absent(String internalName) {
        tellLibraries(libraries -> libraries.noteAbsent(internalName));
    }

    @Override
    final void foundIn(Library library) {
        tellLibraries(libraries -> libraries.hold(library));
    }

    @Override
    public @Nullable Values values() {
        return ofProgram().values;
    }

    @Override
    public boolean isWorker() {
        return machine() != null;
    }

    @Override
    @Nullable
    Lookups lookups() {
        Machine machine = machine();
        return machine == null ? null : machine.lookups;
    }

    @Override
    public StaticState staticState() {
        return ofProgram().staticState;
    }

    @Override
    public byte[] withChecks(byte[] generated) {
        tellLibraries(libraries -> libraries.tie("the program has generated a class"));
        return WriteChecks.weave(ReadingSites.weave(generated));
    }

    @Override
    public int compiledModifiers(Method method) {
        String owner = method.getDeclaringClass().getName().replace('.', '/');
        if (method.getDeclaringClass().isHidden() || !bundle.classes().isBundled(owner)) {
            return method.getModifiers();
        }
        Symbol member = Symbol.of(method);
        MethodModel compiled = bundle.classes().declared(owner, member.name(), member.descriptor());
        if (compiled == null) {
            return method.isSynthetic() ? ADDED : method.getModifiers();
        }
        return compiled.flags().flagsMask();
    }

    @Override
    public @Nullable Object taskOwner() {
        return ofProgram().codeCheck.coveredHere();
    }

    @Override
    public void checkReflection(Class<?> type, boolean onlyOutline) {
        tellLibraries(libraries -> libraries.noteReflection(type));
        ofProgram().codeCheck.reflecting(type, onlyOutline);
    }

    @Override
    public void noteNeighbours(Class<?> type, @Nullable Object found) {
        ofProgram().codeCheck.lookedAround(type, found);
    }

    @Override
    public void noteOwnerAsked(Class<?> type) {
        ofProgram().codeCheck.askedForOwner(type);
    }

    @Override
    public Suspects suspects() {
        return ofProgram().suspects;
    }

    @Override
    public @Nullable Machine machine() {
        return ofProgram().machine;
    }

    @Override
    public Dispatcher dispatcher() {
        return ofProgram().dispatcher;
    }

    @Override
    public Routine routine(String name) {
        return ofProgram().routines.apply(name);
    }

    @Override
    public Branching branching() {
        return ofProgram().branching;
    }

    @Override
    public void binding() {
        if (!ofProgram().hasBound) {
            ofProgram().hasBound = true;
        }
    }

    @Override
    public boolean isAuthored(Class<?> type) {
        return bundle.classes().authored().contains(type.getName().replace('.', '/'));
    }

    @Override
    public boolean hasNativeMethods(Class<?> type) {
        return !type.isHidden()
                && !type.isArray()
                && bundle.classes().methods(type.getName().replace('.', '/')).stream()
                        .anyMatch(method -> method.flags().has(AccessFlag.NATIVE));
    }

    @Override
    public ClassInitializers initializers() {
        return ofProgram().initializers;
    }

    @Override
    public boolean isUnseeded(Object object) {
        return Readings.mustNotBeCopied(object);
    }

    @Override
    public boolean isImmutable(Object object) {
        Values known = values();
        return known != null && Immutability.isImmutable(object, known);
    }

    /** Few classes are asked for, so they are woven again and not kept. */
    @Override
    public byte @Nullable [] definedBytes(Class<?> type) {
        byte[] bytes = classFile(type.getName().replace('.', '/'));
        return bytes == null ? null : prepare(type.getName(), () -> bytes);
    }
}
