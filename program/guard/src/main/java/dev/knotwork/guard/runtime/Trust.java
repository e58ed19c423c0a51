package dev.knotwork.guard.runtime;

import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FileWriter;
import java.io.PrintStream;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.net.URL;
import java.nio.charset.Charset;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.Provider;
import java.security.SecureRandom;
import java.text.Collator;
import java.text.Format;
import java.util.Calendar;
import java.util.Collection;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.Set;
import java.util.Timer;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.regex.Pattern;

/** Everything that the barrier takes on trust from a type or a name. None of it applies to the program's own classes. */
final class Trust {
    /** Values that only fill in their own details, and machinery that holds no part of an answer. */
    private static final List<Class<?>> OPAQUE_TYPES = List.of(
            Class.class,
            ClassLoader.class,
            ClassValue.class,
            Module.class,
            ModuleLayer.class,
            Package.class,
            Thread.class,
            ThreadGroup.class,
            ThreadFactory.class,
            Executor.class,
            Timer.class,
            Throwable.class,
            AbstractOwnableSynchronizer.class,
            ReferenceQueue.class,
            Locale.class,
            Currency.class,
            Charset.class,
            Pattern.class,
            ResourceBundle.class,
            Provider.class,
            URL.class,
            URI.class,
            Path.class,
            FileSystem.class,
            File.class,
            FileDescriptor.class,
            PrintStream.class,
            FileOutputStream.class,
            FileWriter.class,
            SecureRandom.class,
            ThreadLocalRandom.class,
            ScopedValue.class,
            Runtime.class);

    private static final Set<Class<?>> BOXES = Set.of(
            Object.class,
            Boolean.class,
            Byte.class,
            Character.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class);

    private static final List<String> OPAQUE_PACKAGES = List.of(
            "java.lang.invoke.",
            "java.lang.reflect.",
            "java.lang.constant.",
            "java.lang.ref.Cleaner",
            "java.math.",
            "java.time.",
            "java.net.http.",
            "java.nio.channels.",
            "java.util.logging.",
            "java.util.concurrent.locks.",
            "java.util.jar.",
            "java.util.zip.ZipFile",
            "javax.management.",
            "jdk.internal.loader.",
            "jdk.internal.logger.",
            "jdk.internal.reflect.",
            "jdk.internal.ref.",
            "jdk.internal.net.",
            "sun.reflect.",
            "sun.invoke.",
            "sun.misc.",
            "sun.util.",
            "sun.nio.ch.",
            "sun.management.",
            "sun.security.jca.",
            "dev.knotwork.");

    private static final Set<String> LOGGING_PACKAGES =
            Set.of("slf4j", "log4j", "logback", "logging", "tinylog", "flogger");

    /** Counters that number a library's objects for its own use, and notes that it leaves on constants and never reads. */
    private static final Set<String> KNOWN_FIELDS = Set.of(
            "com.fasterxml.jackson.databind.module.SimpleModule.MODULE_ID_SEQ",
            "org.apache.poi.ss.formula.ptg.Ptg.ptgClass",
            "net.finmath.montecarlo.automaticdifferentiation.backward.RandomVariableDifferentiableAAD.indexOfNextRandomVariable",
            "net.finmath.montecarlo.automaticdifferentiation.forward.RandomVariableDifferentiableAD.indexOfNextRandomVariable");

    /** The lock and the spare cursors of a document of XMLBeans, on which POI is built. Its nodes are still checked. */
    private static final String XML_BEANS_LOCK = "org.apache.xmlbeans.impl.store.Locale";

    private static final Set<String> CACHE_WORDS = Set.of(
            "cache",
            "caches",
            "cached",
            "caching",
            "memo",
            "memoized",
            "memoizing",
            "memoizer",
            "interner",
            "interned",
            "canonicalizer",
            "lazy",
            "lru");

    private static final Set<String> NUMBER_WORDS =
            Set.of("next", "id", "sequence", "seed", "unique", "generate", "name", "number");

    private static final Set<String> POOL_WORDS = Set.of("pool", "pools", "recycler", "recyclers");

    /** A method whose name starts with one of these was called for the sake of the change. */
    private static final Set<String> COMMANDS = Set.of(
            "set",
            "put",
            "add",
            "register",
            "unregister",
            "remove",
            "clear",
            "reset",
            "next",
            "increment",
            "decrement",
            "inc",
            "dec",
            "update",
            "configure",
            "enable",
            "disable",
            "push",
            "pop",
            "offer",
            "poll",
            "accept",
            "record",
            "install",
            "mark",
            "append",
            "insert",
            "accumulate",
            "define",
            "use");

    /** A collection's method with one of these anywhere in its name, such as {@code getIfAbsentPut}, is a command too. */
    private static final Set<String> STORING_WORDS = Set.of("put", "add", "compute", "merge", "replace", "update");

    private static final Pattern WORD_BREAK =
            Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");

    private Trust() {}

