package dev.knotwork.code.constants;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.firstanswer.FirstAnswerParameters;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.ContainSites;
import dev.knotwork.guard.runtime.Trust;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.fields.Findings;
import dev.knotwork.values.program.ProgramClasses;
import dev.knotwork.values.raw.FieldAccess;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds in a bundle's class files the static fields whose objects must keep their identity when they are passed. */
public final class ValueClasses implements ProgramClasses {
    private static final Comparator<StaticField> BY_NAME =
            Comparator.comparing(StaticField::owner).thenComparing(StaticField::name);

    private static final Pattern CONTAINER = Pattern.compile(
            "\\[+L(?!java/lang/String;).*|L(java/util|com/google/common/collect)/\\w*(List|Set|Map|Collection|Optional);");

    /** The static fields that functions may read, and the names of the methods that they may call. */
    private record Read(List<StaticField> own, List<StaticField> roots, Set<String> called) {}

    private final Classes classes;
    private final SequencedSet<String> caches;
    private final CalledNames called;
    private final LibraryConstants constants;
    private final @Nullable FieldAccess fields;
    private final Consumer<Class<?>> copied;
    private final boolean isUpgraded;
    private final BooleanSupplier usesParallelStreams;
    private final Predicate<String> isCompared;
    private final Mentions mentions;
    private final Findings findings;
    private volatile @Nullable Boolean hasStaticRefs;
    private volatile @Nullable Boolean hasFirstAnswers;
    private volatile @Nullable Boolean firstAnswersShowSharing;

    public ValueClasses(
            Classes classes,
            Collection<String> caches,
            @Nullable FieldAccess fields,
            Consumer<Class<?>> copied,
            boolean isUpgraded,
            BooleanSupplier usesParallelStreams,
            Predicate<String> isCompared,
            Findings findings) {
        this.isCompared = isCompared;
        this.findings = findings;
        this.usesParallelStreams = usesParallelStreams;
        this.mentions = classes.analysis(Mentions.class, () -> new Mentions(classes));
        this.isUpgraded = isUpgraded;
        this.copied = copied;
        this.fields = fields;
        this.constants = classes.analysis(LibraryConstants.class, () -> new LibraryConstants(classes));
        this.caches = new LinkedHashSet<>(caches);
        this.classes = classes;
        this.called = classes.analysis(CalledNames.class, () -> new CalledNames(classes));
    }

    @Override
    public boolean isLibrary(Class<?> type) {
        return isLibrary(internalName(type));
    }

    private boolean isLibrary(String name) {
        return classes.isBundled(name) && !classes.authored().contains(name);
    }

    @Override
    public Findings findings() {
        return findings;
    }

    @Override
    public void copying(Class<?> type) {
        copied.accept(type);
    }

    @Override
    public List<Field> lateFields(Class<?> type) {
        return LateFields.of(type, classes);
    }

    @Override
    public boolean isCalled(String method) {
        return called.contains(method);
    }

    @Override
    public boolean isCalledByFunctions(String method) {
        return read().called.contains(method);
    }

    @Override
    public boolean usesParallelStreams() {
        return usesParallelStreams.getAsBoolean();
    }

    @Override
    public boolean isComparedByIdentity(Class<?> type) {
        return isCompared.test(internalName(type));
    }

    @Override
    public boolean hasStaticRefs() {
        Boolean known = hasStaticRefs;
        if (known == null) {
            hasStaticRefs = known = StaticRefs.areIn(classes);
        }
        return known;
    }

    @Override
    public boolean hasFirstAnswers() {
        Boolean known = hasFirstAnswers;
        if (known == null) {
            hasFirstAnswers = known = firstAnswers().findAny().isPresent();
        }
        return known;
    }

    @Override
    public boolean firstAnswersShowSharing() {
        Boolean known = firstAnswersShowSharing;
        if (known == null) {
            firstAnswersShowSharing = known =
                    firstAnswers().anyMatch(function -> FirstAnswerParameters.mayShareObjects(function, classes));
        }
        return known;
    }

    private Stream<MethodModel> firstAnswers() {
        return classes.authored().stream()
                .flatMap(type -> classes.methods(type).stream())
                .filter(method -> Classes.isKnot(method) && Classes.acceptsFirstAnswer(method));
    }

    @Override
    public List<String> usersOf(Class<?> type) {
        return mentions.usersOf(internalName(type));
    }

    @Override
    public boolean readsUnchecked(Class<?> type, Field field) {
        // One library's bean mapper has no use for another's hidden field.
        boolean isInternal = !Modifier.isPublic(field.getModifiers()) && isLibrary(field.getDeclaringClass());
        // Many libraries use the first four, but only for objects of their own.
        return Stream.of("findVarHandle", "objectFieldOffset", "newUpdater", "writeObject")
                        .anyMatch(method -> mentions.isCalledNear(internalName(type), method))
                || Stream.of("findGetter", "unreflectGetter", "unreflectVarHandle")
                        .filter(called::contains)
                        .anyMatch(method -> !isInternal || mentions.isCalledNear(internalName(type), method));
    }

    @Override
    public boolean mayHaveOldAnswers() {
        return isUpgraded;
    }

    @Override
    public boolean isListedAsCache(String field) {
        return caches.contains(field);
    }

    @Override
    public List<String> listedCaches() {
        return List.copyOf(caches);
    }

