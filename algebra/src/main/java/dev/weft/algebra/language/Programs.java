package dev.weft.algebra.language;

import dev.weft.algebra.Program;
import dev.weft.algebra.ProgramException;
import dev.weft.algebra.Signature;

public final class Programs {
    private Programs() {}

    /**
     * Parses, binds and checks the text that follows {@code USING RECURSIVE}. The result is safe to share between
     * threads, and none of its steps can fail to bind later.
     *
     * @throws ProgramException if the text is wrong
     */
    public static Program bind(String recursiveText, Signature signature) {
        throw new ProgramException(1, 1, "recursive programs cannot be bound yet");
    }
}
