package dev.knotwork.code;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Setting;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.live.StaticWatch;
import dev.knotwork.code.state.SettingGuard;
import dev.knotwork.code.weave.Weaver;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.net.InetAddress;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** Loads and weaves one bundle's classes, from memory. They see the JDK and Knotwork, but not Knotwork's libraries. */
final class ProgramLoader extends ClassLoader implements Hooks.Host {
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
    private final MethodHandles.Lookup lookup;

    ProgramLoader(
            Bundle bundle,
            Weaver weaver,
            SettingGuard guard,
            @Nullable StaticWatch watch,
            boolean accessOrder,
            Dispatcher dispatcher,
            Function<String, Routine> routines) {
        super(getPlatformClassLoader()); // It has no name, which stack traces would print.
        this.bundle = bundle;
        this.weaver = weaver;
        this.guard = guard;
        this.watch = watch;
        this.accessOrder = accessOrder;
        this.dispatcher = dispatcher;
        this.routines = routines;
        clearAssertionStatus(); // Results must not depend on the flags of the worker that happens to compute them.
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
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String file = name.replace('.', '/') + Library.CLASS;
        for (Library library : bundle.libraries()) {
            Library.Entry entry = library.entries().get(file);
            if (entry != null) {
                // If it is no class, the JVM says what is wrong with it.
                byte[] bytes = entry.header() == null ? entry.bytes() : weave(name, entry);
                definePackageOf(file, library);
                return defineClass(name, bytes, 0, bytes.length);
            }
        }
        return Classes.outside(name).loadClass(name);
    }

    private byte[] weave(String name, Library.Entry entry) {
        try {
            return weaver.weave(entry.bytes());
        } catch (IllegalArgumentException e) {
            throw new KnotworkException(
                    "Cannot prepare " + name + " to run on a cluster: " + e.getMessage()
                            + ". If a method or initializer is close to the JVM's limit of 64 KB, split it.",
                    e);
        }
    }

    /** Libraries read their own version from their package. */
    private synchronized void definePackageOf(String file, Library library) throws ClassNotFoundException {
        String name = Classes.packageOf(file).replace('/', '.');
        Library.Entry manifest = library.entries().get(JarFile.MANIFEST_NAME);
        if (name.isEmpty() || manifest == null || getDefinedPackage(name) != null) {
            return;
        }
        try {
            Attributes main = new Manifest(new ByteArrayInputStream(manifest.bytes())).getMainAttributes();
            definePackage(
                    name,
                    main.getValue(Attributes.Name.SPECIFICATION_TITLE),
                    main.getValue(Attributes.Name.SPECIFICATION_VERSION),
                    main.getValue(Attributes.Name.SPECIFICATION_VENDOR),
                    main.getValue(Attributes.Name.IMPLEMENTATION_TITLE),
                    main.getValue(Attributes.Name.IMPLEMENTATION_VERSION),
                    main.getValue(Attributes.Name.IMPLEMENTATION_VENDOR),
                    null);
        } catch (IOException e) {
            throw new ClassNotFoundException(file, e);
        }
    }

    @Override
    protected @Nullable URL findResource(String name) {
        Enumeration<URL> found = findResources(name);
        return found.hasMoreElements() ? found.nextElement() : null;
    }

    @Override
    protected Enumeration<URL> findResources(String name) {
        List<URL> found = new ArrayList<>();
        for (int i = 0; i < bundle.libraries().size(); i++) {
            if (bundle.libraries().get(i).entries().containsKey(name)) {
                found.add(url(i, name));
            }
        }
        return Collections.enumeration(found);
    }

    /** Opening looks at the path, because a URL that is resolved against this one keeps its handler. */
    private URL url(int library, String name) {
        String path = "/" + name;
        try {
            return URL.of(new URI("knotwork", "library" + library, path, null), new URLStreamHandler() {
                @Override
                protected URLConnection openConnection(URL url) throws IOException {
                    String file = URI.create(url.getPath()).getPath().substring(1);
                    Library.Entry entry =
                            bundle.libraries().get(library).entries().get(file);
                    if (entry == null) {
                        throw new FileNotFoundException(file);
                    }
                    return new URLConnection(url) {
                        @Override
                        public void connect() {}

                        @Override
                        public InputStream getInputStream() {
                            return new ByteArrayInputStream(entry.bytes());
                        }
                    };
                }

                @Override
                protected @Nullable InetAddress getHostAddress(URL url) {
                    return null; // Or else comparing two URLs would look the name up.
                }
            });
        } catch (URISyntaxException | MalformedURLException e) {
            throw new IllegalArgumentException(path, e);
        }
    }
}