    @Override
    public ProgramClasses relisting(Set<String> moved) {
        List<String> list = Stream.concat(caches.stream(), moved.stream())
                .filter(entry -> caches.contains(entry) != moved.contains(entry))
                .toList();
        return new ValueClasses(classes, list, fields, copied, isUpgraded, usesParallelStreams, isCompared, findings);
    }

    @Override
    public boolean isRefilled(String field) {
        return Trust.isLazy(field);
    }

    @Override
    public boolean isHarmless(String field) {
        return Trust.isHarmless(field);
    }

    @Override
    public List<StaticField> libraryConstants(Set<Class<?>> types) {
        Set<String> declared = types.stream().map(Class::descriptorString).collect(Collectors.toSet());
        return constantsBeside(types, declared::contains);
    }

    @Override
    public List<StaticField> libraryHolders(Set<Class<?>> types) {
        Set<String> declared = types.stream().map(Class::descriptorString).collect(Collectors.toSet());
        return constantsBeside(
                types,
                descriptor -> declared.contains(descriptor)
                        || CONTAINER.matcher(descriptor).matches());
    }

    private List<StaticField> constantsBeside(Set<Class<?>> types, Predicate<String> isDeclared) {
        return types.stream()
                .map(ValueClasses::internalName)
                .filter(this::isLibrary)
                .flatMap(name -> constants.beside(name).stream())
                .filter(constant -> isDeclared.test(constant.descriptor()))
                .map(LibraryConstants.Constant::field)
                .distinct()
                .sorted(BY_NAME)
                .toList();
    }

    @Override
    public @Nullable FieldAccess fieldAccess() {
        return fields;
    }

    @Override
    public List<StaticField> ownConstants() {
        return read().own;
    }

    @Override
    public List<StaticField> staticRoots() {
        return read().roots;
    }

    private Read read() {
        return classes.analysis(Read.class, this::readByFunctions);
    }

    /**
     * Follows static calls from the functions, and from the lambdas of clients and of {@code contain}. A library may call back any instance method,
     * so all of those are taken to be reached.
     */
    private Read readByFunctions() {
        Set<Symbol> seen = new HashSet<>();
        Set<StaticField> own = new HashSet<>();
        Set<StaticField> roots = new HashSet<>();
        Set<String> names = new HashSet<>();
        Queue<MethodModel> open = classes.authored().stream()
                .flatMap(type -> classes.methods(type).stream())
                .filter(ValueClasses::isEntry)
                .collect(Collectors.toCollection(ArrayDeque::new));
        open.addAll(ContainSites.lambdasIn(classes));
        while (!open.isEmpty()) {
            MethodModel method = open.remove();
            if (!seen.add(Symbol.of(method)) || method.code().isEmpty()) {
                continue;
            }
            for (CodeElement element : method.code().orElseThrow()) {
                if (element instanceof FieldInstruction access && access.opcode() == Opcode.GETSTATIC) {
                    if (isLibrary(access.owner().asInternalName())
                            && !access.typeSymbol().isPrimitive()) {
                        roots.add(new StaticField(
                                access.owner().asInternalName().replace('/', '.'),
                                access.name().stringValue()));
                    }
                    FieldModel field = isOwn(access.field()) ? classes.resolveField(symbol(access.field())) : null;
                    if (field != null && !FieldUse.isMarkedAsCache(field)) {
                        own.add(named(field));
                        classes.methods(access.owner().asInternalName()).stream()
                                .filter(each -> each.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
                                .forEach(open::add);
                    }
                }
                callees(element).forEach(callee -> names.add(callee.name().stringValue()));
                callees(element)
                        .filter(this::isOwn)
                        .map(callee -> classes.resolve(symbol(callee)))
                        .filter(Objects::nonNull)
                        .forEach(open::add);
            }
        }
        roots.addAll(own);
        classes.authored().stream()
                .flatMap(type -> Stream.ofNullable(classes.model(type)))
                .flatMap(model -> model.fields().stream())
                .filter(field -> field.flags().has(AccessFlag.ENUM))
                .forEach(constant -> roots.add(named(constant)));
        return new Read(
                own.stream().sorted(BY_NAME).toList(),
                roots.stream().sorted(BY_NAME).toList(),
                names);
    }

    private static boolean isEntry(MethodModel method) {
        String name = method.methodName().stringValue();
        return Classes.isKnot(method)
                || name.equals("$deserializeLambda$")
                || !(method.flags().has(AccessFlag.STATIC)
                        || method.flags().has(AccessFlag.PRIVATE)
                        || name.equals(ConstantDescs.INIT_NAME)
                        || name.equals("main"));
    }

    private static Stream<MemberRefEntry> callees(CodeElement element) {
        return switch (element) {
            case InvokeInstruction call -> Stream.of(call.method());
            case InvokeDynamicInstruction lambda ->
                lambda.invokedynamic().bootstrap().arguments().stream()
                        .filter(MethodHandleEntry.class::isInstance)
                        .map(handle -> ((MethodHandleEntry) handle).reference());
            default -> Stream.empty();
        };
    }

    private boolean isOwn(MemberRefEntry member) {
        return classes.authored().contains(member.owner().asInternalName());
    }

    private static Symbol symbol(MemberRefEntry member) {
        return new Symbol(
                member.owner().asInternalName(),
                member.name().stringValue(),
                member.type().stringValue());
    }

    private static StaticField named(FieldModel field) {
        return new StaticField(
                field.parent().orElseThrow().thisClass().asInternalName().replace('/', '.'),
                field.fieldName().stringValue());
    }

    private static String internalName(Class<?> type) {
        return type.getName().replace('.', '/');
    }
}
