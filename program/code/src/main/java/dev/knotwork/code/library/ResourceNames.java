package dev.knotwork.code.library;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.NameAndTypeEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Tests for the files that some classes look up by a literal name, directly or through methods of their own. */
final class ResourceNames implements Predicate<String> {
    private static final Pattern LOOKUP = Pattern.compile("get(System)?Resource(s|AsStream)?|resources|getBundle");
    private static final Pattern WORD_BREAK = Pattern.compile("[/._]");

    /** The methods that take a string, and look something up. */
    private final Set<String> helpers = new HashSet<>();

    private final Set<String> files = new HashSet<>();
    private final Set<String> bundles = new HashSet<>();

    ResourceNames(List<ClassModel> classes) {
        for (int known = -1; known < helpers.size(); ) {
            known = helpers.size();
            classes.forEach(type ->
                    type.methods().forEach(method -> scan(type.thisClass().asInternalName(), method)));
        }
    }

    /** Those of a jar's classes that look something up, or have a literal that could be for one of these files. */
    static List<ClassModel> classesThatMayName(List<String> files, Path jar) throws IOException {
        Set<String> words = files.stream().flatMap(WORD_BREAK::splitAsStream).collect(Collectors.toSet());
        List<ClassModel> found = new ArrayList<>();
        try (ZipFile zip = new ZipFile(jar.toFile())) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                if (entry.getName().endsWith(Library.CLASS)) {
                    try (InputStream in = zip.getInputStream(entry)) {
                        ClassModel model = ClassFile.of().parse(in.readAllBytes());
                        if (StreamSupport.stream(model.constantPool().spliterator(), false)
                                .anyMatch(constant -> mayMatter(constant, words))) {
                            found.add(model);
                        }
                    } catch (IllegalArgumentException _) {
                        // It is no class, and so looks nothing up.
                    }
                }
            }
        }
        return found;
    }

    private static boolean mayMatter(PoolEntry constant, Set<String> words) {
        return constant instanceof StringEntry text
                ? WORD_BREAK.splitAsStream(text.stringValue()).allMatch(word -> word.isEmpty() || words.contains(word))
                : constant instanceof NameAndTypeEntry member
                        && LOOKUP.matcher(member.name().stringValue()).matches();
    }

    /** A literal is taken to be for the next call that takes a string. */
    private void scan(String owner, MethodModel method) {
        List<String> literals = new ArrayList<>();
        for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
            if (element instanceof ConstantInstruction constant && constant.constantValue() instanceof String text) {
                literals.add(text);
            } else if (element instanceof InvokeInstruction call
                    && call.type().stringValue().matches(".*Ljava/lang/String;.*\\).*")) {
                String name = call.name().stringValue();
                if (LOOKUP.matcher(name).matches()
                        || helpers.contains(call.owner().asInternalName() + "." + name)) {
                    if (literals.isEmpty()) {
                        helpers.add(owner + "." + method.methodName().stringValue());
                    }
                    literals.forEach(text -> add(owner, text));
                }
                literals.clear();
            }
        }
    }

    private void add(String owner, String name) {
        files.add(name.replaceFirst("^/", ""));
        files.add(Classes.packageOf(owner) + "/" + name);
        bundles.add(name.replace('.', '/'));
    }

    @Override
    public boolean test(String file) {
        return files.contains(file)
                || (file.endsWith(".properties")
                        && bundles.stream()
                                .anyMatch(base -> file.equals(base + ".properties") || file.startsWith(base + "_")));
    }
}
