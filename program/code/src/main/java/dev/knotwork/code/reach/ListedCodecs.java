package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassSignature;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodSignature;
import java.lang.classfile.Signature;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds which of a program's listed codecs can serve a part of one function's arguments, result or exception. */
public final class ListedCodecs {
    private static final String CODEC = "dev/knotwork/Codec";

    private final Catalog catalog;
    private final Classes classes;

    /** The classes that can have objects, and their supertypes. */
    private final List<String> live;

    /** The classes of the places in those values, and of the objects that can be there. */
    private final Set<String> met = new HashSet<>();

    private boolean holdsAnything;

    private ListedCodecs(Catalog catalog, MethodModel function) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.live = new Reach(catalog, List.of(function))
                .parts().keySet().stream()
                        .filter(part -> part.kind() == Part.Kind.SHAPE)
                        .map(Part::subject)
                        .toList();
        MethodSignature signature = ArgumentTypes.signature(function);
        signature.arguments().forEach(this::add);
        add(signature.result());
        if (!function.flags().has(AccessFlag.STATIC)) {
            addClass(Symbol.of(function).owner());
        }
        addClass("java/lang/Throwable");
        addClass("java/util/Comparator");
        live.stream().flatMap(this::typesOf).forEach(types -> add(types.getLast()));
    }

    /** The program as it would be if it listed only those. */
    public static Catalog ofValuesOf(MethodModel function, Catalog catalog) {
        List<String> kept = new ArrayList<>();
        while (kept.size() < catalog.codecs().size()) {
            Catalog fewer = catalog.withCodecs(kept);
            ListedCodecs found = new ListedCodecs(fewer, function);
            List<String> more = catalog.codecs().stream()
                    .filter(codec -> !kept.contains(codec) && found.mayUse(codec))
                    .toList();
            if (more.isEmpty()) {
                return fewer;
            }
            kept.addAll(more);
        }
        return catalog;
    }

    private boolean mayUse(String codec) {
        return holdsAnything
                || typesOf(codec)
                        .allMatch(types -> !(types.getFirst() instanceof Signature.ClassTypeSig served)
                                || met.stream().anyMatch(place -> areRelated(place, nameOf(served))));
    }

    private boolean areRelated(String one, String other) {
        return classes.ancestors(one).contains(other)
                || classes.ancestors(other).contains(one);
    }

    /** The type that a class serves and the one that it makes, if it is a codec that names them. */
    private Stream<List<Signature>> typesOf(String codec) {
        return Optional.ofNullable(classes.model(codec)).stream()
                .map(Shapes::genericType)
                .filter(generic -> !generic.isEmpty())
                .flatMap(generic -> ClassSignature.parseFrom(generic).superinterfaceSignatures().stream())
                .filter(type -> nameOf(type).equals(CODEC) && !type.typeArgs().isEmpty())
                .map(type -> type.typeArgs().stream()
                        .<Signature>map(argument -> ((Signature.TypeArg.Bounded) argument).boundType())
                        .toList());
    }

    private void add(Signature type) {
        switch (type) {
            case Signature.BaseTypeSig _ -> {}
            case Signature.ArrayTypeSig array -> add(array.componentSignature());
            case Signature.TypeVarSig _ -> holdsAnything = true;
            case Signature.ClassTypeSig named -> {
                for (Signature.TypeArg argument : named.typeArgs()) {
                    if (argument instanceof Signature.TypeArg.Bounded bounded
                            && bounded.wildcardIndicator() != Signature.TypeArg.Bounded.WildcardIndicator.SUPER) {
                        add(bounded.boundType());
                    } else {
                        holdsAnything = true;
                    }
                }
                ClassModel model = classes.model(nameOf(named));
                holdsAnything |= model == null
                        || (named.typeArgs().isEmpty()
                                && Shapes.genericType(model).startsWith("<"));
                addClass(nameOf(named));
            }
        }
    }

    private void addClass(String name) {
        if (!met.add(name)) {
            return;
        }
        holdsAnything |= catalog.isOpaque(name);
        live.stream().filter(type -> classes.ancestors(type).contains(name)).forEach(this::addClass);
        classes.ancestors(name).stream()
                .filter(classes::isBundled)
                .flatMap(type -> Stream.ofNullable(classes.model(type)))
                .flatMap(model -> model.fields().stream())
                .filter(field -> !holdsAnything && !field.flags().has(AccessFlag.STATIC))
                .forEach(field -> add(ArgumentTypes.signature(field)));
    }

    private static String nameOf(Signature.ClassTypeSig type) {
        return Classes.namedIn(type.classDesc().descriptorString()).getFirst();
    }
}
