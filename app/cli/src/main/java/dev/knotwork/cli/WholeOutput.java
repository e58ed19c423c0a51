package dev.knotwork.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.Charset;

/** A submitted {@code main}'s standard stream. A {@code PrintStream} would hide that nobody keeps what it writes, so this ends the attempt. */
final class WholeOutput extends FileOutputStream {
    /** {@code EX_IOERR} in sysexits.h. */
    static final int STATUS = 74;

    private WholeOutput(FileDescriptor stream) {
        super(stream);
    }

    static PrintStream to(FileDescriptor stream, Charset charset) {
        return new PrintStream(new BufferedOutputStream(new WholeOutput(stream)), true, charset);
    }

    /** The buffer writes in no other way. */
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
            super.write(bytes, offset, length);
        } catch (IOException e) {
            if (getFD().valid()) {
                Runtime.getRuntime().halt(STATUS);
            }
            throw e;
        }
    }
}
