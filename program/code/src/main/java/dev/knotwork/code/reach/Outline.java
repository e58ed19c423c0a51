package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.values.Key;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.attribute.InnerClassInfo;
import java.lang.classfile.constantpool.ClassEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What reflection can read from a class without running one of its methods, and the classes that it leads on to. */
final class Outline {
    private final ClassModel model;

    Outline(Classes classes, String name) {
        this.model = Objects.requireNonNull(classes.model(name));
    }

    /** Of its fields and annotations. */
    Key digest() {
        Digest digest = new Digest().add(Shapes.genericType(model), annotationsOn(model));
        model.fields().forEach(field -> digest.add(Shapes.of(field), annotationsOn(field)));
        model.methods().stream()
                .filter(method -> !annotationsOn(method).isEmpty())
                .forEach(method -> digest.add(Symbol.of(method), annotationsOn(method)));
        return digest.finish();
    }

    /** The types of its own annotations, which hold their defaults, and the classes in their values. */
    List<String> namedInAnnotations() {
        return Classes.namedIn(annotationsOn(model));
    }

    /** The class that it is declared in. */
    Optional<String> outer() {
        return model.findAttribute(Attributes.enclosingMethod())
                .map(enclosing -> enclosing.enclosingClass())
                .or(() -> nested().filter(entry -> isThis(entry.innerClass()))
                        .flatMap(entry -> entry.outerClass().stream())
                        .findAny())
                .map(ClassEntry::asInternalName);
    }

    /** Its member classes and its permitted subclasses. */
    Stream<String> members() {
        return Stream.concat(
                        nested().filter(entry ->
                                        entry.outerClass().filter(this::isThis).isPresent())
                                .map(InnerClassInfo::innerClass),
                        model.findAttribute(Attributes.permittedSubclasses()).stream()
                                .flatMap(closed -> closed.permittedSubclasses().stream()))
                .map(ClassEntry::asInternalName);
    }

    private Stream<InnerClassInfo> nested() {
        return model.findAttribute(Attributes.innerClasses()).stream().flatMap(all -> all.classes().stream());
    }

    private boolean isThis(ClassEntry type) {
        return type.asInternalName().equals(model.thisClass().asInternalName());
    }

    private static String annotationsOn(AttributedElement element) {
        return Classes.annotations(element)
                .filter(annotation -> !annotation.className().equalsString(Header.KNOT))
                .map(Outline::text)
                .collect(Collectors.joining());
    }

    private static String text(Annotation annotation) {
        return annotation.elements().stream()
                .map(element -> element.name().stringValue() + "=" + text(element.value()))
                .collect(Collectors.joining(",", "@" + annotation.className().stringValue() + "(", ")"));
    }

    private static String text(AnnotationValue value) {
        return switch (value) {
            case AnnotationValue.OfAnnotation inner -> text(inner.annotation());
            case AnnotationValue.OfArray array ->
                array.values().stream().map(Outline::text).toList().toString();
            case AnnotationValue.OfClass type -> type.className().stringValue();
            case AnnotationValue.OfEnum constant ->
                constant.className().stringValue() + constant.constantName().stringValue();
            case AnnotationValue.OfConstant constant ->
                new Digest()
                        .add(constant.tag(), constant.resolvedValue())
                        .finish()
                        .toString();
        };
    }
}
