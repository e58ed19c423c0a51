package dev.knotwork.code.hooks;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.statics.Doubts;
import dev.knotwork.guard.runtime.MethodTable;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.Origins;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A static method of a loaded program: a {@code @Knot} function, or the body of a lambda that a client sent. */
public interface Routine {
    /** The {@link #name} of a static method. */
    static String nameOf(Method method) {
        return Symbol.of(method).toString();
    }

    /** The bundle that it was loaded from. */
    Key bundle();

    /** Finds it again in the same bundle: {@code com/acme/Model.value(Lcom/acme/Position;I)D}. */
    String name();

    /** Its name for people: {@code Model.value(Position, int)}. */
    String label();

    boolean isKnot();

    /** Whether it may read files, the network and the date. */
    boolean acceptsFirstAnswer();

    /** Whether it can reach a function that may. */
    boolean mayReadOutside();

    /** The same for one that must wait for its turn, since it does not declare {@link #atOnce}. */
    boolean mayReadInTurn();

    /** The same for one that does. */
    boolean mayReadAhead();

    /** How many of a first answer's calls may run at once, in any order. It is 0 if each must wait for its turn. */
    int atOnce();

    /** Whether it could end otherwise on an interrupted thread. */
    boolean mayNoticeInterrupt();

    /** Whether it may look for a resource, itself or through a library. */
    boolean mayReadResources();

    /** A digest of all the code that it can reach. */
    Key identity();

    /** On a worker: an ordinary outcome, with the stamp for all that the identity leaves out. */
    byte[] stamped(byte[] outcome);

    Step step();

    /** It is null unless it is called by {@code contain}, or beneath it. */
    @Nullable
    Watch watch();

    /** The same for a caller that has this watch. The step {@link Step#CONTAINING} keeps its own limit. */
    Routine under(Watch watch);

    /** The same function at the step {@link Step#CONTAINING}. */
    Routine contained(Watch watch);

    /** How many series of drafts have keys of their own. */
    int SERIES = 1 << 29;

    /** One of the three steps of a draft, in a series below {@link #SERIES}. */
    Routine at(Step step, int series);

    /** The series of a step of a draft. */
    int series();

    /** The same first answer at a step that has one identity. */
    Routine at(Step step);

    /** The same at the step {@link Step#RELEASED}, under each identity that it may have had, the latest first. */
    List<Routine> released();

    /** The steps that look under its lasting key, the oldest first. */
    List<Routine> lasting();

    /** The steps that look under the keys of its notes, the oldest first. */
    List<Routine> notes();

    /** Whether an earlier release may have saved answers for another build of it, and no operator has decided about those. */
    boolean mayMissUnnotedAnswers();

    /** Whether the cluster may hold first answers of a release that gave some arguments other keys. */
    boolean mayHaveRekeyedAnswers();

    /** The same, unless an operator has allowed this function's calls to run without finding them. */
    boolean mayMissRekeyedAnswers();

    /** Throws a {@code KnotworkException} for a first answer that might call a dropped function, until an operator has decided. */
    void checkDrops();

    /** Whether an operator has dropped the answers that an earlier release may have saved, or allows new ones beside them. */
    boolean allowsNewAnswers();

    /** Whether a first answer may use what the initializer of the class with this binary name has made. */
    boolean mayUse(String className);

    /** Whether an operator lets callers have their own first answers if they differ in code or a setting that may count. */
    boolean allowsSiblings();

    /** A digest of the names of the local variables that its identity leaves out. It never waits. */
    String variableNames();

    /** Whether it might call a function that accepts its first answer. */
    boolean isAboveFirstAnswer();

    /** How far results had been forgotten when its top-level call was made. */
    Origins.Cuts cuts();

    /** Throws a {@code KnotworkException} for a first answer that may have come of a forgotten result, until an operator has decided. */
    void checkOrigins(Origins origins);

    /** Throws a {@code KnotworkException} if its caller has changed static state that it reads. */
    void checkStatics();

    /** Its {@link #name} for a call from {@code main}, with which a worker refuses it if its own static state differs. */
    String nameWithFingerprint();

    /**
     * On a worker: throws if the fingerprint in a task's name for it shows that the caller has other static state.
     *
     * @return what is left to be settled before that caller gets the outcome, if anything
     */
    @Nullable
    Doubts compareStatics(String sent);

    Signature signature();

    /** What a thread may enter while the dispatcher says that it runs this. It is null until the body has first run. */
    @Nullable
    MethodTable methods();

    /** Runs the method's own code on this thread. */
    @Nullable
    Object runBody(@Nullable Object[] arguments) throws Throwable;

    /** What {@link Dispatcher#attach} returned for it. */
    Object attachment();
}
