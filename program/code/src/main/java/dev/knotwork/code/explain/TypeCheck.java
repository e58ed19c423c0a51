package dev.knotwork.code.explain;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.BundleLoader;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.constants.ValueClasses;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.load.ProgramValues;
import dev.knotwork.values.check.UnsupportedTypes;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Lists the types of a program's functions that cannot be copied. It loads classes, and runs none of their code. */
final class TypeCheck {
    private final Classes classes;
    private final ValueClasses values;
    private final ClassLoader loader;

    TypeCheck(Bundle bundle) {
        this.classes = bundle.classes();
        this.values = ProgramValues.classesOf(bundle);
        this.loader = new BundleLoader(bundle) {
            @Override
            public byte[] prepare(String name, Supplier<byte[]> compiled) {
                return compiled.get();
            }
        };
    }

    List<String> unsupportedIn(Symbol function) {
        try {
            Method method = Arrays.stream(load(function.owner()).getDeclaredMethods())
                    .filter(each -> Routine.nameOf(each).equals(function.toString()))
                    .findAny()
                    .orElseThrow();
            return UnsupportedTypes.in(method, values, this::subtypes);
        } catch (LinkageError | TypeNotPresentException missing) {
            return List.of("Its types cannot be loaded: " + missing + ".");
        }
    }

    private List<Class<?>> subtypes(Class<?> type) {
        String name = type.getName().replace('.', '/');
        return classes.authored().stream()
                .filter(each -> !each.equals(name) && classes.ancestors(each).contains(name))
                .<Class<?>>map(this::load)
                .toList();
    }

    private Class<?> load(String internalName) {
        try {
            return Class.forName(internalName.replace('/', '.'), false, loader);
        } catch (ClassNotFoundException e) {
            throw new TypeNotPresentException(internalName, e);
        }
    }
}
