package dev.weft.server.cli;

import java.io.PrintStream;
import java.time.Duration;

/** One line on standard error that redraws itself. Without a terminal it prints a plain line now and then instead. */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 24;
    private static final Duration ON_TERMINAL = Duration.ofMillis(100);
    private static final Duration IN_LOGS = Duration.ofSeconds(5);
    private static final String CLEAR_LINE = "\r\033[K";
    private static final String STOP_WRAPPING = "\033[?7l";
    private static final String WRAP = "\033[?7h";

    private final PrintStream out = System.err;
    private final boolean terminal = isTerminal();
    private long drawnAtNanos = System.nanoTime();
    private boolean visible;

    public static boolean isTerminal() {
        return System.console() != null && System.console().isTerminal();
    }

    public void show(double fraction, String detail) {
        double done = Double.isNaN(fraction) ? 0 : Math.clamp(fraction, 0, 1);
        int filled = (int) (done * WIDTH);
        show("[%s%s] %3d%%  %s".formatted("#".repeat(filled), ".".repeat(WIDTH - filled), (int) (done * 100), detail));
    }

    /** Shows a line with no bar, for work whose size is not known. */
    public synchronized void show(String line) {
        if (System.nanoTime() - drawnAtNanos < (terminal ? ON_TERMINAL : IN_LOGS).toNanos()) {
            return;
        }
        drawnAtNanos = System.nanoTime();
        out.print(terminal ? CLEAR_LINE + STOP_WRAPPING + line + WRAP : line + "\n");
        out.flush();
        visible = terminal;
    }

    public static String clock(long seconds) {
        return seconds < 3600
                ? "%d:%02d".formatted(seconds / 60, seconds % 60)
                : "%d:%02d:%02d".formatted(seconds / 3600, seconds / 60 % 60, seconds % 60);
    }

    @Override
    public synchronized void close() {
        if (visible) {
            out.print(CLEAR_LINE);
            out.flush();
            visible = false;
        }
    }
}
