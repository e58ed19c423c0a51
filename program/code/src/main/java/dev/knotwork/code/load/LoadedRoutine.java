package dev.knotwork.code.load;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.Contained;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.code.identity.Identities;
import dev.knotwork.code.settings.Sought;
import dev.knotwork.code.statics.Doubts;
import dev.knotwork.code.weave.Emit;
import dev.knotwork.code.weave.Weaver;
import dev.knotwork.guard.runtime.MethodTable;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.ContainedSignature;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.Origins;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A routine of a {@link Program}. Making one loads nothing, so it is safe while the JVM links a call site. */
final class LoadedRoutine implements Routine {
    private final Program program;
    private final Symbol method;
    private final boolean knot;
    private final boolean isStatic;

    /** See {@link Ages}. */
    private final int age;

    private final int atOnce;

    private final @Nullable Watch watch;

    private final String name;
    private final String label;

    // Made on first use. Threads that race make equal values, except for the attachment, which is made under a lock.
    private volatile @Nullable Key identity;
    private volatile @Nullable Sought sought;
    private volatile @Nullable Boolean acceptsFirstAnswer;
    private volatile @Nullable Boolean mayReadOutside;
    private volatile @Nullable Boolean mayReadInTurn;
    private volatile @Nullable Boolean mayNoticeInterrupt;
    private volatile @Nullable Signature signature;
    private volatile Hooks.@Nullable Body body;
    private volatile @Nullable Object attachment;
    private volatile @Nullable Routine lastWatched;
    private volatile @Nullable Routine lastContained;

    /** It is set before the body first runs. A plain field lets the JIT take the check of it out of a loop. */
    private CodeCheck.@Nullable Covered covered;

    private CodeCheck.@Nullable Covered foreseen;
    private @Nullable MethodTable table;

    LoadedRoutine(Program program, Symbol method, boolean knot, boolean isStatic, int age, @Nullable Watch watch) {
        this.program = program;
        this.method = method;
        this.knot = knot;
        this.isStatic = isStatic;
        this.age = age;
        this.watch = watch;
        this.name = Ages.nameOf(method, age, watch);
        this.label = method.label();
        this.atOnce = program.atOnce(method);
    }

