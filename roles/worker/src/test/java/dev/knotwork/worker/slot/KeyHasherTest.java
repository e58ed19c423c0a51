package dev.knotwork.worker.slot;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.knotwork.values.Key;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyHasherTest {
    /** There are enough for the JIT to put the processor's instructions in the place of the JDK's code. */
    @Test
    void makesTheKeysThatClientsMakeWhateverItHashedBefore() {
        Random random = new Random(1);
        KeyHasher reused = new KeyHasher();
        for (int i = 0; i < 200_000; i++) {
            Key function = new Key(random.nextLong(), random.nextLong());
            byte[] arguments = new byte[random.nextInt(140)];
            random.nextBytes(arguments);

            assertEquals(Key.ofCall(function, arguments), reused.hash(function, arguments));
        }
    }
}
