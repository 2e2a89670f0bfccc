package dev.weft.language.compile;

import dev.weft.language.Program;
import dev.weft.language.ProgramException;
import dev.weft.language.Signature;
import dev.weft.language.bind.Binder;
import dev.weft.language.syntax.ProgramParser;
import dev.weft.language.unroll.UnrolledProgram;

public final class ProgramCompiler {
    private ProgramCompiler() {}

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
