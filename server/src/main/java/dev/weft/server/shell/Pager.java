package dev.weft.server.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.CharBuffer;

/** Holds one result back until it ends or outgrows the screen, and in that case hands it to the user's pager. */
final class Pager extends Writer {
    private static final String USUAL = "if command -v less >/dev/null; then less -SX; else more; fi";

    private final Writer screen;
    private final int screenLines;
    private final String command;
    private final StringBuilder held = new StringBuilder();
    private int lines;
    private Process process;
    private Writer pipe;

    Pager(Writer screen, int screenLines, String command) {
        this.screen = screen;
        this.screenLines = screenLines;
        this.command = command;
    }

    /** The command in $WEFT_PAGER or $PAGER. An empty one means that the user wants no pager. */
    static String preferred() {
        return System.getenv().getOrDefault("WEFT_PAGER", System.getenv().getOrDefault("PAGER", USUAL));
    }

    /** Throws once the user has left the pager, which stops the fetching of rows. */
    @Override
    public void write(char[] text, int offset, int length) throws IOException {
        if (pipe != null) {
            pipe.write(text, offset, length);
            return;
        }
        held.append(text, offset, length);
        lines += (int) CharBuffer.wrap(text, offset, length)
                .chars()
                .filter(c -> c == '\n')
                .count();
        if (lines >= screenLines) {
            process = new ProcessBuilder("sh", "-c", command)
                    .inheritIO()
                    .redirectInput(ProcessBuilder.Redirect.PIPE)
                    .start();
            pipe = new OutputStreamWriter(process.getOutputStream(), UTF_8);
            pipe.append(held);
        }
    }

    @Override
    public void flush() throws IOException {
        if (pipe != null) {
            pipe.flush();
        }
    }

    /** Returns when the user has left the pager. */
    @Override
    public void close() throws IOException {
        if (pipe == null) {
            screen.append(held);
            return;
        }
        try {
            pipe.close();
        } finally {
            process.onExit().join();
        }
    }
}
