package dev.weft.server.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.server.cli.CommandException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;

/**
 * Standard output, watched for failures. A {@link PrintWriter} keeps quiet about them, and a full disk must not pass
 * for a short answer.
 */
final class RowOutput {
    private final PrintWriter writer = new PrintWriter(new Watched(), false, UTF_8);
    private IOException failure;

    PrintWriter writer() {
        return writer;
    }

    /**
     * Flushes, and throws if writing has failed. A reader that has seen enough and left, as {@code head} does, is no
     * failure.
     */
    void flush() {
        writer.flush();
        if (failure != null && !"Broken pipe".equals(failure.getMessage())) {
            throw new CommandException("cannot write the rows (" + failure.getMessage() + ")", failure);
        }
    }

    private final class Watched extends FileOutputStream {
        Watched() {
            super(FileDescriptor.out);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            try {
                super.write(bytes, offset, length);
            } catch (IOException e) {
                failure = e;
                throw e;
            }
        }
    }
}
