package dev.knotwork.code.classfile;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What an identity must cover beyond the code that a function visibly reaches. Each covers more than the last. */
public enum IdentityScope {
    NONE,
    /** It can read any resource. */
    RESOURCES,
    /** It can run any code. */
    CODE,
    /** It can see line numbers or the bytes of a class. */
    EVERYTHING;

    public static final String RESOURCE_BUNDLE = "java/util/ResourceBundle";

    /** Parts of the JDK that call a program back only through the objects that they are given. */
    private static final List<String> PLAIN = List.of(
            "java/lang/",
            "java/util/",
            "java/math/",
            "java/time/",
            "java/text/",
            "java/io/",
            "java/nio/",
            "java/security/MessageDigest",
            "dev/knotwork/",
            "[");

    private static final List<String> REFLECTIVE = List.of(
            "java/lang/Class",
            "java/lang/Module",
            "java/lang/Package",
            "java/lang/reflect/",
            "java/lang/invoke/",
            "java/lang/constant/",
            "java/lang/foreign/",
            "java/lang/management/",
            "java/io/ObjectInput",
            "java/io/ObjectOutput",
            "java/io/ObjectStream",
            "java/nio/file/FileSystems",
            "java/nio/file/spi/",
            "java/util/ServiceLoader",
            RESOURCE_BUNDLE,
            "java/util/logging/LogManager");

    /** Parts that fetch or parse data. They find a program's classes only as a library would, by an object or a name. */
    private static final Pattern FOR_DATA =
            Pattern.compile("javax?/(net/(?!URLClassLoader)|sql/|security/|crypto/|xml/).*|org/(w3c|xml)/.*");

    private static final Set<String> HARMLESS_ON_CLASS = Set.of(
            "getName",
            "getSimpleName",
            "getTypeName",
            "getPackageName",
            "toString",
            "desiredAssertionStatus",
            "cast",
            "isInstance",
            "isAssignableFrom",
            "isArray",
            "isPrimitive",
            "getComponentType",
            "getEnumConstants",
            "getClassLoader");

    private static final Set<String> BOOTSTRAPS = Set.of(
            "java/lang/invoke/LambdaMetafactory",
            "java/lang/invoke/StringConcatFactory",
            "java/lang/invoke/ConstantBootstraps",
            "java/lang/runtime/ObjectMethods",
            "java/lang/runtime/SwitchBootstraps");

    /** The doubt in a call of a method that is not the bundle's. What is not known to be plain is doubtful. */
    public static IdentityScope ofCall(Symbol called) {
        String owner = called.owner();
        String name = called.name();
        if (name.equals("getStackTrace")
                || name.equals("getAllStackTraces")
                || (name.equals("printStackTrace") && !called.descriptor().equals("()V"))
                || owner.startsWith("java/lang/StackWalker")) {
            return EVERYTHING;
        }
        if ((owner.startsWith("java/lang/") && name.startsWith("getResource"))
                || (owner.equals("java/net/URL") && name.equals("openStream"))
                || owner.equals(RESOURCE_BUNDLE)) {
            return RESOURCES;
        }
        if ((owner.equals("java/lang/Class") && HARMLESS_ON_CLASS.contains(name))
                || owner.equals("java/lang/ClassCastException")
                || owner.equals("java/lang/reflect/Array")
                || (owner.equals("java/lang/constant/ClassDesc") && name.equals("of"))) {
            return NONE;
        }
        return PLAIN.stream().anyMatch(owner::startsWith) && REFLECTIVE.stream().noneMatch(owner::startsWith)
                ? NONE
                : CODE;
    }

    /** Whether a method of the JDK, named by the class that declares it, can load or read a resource bundle. */
    public static boolean loadsBundle(Symbol declared) {
        return declared.owner().equals(RESOURCE_BUNDLE)
                || (declared.owner().startsWith("java/util/logging/")
                        && (declared.name().matches("logrb|.etResourceBundle.*")
                                || declared.selector().startsWith("getLogger(Ljava/lang/String;Ljava/lang/String;")
                                || declared.selector().startsWith("getAnonymousLogger(Ljava/lang/String;")));
    }

    /** Whether a call finds or runs code by name. Linking a lambda or a string concatenation does not. */
    public static boolean isReflection(Symbol called) {
        String owner = called.owner();
        return REFLECTIVE.stream().anyMatch(owner::startsWith) && !BOOTSTRAPS.contains(owner) && ofCall(called) == CODE;
    }

    public static boolean handlesData(Symbol called) {
        return FOR_DATA.matcher(called.owner()).matches();
    }

    public static IdentityScope ofBootstrap(Symbol bootstrap) {
        return BOOTSTRAPS.contains(bootstrap.owner()) ? NONE : CODE;
    }

    public IdentityScope or(IdentityScope other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
