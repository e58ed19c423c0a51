package dev.knotwork.code;

import dev.knotwork.code.ahead.DirectFields;
import dev.knotwork.code.library.ValueClasses;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.form.Values;

/** Tells the encoding of values about a bundle's classes, in the same way on workers, under {@code run} and in clients. */
public final class ProgramValues {
    private ProgramValues() {}

    /** @param loader has the bundle's classes, woven or as they were compiled */
    public static Values of(Bundle bundle, ClassLoader loader, ChunkStore chunks) {
        return new Values(loader, chunks, loader instanceof ProgramLoader, classesOf(bundle));
    }

    static ValueClasses classesOf(Bundle bundle) {
        return new ValueClasses(
                bundle.classes(), bundle.classes().listedIn(StaticChecks.VOUCHED), DirectFields.ifAvailable());
    }
}
