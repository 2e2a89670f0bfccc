package dev.weft.language;

/** A mistake in a recursive program. Lines and columns count from 1, in the text that was bound. */
public final class ProgramException extends RuntimeException {
    private final int line;
    private final int column;
    private final String problem;

    public ProgramException(int line, int column, String problem) {
        super("line " + line + ":" + column + ": " + problem);
        this.line = line;
        this.column = column;
        this.problem = problem;
    }

    public int line() {
        return line;
    }

    public int column() {
        return column;
    }

    /** The message without its position. */
    public String problem() {
        return problem;
    }
}
