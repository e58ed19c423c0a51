package dev.knotwork.code;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Setting;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.live.StaticWatch;
import dev.knotwork.code.state.SettingGuard;
import dev.knotwork.code.weave.Weaver;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.weave.WriteChecks;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Weaves one bundle's classes as they load, and is their way to the program that they belong to. */
final class ProgramLoader extends BundleLoader implements Hooks.Host, GuardedLoader {
    /** The resource that lists the fields which count as having {@code @Cache}. */
    static final String VOUCHED = "META-INF/knotwork/caches";

    static {
        registerAsParallelCapable();
    }

    private final Bundle bundle;
    private final Weaver weaver;
    private final SettingGuard guard;
    private final @Nullable StaticWatch watch;
    private final boolean accessOrder;
    private final Dispatcher dispatcher;
    private final Function<String, Routine> routines;
    private final StaticState staticState;
    private final MethodHandles.Lookup lookup;

    ProgramLoader(
            Bundle bundle,
            StaticState.Place place,
            Weaver weaver,
            SettingGuard guard,
            @Nullable StaticWatch watch,
            boolean accessOrder,
            Dispatcher dispatcher,
            Function<String, Routine> routines) {
        super(bundle);
        this.bundle = bundle;
        this.weaver = weaver;
        this.guard = guard;
        this.watch = watch;
        this.accessOrder = accessOrder;
        this.dispatcher = dispatcher;
        this.routines = routines;
        Classes classes = bundle.classes();
        this.staticState = new StaticState(
                place,
                name -> classes.authored().contains(name.replace('.', '/')),
                Set.copyOf(classes.listedIn(VOUCHED)));
        try (InputStream in = Objects.requireNonNull(Hooks.class.getResourceAsStream("Hooks.class"))) {
            byte[] hooks = in.readAllBytes();
            lookup = (MethodHandles.Lookup) defineClass(Hooks.class.getName(), hooks, 0, hooks.length)
                    .getMethod("lookup")
                    .invoke(null);
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    Bundle bundle() {
        return bundle;
    }

    MethodHandles.Lookup lookupIn(Class<?> type) throws IllegalAccessException {
        return MethodHandles.privateLookupIn(type, lookup);
    }

    @Override
    public StaticState staticState() {
        return staticState;
    }

    @Override
    public Dispatcher dispatcher() {
        return dispatcher;
    }

    @Override
    public Routine routine(String name) {
        return routines.apply(name);
    }

    @Override
    public boolean usesAccessOrder() {
        return accessOrder;
    }

    @Override
    public void initializing(Class<?> type, int change) {
        if (watch != null) {
            watch.initializing(type, change);
        }
    }

    @Override
    public void assigned(Class<?> type, String field) {
        Objects.requireNonNull(watch).assigned(type, field);
    }

    @Override
    public void got(ThreadLocal<?> local, @Nullable Object value) {
        Objects.requireNonNull(watch).got(local, value);
    }

    @Override
    public void dropped(ThreadLocal<?> local) {
        if (watch != null) {
            watch.dropped(local);
        }
    }

    @Override
    public void readingSetting(String name) {
        refuse(guard.refusalOf(Setting.valueOf(name)));
    }

    @Override
    public void readingProperty(String name) {
        refuse(guard.refusalOf(new Origin.Property(name)));
    }

    @Override
    public Locale locale() {
        refuse(guard.refusalIfChanged(Setting.LOCALE));
        return bundle.surroundings().locale();
    }

    @Override
    public ZoneId zone() {
        refuse(guard.refusalIfChanged(Setting.ZONE));
        return bundle.surroundings().zone();
    }

    /** The library may catch it, and the call must still fail. */
    private void refuse(@Nullable KnotworkException refusal) {
        if (refusal != null) {
            dispatcher.mishap(refusal);
            throw refusal;
        }
    }

    @Override
    byte[] prepare(String name, byte[] bytes) {
        try {
            byte[] woven = weaver.weave(bytes);
            return Guard.isInstalled() ? WriteChecks.weave(woven) : woven;
        } catch (IllegalArgumentException e) {
            throw new KnotworkException(
                    "Cannot prepare " + name + " to run on a cluster: " + e.getMessage()
                            + ". If a method or initializer is close to the JVM's limit of 64 KB, split it.",
                    e);
        }
    }
}
