package dev.knotwork.code.load;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.values.Key;

/** The environments of a program that runs in this process. */
public final class Environments {
    private Environments() {}

    /** The one that a call was sent with. It asks the cluster, so it can block. */
    public static Environment sentWith(Key bundle, Program program) {
        return Bundle.fetch(bundle, program.values().store).environment();
    }

    /** The one that a call would be sent with now. */
    public static Environment now(Program program) {
        return program.programLoader().bundle().with(Salts.NONE).environment();
    }
}
