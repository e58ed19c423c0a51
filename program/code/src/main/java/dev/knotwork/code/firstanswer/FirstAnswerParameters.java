package dev.knotwork.code.firstanswer;

import dev.knotwork.code.library.Classes;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodSignature;
import java.lang.classfile.Signature;
import java.lang.reflect.AccessFlag;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells from the declared types whether a first answer's arguments could hold one mutable object in two places. */
public final class FirstAnswerParameters {
    private static final Pattern LEAF = Pattern.compile(
            "java/(lang/(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)|(time|math)/\\w+|util/(UUID|Currency|Locale))");
    private static final Pattern CONTAINER = Pattern.compile("java/util/\\w*(List|Set|Map|Collection|Optional)");
    private static final int SEVERAL = 2;
    private static final int MAX_DEPTH = 6;

    private FirstAnswerParameters() {}

    public static boolean mayShareObjects(MethodModel function, Classes classes) {
        MethodSignature declared = function.findAttribute(Attributes.signature())
                .map(generic -> generic.asMethodSignature())
                .orElseGet(() -> MethodSignature.of(function.methodTypeSymbol()));
        return !function.flags().has(AccessFlag.STATIC)
                || mutablesIn(declared.arguments().stream(), classes, 0) >= SEVERAL;
    }

    private static int mutablesIn(Stream<Signature> types, Classes classes, int depth) {
        return depth > MAX_DEPTH
                ? SEVERAL
                : Math.min(
                        SEVERAL,
                        types.mapToInt(type -> mutablesIn(type, classes, depth + 1))
                                .sum());
    }

    private static int mutablesIn(Signature type, Classes classes, int depth) {
        return switch (type) {
            case Signature.BaseTypeSig _ -> 0;
            case Signature.ArrayTypeSig array -> 1 + mutablesIn(array.componentSignature(), classes, depth);
            case Signature.ClassTypeSig named
            when LEAF.matcher(named.className()).matches() -> 0;
            case Signature.ClassTypeSig named
            when CONTAINER.matcher(named.className()).matches() ->
                named.typeArgs().isEmpty()
                        ? SEVERAL
                        : 1 + mutablesIn(named.typeArgs().stream().map(FirstAnswerParameters::boundOf), classes, depth);
            case Signature.ClassTypeSig named
            when classes.isBundled(named.className()) ->
                mutablesIn(Objects.requireNonNull(classes.model(named.className())), classes, depth);
            default -> SEVERAL;
        };
    }

    private static int mutablesIn(ClassModel type, Classes classes, int depth) {
        if (type.flags().has(AccessFlag.ENUM)) {
            return 0;
        }
        Stream<Signature> fields = type.fields().stream()
                .filter(field -> !field.flags().has(AccessFlag.STATIC))
                .map(FirstAnswerParameters::typeOf);
        return type.findAttribute(Attributes.record()).isPresent() ? mutablesIn(fields, classes, depth) : SEVERAL;
    }

    private static Signature typeOf(FieldModel field) {
        return field.findAttribute(Attributes.signature())
                .map(generic -> generic.asTypeSignature())
                .orElseGet(() -> Signature.of(field.fieldTypeSymbol()));
    }

    private static Signature boundOf(Signature.TypeArg argument) {
        return argument instanceof Signature.TypeArg.Bounded bounded
                        && bounded.wildcardIndicator() != Signature.TypeArg.Bounded.WildcardIndicator.SUPER
                ? bounded.boundType()
                : Signature.parseFrom("Ljava/lang/Object;");
    }
}
