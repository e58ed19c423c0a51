package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.util.zip.CRC32C;

/**
 * The life of one key. The same messages pass from a worker to its hub, and from a hub to the key's shard.
 * A {@link SectionMessage} can stand for many.
 *
 * <p>Whatever is sent up, but for {@link Release} and {@link Fail}, makes the sender a waiter, until it is told
 * {@link Saved}, {@link Won} or {@link Failed}. All of it is forgotten when the link closes, and the sender repeats it on the next.
 * Only {@link Saved} and {@link Won} bear on answers. The rest saves work, so a stray or repeated message is harmless.
 */
public sealed interface KeyMessage extends Message {
    Key key();

    /** Up: I want the value, and can compute it. Answered with Saved, Granted or Wait, and at once unless the shard is overloaded. */
    record Claim(Key key) implements KeyMessage {}

    /** Up: I want the value, but do not grant it to me. Answered at once with Saved or Wait. Clients may send it. */
    record Watch(Key key) implements KeyMessage {}

    /** Up, on a new link: I am computing this already. If another holds it, I count as a claimant. */
    record Hold(Key key) implements KeyMessage {}

    /**
     * Up, from anyone, holder or not: save this unless a value is saved. Answered with Saved or Won, once that is on a
     * majority's disks. A hub takes it from a client only if the key is {@code Key.ofContent(value)}.
     */
    record Commit(Key key, byte[] value) implements KeyMessage {}

    /**
     * Up: I neither hold nor want this any more. If I held it, another claimant is granted it.
     *
     * @param crashes from the losses of its holders so far. It outlasts the claim by some minutes.
     */
    record Release(Key key, CrashCount crashes) implements KeyMessage {}

    /** Up, from the holder: it failed by circumstance. The other waiters are told Failed, and nothing is saved. */
    record Fail(Key key, byte[] failure) implements KeyMessage {}

    /** Down: the key's one value, for good. */
    record Saved(Key key, byte[] value) implements KeyMessage {}

    /**
     * Down, in place of Saved, to a holder whose last word on the key was its Commit: your value is the saved one. It may
     * cross later messages about the key, which get answers of their own. So one who has no such value ignores it.
     */
    record Won(Key key, int checksum) implements KeyMessage {
        public static Won of(Key key, byte[] value) {
            return new Won(key, checksumOf(value, 0, value.length));
        }

        public static int checksumOf(byte[] bytes, int start, int length) {
            CRC32C crc = new CRC32C();
            crc.update(bytes, start, length);
            return (int) crc.getValue();
        }

        /** Whether it speaks of this value, and not of one that was committed earlier for the same key. */
        public boolean confirms(byte[] committed) {
            return checksum == checksumOf(committed, 0, committed.length);
        }
    }

    /** Down: compute it. This can also follow a Wait, when the holder is lost. */
    record Granted(Key key, CrashCount crashes) implements KeyMessage {}

    /** Down: it is not saved yet, and it is not yours. */
    record Wait(Key key) implements KeyMessage {}

    /**
     * Down: its holder failed by circumstance. One who has sent a Commit is not told, and waits on for Saved. One who
     * gives up the key answers with Release, in case something it sent has crossed this and made it a waiter again.
     */
    record Failed(Key key, byte[] failure) implements KeyMessage {}
}
