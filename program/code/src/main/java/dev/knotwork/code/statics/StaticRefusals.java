package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;

/** Words the errors about static fields. */
final class StaticRefusals {
    static final String ADVICE = " Workers do not share static state with your process, so they would not see"
            + " the change. Pass the value as an argument (in a Ref if it is large), or set it only in its class's"
            + " initializer. If it is a cache that never changes an answer, mark it @Cache, or list a library's field"
            + " in " + StaticChecks.VOUCHED + ".";

    static final String DIFFERS = "has another value in your process than its initializer gives it on a worker";

    private StaticRefusals() {}

    static KnotworkException cycleRefusal(Symbol function, Symbol field, Symbol early, String remedy) {
        return new KnotworkException(readerOf(function) + " reads the field " + field.label()
                + ", whose initializer can read " + early.label() + " before that is ready. Their classes"
                + " initialize each other, so the value depends on which a process uses first. " + remedy);
    }

    static KnotworkException refusal(Symbol function, Symbol field, String trouble) {
        return new KnotworkException(wording(function, field, trouble));
    }

    static String wording(Symbol function, Symbol field, String trouble) {
        return readerOf(function) + " reads the field " + field.label() + ", which " + trouble + "." + ADVICE;
    }

    static String readerOf(Symbol function) {
        return function.name().startsWith("lambda$")
                ? "A lambda in " + Symbol.simple(function.owner().replaceFirst(".*/", ""))
                : function.label();
    }
}
