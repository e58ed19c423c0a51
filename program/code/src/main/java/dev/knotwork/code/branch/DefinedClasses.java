package dev.knotwork.code.branch;

/** What branching needs from the class loader of a program, about the classes that it has defined. */
public interface DefinedClasses {
    boolean isAuthored(Class<?> type);

    boolean hasNativeMethods(Class<?> type);

    ClassInitializers initializers();
}
