package dev.knotwork.code.reach;

import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.flatMapping;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toCollection;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.values.UserText;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the program's own classes that a library may load by name, whichever function is running. A name can come from
 * {@code main} in an argument, so all the program's code and resources are searched.
 *
 * <p>This is a guess, since a name can also come from outside. {@code ByNameCheck} refuses the call when it was wrong.
 */
final class NamedClasses {
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_$./]+");

    private final Catalog catalog;
    private final Classes classes;
    private final NavigableSet<String> own;
    private final Set<String> found = new TreeSet<>();

    NamedClasses(Catalog catalog) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.own = new TreeSet<>(catalog.own());
    }

    Set<String> find() {
        for (String name : own) {
            ClassModel model = Objects.requireNonNull(classes.model(name));
            if (looksLikePlugin(name)) {
                found.add(name);
            }
            Set<String> generated = catalog.isLasting ? namesOfLambdas(name) : Set.of();
            for (PoolEntry entry : model.constantPool()) {
                if (entry instanceof StringEntry text && !generated.contains(text.stringValue())) {
                    addStartedBy(text.stringValue());
                    addMentionedIn(text.stringValue());
                }
            }
            for (MethodModel method : classes.methods(name)) {
                catalog.facts(method).nameTaken.stream().filter(own::contains).forEach(found::add);
            }
        }
        catalog.libraries.ownJars().forEach(this::addNamedInResources);
        // Usage texts and manifests name it, and it is the class that changes most.
        found.removeIf(catalog.isLasting ? this::hasMain : classes.mainClass().replace('.', '/')::equals);
        return found;
    }

    private boolean hasMain(String name) {
        return classes.ancestors(name).stream()
                .anyMatch(type -> classes.declared(type, "main", "([Ljava/lang/String;)V") != null
                        || classes.declared(type, "main", "()V") != null);
    }

    /** The strings that a class has only because the compiler names its serializable lambdas, such as a client's. */
    private Set<String> namesOfLambdas(String name) {
        Map<Boolean, Set<String>> strings = classes.methods(name).stream()
                .collect(partitioningBy(
                        method -> method.methodName().equalsString("$deserializeLambda$"),
                        flatMapping(NamedClasses::stringsIn, toCollection(HashSet::new))));
        Set<String> generated = Objects.requireNonNull(strings.get(true));
        generated.removeAll(Objects.requireNonNull(strings.get(false)));
        return generated;
    }

    private static Stream<String> stringsIn(MethodModel method) {
        return method.code().stream()
                .flatMap(CodeModel::elementStream)
                .flatMap(step ->
                        step instanceof ConstantInstruction constant && constant.constantValue() instanceof String text
                                ? Stream.of(text)
                                : Stream.empty());
    }

    /** A public class that anyone can make, and that fits a type from elsewhere. */
    private boolean looksLikePlugin(String name) {
        Header header = classes.header(name);
        MethodModel constructor = classes.declared(name, INIT_NAME, "()V");
        return header.is(ClassFile.ACC_PUBLIC)
                && !header.is(ClassFile.ACC_ABSTRACT)
                && constructor != null
                && constructor.flags().has(AccessFlag.PUBLIC)
                && classes.ancestors(name).stream()
                        .anyMatch(type -> !own.contains(type)
                                && !type.equals("java/lang/Object")
                                && !type.equals("java/io/Serializable"));
    }

    /** A package to scan, or the start of a name that is completed at run time, as in {@code "com.acme.rules." + n}. */
    private void addStartedBy(String constant) {
        Matcher start = NAME.matcher(constant);
        if (start.lookingAt() && (start.end() == constant.length() || constant.charAt(start.end()) <= '%')) {
            String prefix = start.group().replace('.', '/');
            boolean completed = start.end() < constant.length() && constant.charAt(start.end()) != ' ';
            if (!completed && !prefix.endsWith("/") && !prefix.endsWith("$")) {
                prefix += "/";
            }
            found.addAll(own.subSet(prefix, prefix + Character.MAX_VALUE));
        }
        if (own.contains(constant)) {
            found.add(constant);
        }
    }

    /** Qualified names anywhere in a text, also with a member after them, as in an expression language. */
    private void addMentionedIn(String text) {
        for (Matcher word = NAME.matcher(text); word.find(); ) {
            String name = word.group().replace('.', '/');
            if (name.contains("/") || name.contains("$")) {
                for (; !name.isEmpty(); name = Classes.packageOf(name)) {
                    if (own.contains(name)) {
                        found.add(name);
                    }
                }
            }
        }
    }

    private String withoutOverlooked(String list) {
        return list.lines()
                .filter(line -> Classes.entriesOf(UserText.of(new String(line.getBytes(ISO_8859_1), UTF_8)))
                        .noneMatch(entry -> catalog.overlooked.contains(entry.replace('.', '/'))))
                .collect(joining("\n"));
    }

    private void addNamedInResources(Library jar) {
        for (String file : jar.files()) {
            if (file.endsWith(Library.CLASS) || Library.isPackaging(file)) {
                continue;
            }
            String whole = new String(Objects.requireNonNull(jar.read(file)), ISO_8859_1);
            String text = file.equals(Classes.VOUCHED) ? withoutOverlooked(whole) : whole;
            for (String domain : catalog.libraries.ownDomains()) {
                if (domain.isEmpty()) {
                    NAME.matcher(text)
                            .results()
                            .map(word -> word.group())
                            .filter(own::contains)
                            .forEach(found::add);
                } else if (text.contains(domain.replace('/', '.'))) {
                    addMentionedIn(text);
                }
            }
        }
    }
}