    @Override
    public Key bundle() {
        return program.bundle();
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public String label() {
        return label;
    }

    @Override
    public boolean isKnot() {
        return knot || watch != null;
    }

    @Override
    public Key identity() {
        Key known = identity;
        if (known == null) {
            Identities all = program.identities();
            identity = known = switch (step()) {
                case ONLY -> program.identityOf(method);
                case ENTRY, ADOPTING -> all.entry(method);
                case DRAFTING, DRAFT ->
                    new Digest().add(all.entry(method), "draft" + age).finish();
                case RELEASED -> all.withEarlier(method).get(age - 1);
                case LASTING, COPYING -> all.lasting(method);
                case FORMER -> all.former(method).all().get(age - Ages.FORMER);
                case NOTE ->
                    all.note(
                            method,
                            age == Ages.NOTE
                                    ? all.lasting(method)
                                    : all.former(method).noted().get(age - Ages.FORMER_NOTES));
                case SIBLING -> all.plain(method);
                case CONTAINING -> all.containing(method, aged(0).identity(), Objects.requireNonNull(watch));
            };
        }
        return known;
    }

    @Override
    public byte[] stamped(byte[] outcome) {
        Sought known = sought;
        if (known == null) {
            sought = known = isKnot() ? program.identities().soughtBy(method) : Sought.NOTHING;
        }
        return Objects.requireNonNull(program.programLoader().machine())
                .stamps()
                .apply(outcome, known);
    }

    @Override
    public Step step() {
        return age == 0 && knot && acceptsFirstAnswer() ? Step.ENTRY : Ages.stepAt(age);
    }

    @Override
    public Routine at(Step step) {
        return aged(Ages.of(step));
    }

    @Override
    public Routine at(Step step, int series) {
        return aged(Ages.ofDraft(step, series));
    }

    @Override
    public int series() {
        return Ages.seriesAt(age);
    }

    @Override
    public List<Routine> released() {
        return IntStream.rangeClosed(1, program.identities().withEarlier(method).size())
                .mapToObj(this::aged)
                .toList();
    }

    @Override
    public List<Routine> lasting() {
        return formerAnd(Ages.FORMER, program.identities().former(method).all().size(), Ages.COPYING);
    }

    @Override
    public List<Routine> notes() {
        return formerAnd(
                Ages.FORMER_NOTES, program.identities().former(method).noted().size(), Ages.NOTE);
    }

    private List<Routine> formerAnd(int first, int count, int present) {
        return IntStream.concat(IntStream.range(first, first + count), IntStream.of(present))
                .mapToObj(this::aged)
                .toList();
    }

    @Override
    public boolean mayMissUnnotedAnswers() {
        return program.identities().mayMissUnnotedAnswers(method);
    }

    @Override
    public boolean mayHaveRekeyedAnswers() {
        return program.identities().mayHaveRekeyedAnswers();
    }

    @Override
    public boolean mayMissRekeyedAnswers() {
        return program.identities().mayMissRekeyedAnswers(method);
    }

    @Override
    public void checkDrops() {
        program.identities().undecidedDrops(method).refuse(method);
    }

    @Override
    public boolean allowsNewAnswers() {
        return program.identities().allowsNewAnswers(method);
    }

    @Override
    public boolean mayUse(String className) {
        return program.identities().mayUse(method, className.replace('.', '/'));
    }

    @Override
    public boolean allowsSiblings() {
        return program.identities().allowsSiblings(method);
    }

    @Override
    public String variableNames() {
        return program.identities().variableNames(method);
    }

    @Override
    public boolean isAboveFirstAnswer() {
        return program.firstAnswerCallers().include(method);
    }

    @Override
    public Origins.Cuts cuts() {
        return program.cuts();
    }

    @Override
    public void checkOrigins(Origins origins) {
        program.salts().checkOrigins(method, origins);
    }

    private Routine aged(int other) {
        return program.routine(Ages.nameOf(method, other, watch));
    }

    @Override
    public @Nullable Watch watch() {
        return watch;
    }

    @Override
    public Routine under(Watch callers) {
        Watch wanted = age == Ages.CONTAINING ? Objects.requireNonNull(watch).beneath(callers) : callers;
        Routine known = lastWatched;
        if (known == null || !wanted.equals(known.watch())) {
            lastWatched = known = program.routine(Ages.nameOf(method, age, wanted));
        }
        return known;
    }

    @Override
    public Routine contained(Watch wanted) {
        Routine known = lastContained;
        if (known == null || !wanted.equals(known.watch())) {
            lastContained = known = program.routine(Ages.nameOf(method, Ages.CONTAINING, wanted));
        }
        return known;
    }

    @Override
    public void checkStatics() {
        program.checkStatics(method);
    }

    @Override
    public String nameWithFingerprint() {
        return program.withFingerprint(method, name);
    }

    @Override
    public @Nullable Doubts compareStatics(String sent) {
        return program.compareStatics(sent);
    }

    @Override
    public boolean acceptsFirstAnswer() {
        Boolean known = acceptsFirstAnswer;
        if (known == null) {
            acceptsFirstAnswer = known = age != Ages.CONTAINING && program.acceptsFirstAnswer(method);
        }
        return known;
    }

    @Override
    public boolean mayReadOutside() {
        Boolean known = mayReadOutside;
        if (known == null) {
            mayReadOutside = known = program.readsOutside()
                    && !program.identities().firstAnswersOf(method).isEmpty();
        }
        return known;
    }

    @Override
    public boolean mayReadInTurn() {
        Boolean known = mayReadInTurn;
        if (known == null) {
            mayReadInTurn = known = mayReadOutside()
                    && program.identities().firstAnswersOf(method).stream().anyMatch(door -> program.atOnce(door) == 0);
        }
        return known;
    }

    @Override
    public boolean mayReadAhead() {
        return mayReadOutside()
                && program.identities().firstAnswersOf(method).stream().anyMatch(door -> program.atOnce(door) > 0);
    }

    @Override
    public int atOnce() {
        return atOnce;
    }

    @Override
    public boolean mayNoticeInterrupt() {
        Boolean known = mayNoticeInterrupt;
        if (known == null) {
            mayNoticeInterrupt = known = program.programLoader().interruptUse.mayNotice(method);
        }
        return known;
    }

    @Override
    public boolean mayReadResources() {
        return program.identities().coversResources(method);
    }

    @Override
    public Signature signature() {
        Signature known = signature;
        if (known == null) {
            signature = known = program.programLoader().asContext(() -> switch (step()) {
                case ONLY, ENTRY -> Signature.of(program.values(), reflect());
                case RELEASED, FORMER, COPYING, NOTE, SIBLING, DRAFTING, ADOPTING -> aged(0).signature();
                case LASTING, DRAFT -> aged(0).signature().lasting();
                case CONTAINING -> new ContainedSignature(aged(0).signature(), program.values().store);
            });
        }
        return known;
    }

    @Override
    public @Nullable MethodTable methods() {
        return table;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public @Nullable Object runBody(@Nullable Object[] arguments) throws Throwable {
        if (age == Ages.CONTAINING) {
            return new Contained.Value<@Nullable Object>(aged(0).runBody(arguments));
        }
        Hooks.Body known = body;
        if (known == null) {
            program.checkInitializers(method);
            CodeCheck.Covered found = isKnot()
                    ? program.programLoader().codeCheck.of(program.identities().coveredBy(method))
                    : CodeCheck.Covered.EVERYTHING;
            program.programLoader().codeCheck.beginning(found);
            covered = found;
            foreseen = program.programLoader().codeCheck.foreseenFor(method);
            table = found.toTable(program.loader(), foreseen);
            body = known = generateBody();
        }
        if (program.programLoader().dispatcher().running() == this) {
            MethodTable.use(table);
        }
        CodeCheck.Covered methods = Objects.requireNonNull(covered);
        methods.checkKept(program.loader(), label);
        Object result;
        try {
            result = known.run(arguments);
        } catch (Exception thrown) {
            if (!(thrown instanceof KnotworkException)) {
                methods.checkKept(program.loader(), label);
                program.checkLibraryInitializers(method);
                program.checkDigests(method, "throws " + thrown.getClass().getName() + " and leaves input in");
            }
            throw thrown;
        }
        methods.checkKept(program.loader(), label);
        program.checkLibraryInitializers(method);
        program.checkDigests(method, "returns and leaves input in");
        return result;
    }

    /** The methods that it may run, or null if it has not begun or is another program's. */
    CodeCheck.@Nullable Covered coveredIn(CodeCheck check) {
        return program.programLoader().codeCheck == check ? covered : null;
    }

    /** The same for those that it is foreseen to run. */
    CodeCheck.@Nullable Covered foreseenIn(CodeCheck check) {
        return program.programLoader().codeCheck == check ? foreseen : null;
    }

    @Override
    public Object attachment() {
        Object known = attachment;
        return known != null ? known : attach();
    }

    private synchronized Object attach() {
        Object known = attachment;
        if (known == null) {
            attachment = known = program.programLoader().dispatcher().attach(this);
        }
        return known;
    }

    private Method reflect() {
        try {
            Class<?> owner = owner();
            MethodHandles.Lookup lookup = program.programLoader().lookupIn(owner);
            MethodType type = MethodType.fromMethodDescriptorString(method.descriptor(), program.loader());
            MethodHandle handle = isStatic
                    ? lookup.findStatic(owner, method.name(), type)
                    : lookup.findVirtual(owner, method.name(), type);
            return MethodHandles.reflectAs(Method.class, handle);
        } catch (ReflectiveOperationException | LinkageError | TypeNotPresentException e) {
            throw unloadable(e);
        }
    }

    /** A hidden class in the method's nest calls it directly, and shows in no stack trace. */
    private Hooks.Body generateBody() {
        try {
            Class<?> owner = owner();
            byte[] bytes = ClassFile.of().build(ClassDesc.ofInternalName(method.owner() + "$Body"), out -> {
                out.withInterfaceSymbols(Emit.desc(Hooks.Body.class));
                out.withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ACC_PUBLIC,
                        code -> code.aload(0)
                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                .return_());
                out.withMethodBody(
                        "run", MethodTypeDesc.of(CD_Object, Emit.ARGUMENTS), ACC_PUBLIC, code -> call(code, owner));
            });
            return (Hooks.Body) program.programLoader()
                    .lookupIn(owner)
                    .defineHiddenClass(bytes, true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException | LinkageError e) {
            throw unloadable(e);
        }
    }

    private void call(CodeBuilder code, Class<?> owner) {
        MethodTypeDesc type = method.type();
        MethodTypeDesc passed = isStatic ? type : type.insertParameterTypes(0, Emit.desc(owner));
        for (int i = 0; i < passed.parameterCount(); i++) {
            code.aload(1).loadConstant(i).aaload();
            Emit.unbox(code, passed.parameterType(i));
        }
        if (knot) {
            code.aconst_null();
        }
        Opcode virtual = owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
        code.invoke(
                isStatic ? Opcode.INVOKESTATIC : virtual,
                Emit.desc(owner),
                method.name(),
                knot ? Weaver.bodyType(type) : type,
                owner.isInterface());
        Emit.box(code, type.returnType());
        code.areturn();
    }

    private Class<?> owner() throws ClassNotFoundException {
        return Class.forName(method.owner().replace('/', '.'), false, program.loader());
    }

    private KnotworkException unloadable(Throwable cause) {
        return new KnotworkException(
                "Cannot load " + label + ": " + cause + ". Check that its libraries are on the class path.", cause);
    }

    @Override
    public String toString() {
        return label;
    }
}