    static boolean isOpaque(Class<?> type, Layout.Author author) {
        String name = type.getName();
        if (author == Layout.Author.KNOTWORK) {
            return !type.getPackageName().equals("dev.knotwork"); // A Ref is entered, for its content.
        }
        if (author == Layout.Author.JDK && (BOXES.contains(type) || startsWithAny(name, OPAQUE_PACKAGES))) {
            return true;
        }
        if (author == Layout.Author.LIBRARY
                && (hasWord(type.getPackageName().split("\\."), LOGGING_PACKAGES)
                        || hasWord(words(simple(name)), POOL_WORDS)
                        || name.endsWith("Mutex")
                        || name.equals(XML_BEANS_LOCK))) {
            return true;
        }
        if (author != Layout.Author.JDK && Throwable.class.isAssignableFrom(type)) {
            return false; // Its own fields are state like any other. Those that it inherits from the JDK stay opaque.
        }
        for (Class<?> opaque : OPAQUE_TYPES) {
            if (opaque.isAssignableFrom(type) && (author != Layout.Author.PROGRAM || !opaque.isInterface())) {
                return true;
            }
        }
        return false;
    }

    static boolean isLogging(Class<?> type) {
        return hasWord(type.getPackageName().split("\\."), LOGGING_PACKAGES);
    }

    static boolean isKnotworks(ClassLoader loader) {
        return loader.getClass().getName().startsWith("jdk.internal.loader.ClassLoaders");
    }

    static boolean isCacheClass(String name) {
        return hasWord(words(name), CACHE_WORDS);
    }

    /** A library has no other use for what may vanish, or for a concurrent map of its own make. */
    static boolean isCacheContainer(Object value) {
        return value instanceof SoftReference
                || value instanceof WeakHashMap
                || (value instanceof ConcurrentMap && value.getClass().getClassLoader() != null);
    }

    static boolean isCacheField(String name) {
        return hasWord(words(name), CACHE_WORDS);
    }

    /** What is in a pool belongs to whoever has taken it out. */
    static boolean isHarmlessField(String fullName, String name) {
        return KNOWN_FIELDS.contains(fullName) || hasWord(words(name), POOL_WORDS);
    }

    /** Whether some of this class's methods are {@link #isQuestion questions}. */
    static boolean takesQuestions(Class<?> type) {
        return isQuestion(type, "get") || isQuestion(type, "new");
    }

    /** Methods of the JDK that write to their object only to work out an answer, and leave it meaning the same. */
    static boolean isQuestion(Class<?> type, String method) {
        if ("java.xml".equals(type.getModule().getName()) && type.getName().contains("Factory")) {
            return method.startsWith("new") || method.startsWith("create");
        }
        return (type == Date.class || Calendar.class.isAssignableFrom(type) || Collator.class.isAssignableFrom(type))
                && (method.startsWith("get")
                        || method.startsWith("compare")
                        || method.startsWith("to")
                        || method.equals("equals"));
    }

    static boolean isCounter(Class<?> type) {
        return type == AtomicInteger.class || type == AtomicLong.class || type == LongAdder.class;
    }

    static boolean handsOutNumbers(String method) {
        return hasWord(words(method), NUMBER_WORDS);
    }

    static boolean isCommand(String method) {
        String[] words = words(method);
        return method.startsWith("getAnd") || (words.length > 0 && COMMANDS.contains(words[0]));
    }

    /** A library's collection is no more a cache than the JDK's is: the program decides what goes into it. */
    static boolean storesInCollection(Class<?> type, String method) {
        return (Map.class.isAssignableFrom(type) || Iterable.class.isAssignableFrom(type))
                && hasWord(words(method), STORING_WORDS);
    }

    /** The places where a library may keep a setting or a registry, as well as a cache. */
    static boolean mayHoldSettings(Object target) {
        return target instanceof Map
                || target instanceof Map.Entry[]
                || target instanceof Collection
                || target instanceof AtomicReference;
    }

    /** An object that hands work to an executor. Its settings say how the work is shared out, and not what it is. */
    static boolean schedulesWork(Object target) {
        for (Layout.Slot field : Layout.of(target.getClass()).declared()) {
            if (!Modifier.isStatic(field.modifiers()) && field.valueIn(target) instanceof Executor) {
                return true;
            }
        }
        return false;
    }

    /** Objects that are kept for each thread because they are not thread-safe, and that forget each use. */
    static boolean isScratch(Object value) {
        return value instanceof Format || value instanceof Collator || value instanceof MessageDigest;
    }

    private static String simple(String className) {
        return className.substring(className.lastIndexOf('.') + 1);
    }

    private static String[] words(String name) {
        return WORD_BREAK.split(name, -1);
    }

    private static boolean hasWord(String[] words, Set<String> sought) {
        for (String word : words) {
            if (sought.contains(word.toLowerCase(Locale.ROOT))) {
                return true;
            }
        }
        return false;
    }

    private static boolean startsWithAny(String name, List<String> prefixes) {
        for (String prefix : prefixes) {
            if (name.startsWith(prefix)) {
                return true;
            }
        }
        return false;
    }
}
