package dev.knotwork.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Sha256Test {
    @Test
    void aKeyDoesNotDependOnWhatWasHashedBefore() throws Exception {
        Random random = new Random(1);
        Sha256 reused = new Sha256();
        for (int length = 0; length < 200; length++) {
            Key function = new Key(random.nextLong(), random.nextLong());
            byte[] arguments = new byte[length];
            random.nextBytes(arguments);
            ByteBuffer whole = ByteBuffer.allocate(Key.BYTES + length)
                    .putLong(function.high())
                    .putLong(function.low())
                    .put(arguments);
            ByteBuffer digest =
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(whole.array()));

            assertThat(reused.hash(function, arguments)).isEqualTo(new Key(digest.getLong(), digest.getLong()));
        }
    }
}
