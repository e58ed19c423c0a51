package dev.knotwork.worker.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.library.CodeCache;
import org.junit.jupiter.api.Test;

class HungCallsTest {
    private static final StackTraceElement WRITE =
            new StackTraceElement(null, "java.base", null, "java.io.FileOutputStream", "writeBytes", null, -2);
    private static final StackTraceElement CACHE = new StackTraceElement(CodeCache.class.getName(), "publish", null, 1);
    private static final StackTraceElement PROGRAM = new StackTraceElement("com.acme.Export", "send", null, 1);

    @Test
    void aWriteToTheCacheIsOnAFileAndAProgramsMayBeToAPipe() {
        assertThat(HungCalls.isOnFile(new StackTraceElement[] {WRITE, CACHE, PROGRAM}))
                .isTrue();
        assertThat(HungCalls.isOnFile(new StackTraceElement[] {WRITE, PROGRAM, CACHE}))
                .isFalse();
    }
}
