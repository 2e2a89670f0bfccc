package dev.weft.algebra.language;

import dev.weft.algebra.Program;
import dev.weft.algebra.ProgramException;
import dev.weft.algebra.Signature;
import dev.weft.algebra.bind.Binder;
import dev.weft.algebra.syntax.ProgramParser;
import dev.weft.algebra.unroll.UnrolledProgram;

public final class Programs {
    private Programs() {}

    /**
     * Parses, binds and checks the text that follows {@code USING RECURSIVE}. The result is safe to share between
     * threads, and none of its steps can fail to bind later.
     *
     * @throws ProgramException if the text is wrong
     */
    public static Program bind(String recursiveText, Signature signature) {
        return new UnrolledProgram(Binder.bind(ProgramParser.parse(recursiveText), signature), signature);
    }
}
