package dev.knotwork.code.load;

import dev.knotwork.Knot;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/** A user's program, compiled by a test. Its main class is {@code Model}. */
record Sample(Map<String, byte[]> files) {
    static final String API =
            Knot.class.getProtectionDomain().getCodeSource().getLocation().getPath();

    static final String IMPORTS = "import dev.knotwork.*; import java.util.*; import java.util.function.*;"
            + " import java.util.concurrent.*; import java.util.concurrent.atomic.*;"
            + " import java.util.concurrent.locks.*; import java.util.stream.*; ";

    private static final JavaCompiler COMPILER = ToolProvider.getSystemJavaCompiler();
    private static final StandardJavaFileManager FILES = COMPILER.getStandardFileManager(null, null, null);

    /** Compiles the members of the class {@code Model}. */
    static Sample of(String members) {
        return compile("class Model { " + members + "\n}");
    }

    static Sample compile(String source, String... options) {
        Map<String, byte[]> files = new LinkedHashMap<>();
        JavaFileManager memory = new ForwardingJavaFileManager<>(FILES) {
            @Override
            public JavaFileObject getJavaFileForOutput(
                    Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
                return new SimpleJavaFileObject(URI.create("memory:///" + name), kind) {
                    @Override
                    public OutputStream openOutputStream() {
                        return new ByteArrayOutputStream() {
                            @Override
                            public void close() {
                                files.put(name.replace('.', '/') + ".class", toByteArray());
                            }
                        };
                    }
                };
            }
        };
        List<String> flags = new ArrayList<>(List.of("-g", "-proc:none", "-cp", API));
        flags.addAll(List.of(options));
        StringWriter errors = new StringWriter();
        JavaFileObject unit = new SimpleJavaFileObject(URI.create("memory:///Model.java"), JavaFileObject.Kind.SOURCE) {
            @Override
            public CharSequence getCharContent(boolean lenient) {
                return source.replaceFirst("^(package .*?;)?", "$0" + IMPORTS);
            }

            @Override
            public boolean isNameCompatible(String className, Kind kind) {
                return true;
            }
        };
        if (!COMPILER.getTask(errors, memory, null, flags, null, List.of(unit)).call()) {
            throw new AssertionError(errors);
        }
        return new Sample(files).with(JarFile.MANIFEST_NAME, "Manifest-Version: 1.0\nMain-Class: Model\n");
    }

    static Path jarOf(Class<?> type) {
        return Path.of(type.getProtectionDomain().getCodeSource().getLocation().getPath());
    }

    /** A program whose manifest names these jars. */
    static Sample compileWith(List<Path> libraries, String source) {
        StringBuilder classPath = new StringBuilder(API);
        StringBuilder manifest = new StringBuilder("Manifest-Version: 1.0\nMain-Class: Model\nClass-Path: ");
        for (Path jar : libraries) {
            classPath.append(File.pathSeparator).append(jar);
            manifest.append("\n  ").append(jar.toUri());
        }
        return compile(source, "-cp", classPath.toString()).with(JarFile.MANIFEST_NAME, manifest + "\n");
    }

    /** A {@code Model} with these members, whose manifest names this library as a jar of its own. */
    Sample linkedTo(String members) throws IOException {
        return compileWith(List.of(asLibrary()), "class Model { " + members + "\n}");
    }

    Path asLibrary() throws IOException {
        Path folder = Files.createTempDirectory(Files.createDirectories(Path.of("target/libraries")), "");
        return writeJar(folder.resolve("library.jar").toAbsolutePath(), 0);
    }

    Sample with(String name, String text) {
        return with(name, text.getBytes(StandardCharsets.UTF_8));
    }

    Sample with(String name, byte[] bytes) {
        Map<String, byte[]> more = new LinkedHashMap<>(files);
        more.put(name, bytes);
        return new Sample(more);
    }

    Path writeJar(Path jar, long time) {
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                ZipEntry entry = new ZipEntry(file.getKey());
                entry.setTime(time);
                out.putNextEntry(entry);
                out.write(file.getValue());
            }
            return jar;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Bundle bundle() {
        try {
            Path jar = writeJar(Files.createTempFile("sample", ".jar"), 0);
            try {
                return Bundle.ofJar(jar);
            } finally {
                Files.delete(jar);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Program load(Dispatcher dispatcher) {
        return Program.load(bundle(), new MemoryChunks(), dispatcher);
    }

    /** What {@code Model.test()} gives in plain Java. */
    Object plain() throws Throwable {
        return inPlainJava(Sample::test);
    }

    interface Use {
        Object of(ClassLoader loader) throws Throwable;
    }

    Object inPlainJava(Use use) throws Throwable {
        Path jar = writeJar(Files.createTempFile("sample", ".jar"), 0);
        try (URLClassLoader loader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
            loader.setDefaultAssertionStatus(false);
            Thread.currentThread().setContextClassLoader(loader);
            return use.of(loader);
        } finally {
            Thread.currentThread().setContextClassLoader(Sample.class.getClassLoader());
            Files.delete(jar);
        }
    }

    static Object test(ClassLoader loader) throws Throwable {
        try {
            return method(loader, "test").invoke(null);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    static Method method(ClassLoader loader, String name) throws ClassNotFoundException {
        Method method = Arrays.stream(loader.loadClass("Model").getDeclaredMethods())
                .filter(candidate -> candidate.getName().equals(name) && !candidate.isSynthetic())
                .findAny()
                .orElseThrow();
        method.setAccessible(true);
        return method;
    }

    /** The function of {@code Model} with this name. */
    Routine routine(String name) throws ClassNotFoundException {
        Program program = load(new Recorder());
        return program.routine(Routine.nameOf(method(program.loader(), name)));
    }

    /** The function that the program calls {@code f}. */
    static Routine f(Program program) throws ClassNotFoundException {
        return program.routine(Routine.nameOf(method(program.loader(), "f")));
    }

    /** What its {@code test} returns, encoded as the argument of {@link #f}. */
    static byte[] encoded(Sample sample) throws Throwable {
        Program sender = sample.load(new Recorder());
        return f(sender).signature().pass(new Object[] {test(sender.loader())}).bytes();
    }
}
