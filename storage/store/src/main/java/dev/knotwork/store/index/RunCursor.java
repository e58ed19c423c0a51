package dev.knotwork.store.index;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Walks a run's entries in order, passing over those before a log position. */
final class RunCursor {
    /** The hash once the entries are used up. */
    static final long END = Long.MAX_VALUE;

    /** Reading this many blocks takes some milliseconds. */
    private static final int BLOCKS_PER_PAUSE = 512;

    /** Lets more urgent work go first. */
    interface Pause {
        void take() throws IOException;
    }

    private final Pause pause;
    private final IndexRun run;
    private final long floor;
    private final ByteBuffer blocks = Blocks.buffer().limit(0);
    private long number = -1;
    private int block;
    private int entry;
    private int entries;

    long hash;
    long position;

    /** It starts on the first entry. */
    RunCursor(IndexRun run, long floor, Pause pause) throws IOException {
        this.pause = pause;
        this.run = run;
        this.floor = floor;
        advance();
    }

    void advance() throws IOException {
        do {
            if (entry == entries && !nextBlock()) {
                hash = END;
                return;
            }
            hash = Blocks.hash(blocks, block, entry);
            position = Blocks.position(blocks, block, entry++);
        } while (position < floor);
    }

    private boolean nextBlock() throws IOException {
        entry = 0;
        entries = run.entriesIn(++number);
        if (number % BLOCKS_PER_PAUSE == BLOCKS_PER_PAUSE - 1) {
            pause.take();
        }
        block += Blocks.BYTES;
        if (entries > 0 && block >= blocks.limit()) {
            run.read(number, blocks);
            block = 0;
        }
        return entries > 0;
    }
}
