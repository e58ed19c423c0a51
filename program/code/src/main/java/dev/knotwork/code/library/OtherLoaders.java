package dev.knotwork.code.library;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.library.Unsent.Reason;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Finds what a client's loaders have beyond the jars and folders that are sent, or in place of what those have. */
final class OtherLoaders {
    private static final Pattern FINDS = Pattern.compile("find(Class|Resources?)");
    private static final Pattern DELEGATES = Pattern.compile("loadClass|getResource.*");
    private static final Pattern PATCH = Pattern.compile("(?:-Xbootclasspath/a:|--patch-module=[^=]*=)(.*)");

    /** The folder of a launched source file may be a user's home. */
    private static final int MOST_FILES_BESIDE_SOURCE = 10_000;

    private final Set<Path> sent;
    private final Unsent unsent;

    OtherLoaders(Set<Path> sent, Unsent unsent) {
        this.sent = sent;
        this.unsent = unsent;
    }

    /** @param libraries what is sent of the loader, in order */
    void note(ClassLoader loader, @Nullable ClassLoader context, List<Library> libraries) throws IOException {
        List<ClassLoader> chain = ClassPath.chainOf(loader);
        if (chain.stream().anyMatch(next -> overrides(next, FINDS))) {
            unsent.addTree(Reason.CUSTOM, "");
        }
        if (chain.stream().anyMatch(next -> overrides(next, FINDS) || overrides(next, DELEGATES))) {
            noteShadowed(loader, libraries);
        }
        if (ClassPath.isNarrow(context, loader)) {
            unsent.noteNarrowContext();
        }
        for (ClassLoader next : ClassPath.chainOf(context)) {
            if (!chain.contains(next)) {
                noteContext(next);
            }
        }
        for (String option : JvmFlags.all()) {
            Matcher patch = PATCH.matcher(option);
            for (String name : patch.matches() ? patch.group(1).split(File.pathSeparator, -1) : new String[0]) {
                if (!name.isEmpty() && Files.exists(Path.of(name))) {
                    addNames(Reason.PATCH, Path.of(name).toRealPath());
                }
            }
        }
    }

    /** The source launcher also finds the resources under the root of its source file, and compiles any class there on demand. */
    void noteBesideSource(Path root, Set<String> compiled) throws IOException {
        FolderListing all = FolderListing.of(root, sent, MOST_FILES_BESIDE_SOURCE);
        all.files().stream()
                .filter(name -> name.endsWith(".java"))
                .map(name -> name.replaceFirst("\\.java$", Library.CLASS))
                .filter(name -> !compiled.contains(name))
                .forEach(name -> unsent.add(Reason.UNCOMPILED, name));
        if (!sent.contains(root)) {
            // The launcher compiles the sources, and takes no class from there.
            List<String> resources = all.files().stream()
                    .filter(name -> !name.endsWith(".java") && !name.endsWith(Library.CLASS))
                    .toList();
            unsent.addAll(Reason.SOURCE, new FolderListing(resources, all.empty(), all.closed()));
        }
    }

    void noteContext(ClassLoader loader) {
        if (overrides(loader, FINDS) || (!(loader instanceof URLClassLoader) && overrides(loader, DELEGATES))) {
            unsent.addTree(Reason.CUSTOM, "");
        } else if (loader instanceof URLClassLoader || loader == ClassLoader.getSystemClassLoader()) {
            try {
                for (Path path : ClassPath.ownPathsOf(loader)) {
                    if (!sent.contains(path)) {
                        addNames(Reason.CONTEXT, path);
                    }
                }
            } catch (KnotworkException | IOException unlisted) {
                unsent.addTree(Reason.CUSTOM, "");
            }
        }
    }

    /** A bundle has the parent's copy of a name first. This asks the loader which one it really gives. */
    private void noteShadowed(ClassLoader loader, List<Library> libraries) throws IOException {
        Map<String, Library> first = new HashMap<>();
        for (Library library : libraries) {
            for (String name : library.files()) {
                Library earlier = first.putIfAbsent(name, library);
                if (earlier != null && !Library.isPackaging(name) && !name.startsWith(ModuleServices.FOLDER)) {
                    byte[] bundled = earlier.read(name);
                    if (!Arrays.equals(bundled, library.read(name)) && !Arrays.equals(bundled, given(loader, name))) {
                        unsent.add(Reason.SHADOWED, name);
                    }
                }
            }
        }
    }

    private static byte @Nullable [] given(ClassLoader loader, String name) throws IOException {
        ClassLoader giver = loader;
        if (name.endsWith(Library.CLASS)) {
            try {
                giver = Class.forName(Library.className(name).replace('/', '.'), false, loader)
                        .getClassLoader();
            } catch (ClassNotFoundException | LinkageError _) {
                return null;
            }
            if (giver instanceof URLClassLoader urls && urls.findResource(name) != null) {
                try (InputStream in = urls.findResource(name).openStream()) {
                    return in.readAllBytes();
                }
            }
        }
        try (InputStream in = giver == null ? null : giver.getResourceAsStream(name)) {
            return in == null ? null : in.readAllBytes();
        }
    }

    private void addNames(Reason reason, Path path) throws IOException {
        if (Files.isDirectory(path)) {
            unsent.addAll(reason, FolderListing.of(path, Set.of()));
            return;
        }
        try (ZipFile jar = new ZipFile(path.toFile())) {
            jar.stream()
                    .map(entry -> entry.getName().replaceFirst("^META-INF/versions/\\d+/", ""))
                    .filter(name -> reason == Reason.CONTEXT || !(name.endsWith("/") || Library.isPackaging(name)))
                    .filter(name -> !name.isEmpty())
                    .forEach(name -> unsent.add(reason, name));
        }
    }

    /** Whether a loader has code of its own, and not the JDK's, for one of these methods. */
    private static boolean overrides(ClassLoader loader, Pattern methods) {
        for (Class<?> type = loader.getClass(); !isJdk(type); type = type.getSuperclass()) {
            for (Method method : type.getDeclaredMethods()) {
                if (methods.matcher(method.getName()).matches()) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isJdk(Class<?> type) {
        return type.getClassLoader() == null || type.getName().equals(ClassPath.SOURCE_LAUNCHER);
    }
}
