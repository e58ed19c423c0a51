package dev.knotwork.worker.call;

import dev.knotwork.code.inputs.Footnotes;
import dev.knotwork.values.Pinned;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has a child process leave word of a program's native libraries before it uses them, since they may crash it. */
public final class LibraryWitness {
    private static volatile @Nullable Consumer<byte[]> listener;

    private LibraryWitness() {}

    public static void listen(Consumer<byte[]> only) {
        listener = only;
    }

    static void tell(Footnotes footnotes) {
        Consumer<byte[]> told = listener;
        if (told != null) {
            Pinned.run(told, () -> told.accept(footnotes.ofLibraries()));
        }
    }
}
