package dev.knotwork.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Ref;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.form.Values;
import java.util.List;
import java.util.SplittableRandom;

/** What one process knows of values that hold Refs of each other. One in four takes two chunks and a manifest. */
final class Trees {
    record Tree(int number, byte[] bulk, List<Ref<Tree>> branches) {}

    private final Signature signature;

    Trees(ChunkStore chunks) {
        try {
            signature = Signature.of(
                    new Values(getClass().getClassLoader(), chunks),
                    Trees.class.getDeclaredMethod("tree", int.class, List.class));
        } catch (NoSuchMethodException e) {
            throw new LinkageError("tree", e);
        }
    }

    static Ref<Tree> tree(int number, List<Ref<Tree>> branches) {
        byte[] bulk = new byte[number % 4 == 0 ? 300_000 : 20];
        new SplittableRandom(number).nextBytes(bulk);
        return Ref.of(new Tree(number, bulk, List.copyOf(branches)));
    }

    /** Stores the content, and returns an outcome that names it. */
    byte[] encode(Ref<Tree> tree) {
        return Recomputable.marked(firstAnswer(tree));
    }

    byte[] firstAnswer(Ref<Tree> tree) {
        return signature.encodeResult(tree);
    }

    @SuppressWarnings("unchecked")
    Ref<Tree> decode(byte[] outcome) {
        try {
            return (Ref<Tree>) signature.decodeOutcome(Recomputable.unmarked(outcome));
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    /** Reads all that an outcome names, as a process with no caches would. */
    static void assertWhole(Shards shards, byte[] outcome) {
        assertWhole(new Trees(shards.uncached()).decode(outcome).get());
    }

    private static void assertWhole(Tree tree) {
        assertThat(tree.bulk()).hasSize(tree.number() % 4 == 0 ? 300_000 : 20);
        tree.branches().forEach(branch -> assertWhole(branch.get()));
    }
}
