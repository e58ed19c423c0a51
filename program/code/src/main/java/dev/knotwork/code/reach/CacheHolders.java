package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.FieldModel;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The classes that declare a field which a program marks {@code @Cache} or lists, or that it lists with fields which they inherit, by their internal names. */
public record CacheHolders(List<String> names) {
    private static final Set<String> PLACES = Set.of("Ljava/nio/file/Path;", "Ljava/io/File;", "Ljava/net/URI;");

    public static CacheHolders of(Catalog catalog) {
        return catalog.analysis(CacheHolders.class, CacheHolders::search);
    }

    private static CacheHolders search(Catalog catalog) {
        Classes classes = catalog.classes;
        Stream<String> listed = classes.vouched().stream()
                .flatMap(entry -> Stream.of(entry, entry.replaceFirst("\\.[^.]*$", "")))
                .map(name -> name.replace('.', '/'));
        List<Symbol> own = catalog.kept(
                "caches " + new TreeSet<>(classes.vouched()),
                () -> cachesIn(classes, classes.authored().stream()).toList());
        Stream<String> declaring =
                Stream.concat(cachesIn(classes, listed), own.stream()).map(Symbol::owner);
        Stream<String> inheriting = classes.vouched().stream()
                .map(name -> name.replace('.', '/'))
                .filter(type -> classes.isBundled(type) && inheritsFields(classes, type))
                .sorted();
        return new CacheHolders(Stream.concat(declaring, inheriting).distinct().toList());
    }

    /** Anybody may write to all of a listed class's object, such as the entries of a map that it extends. */
    private static boolean inheritsFields(Classes classes, String type) {
        return classes.ancestors(type).stream()
                .filter(above -> !above.equals(type) && !above.equals("java/lang/Enum"))
                .flatMap(above -> Stream.ofNullable(classes.model(above)))
                .flatMap(above -> above.fields().stream())
                .anyMatch(field ->
                        !field.flags().has(AccessFlag.STATIC) && !Classes.isFixed(field) && !isFixedPlace(field));
    }

    private static Stream<Symbol> cachesIn(Classes classes, Stream<String> types) {
        return types.filter(classes::isBundled)
                .flatMap(name -> Stream.ofNullable(classes.model(name)))
                .flatMap(type -> type.fields().stream())
                .filter(field -> !isFixedPlace(field))
                .map(Symbol::of)
                .filter(classes::isCache);
    }

    /** Listing a class takes in all its fields, and the name of the file that an object uses is no cache. */
    private static boolean isFixedPlace(FieldModel field) {
        return field.flags().has(AccessFlag.FINAL)
                && !field.flags().has(AccessFlag.STATIC)
                && PLACES.contains(field.fieldType().stringValue());
    }
}
