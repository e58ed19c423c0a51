package dev.knotwork.code.library;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Tests for the files that some classes look up by a literal name, directly or through methods of their own. */
final class ResourceNames implements Predicate<String> {
    private static final Pattern LOOKUP = Pattern.compile("get(System)?Resource(s|AsStream)?|resources|getBundle");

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
