package dev.weft.language.compile;

import dev.weft.language.Program;
import dev.weft.language.ProgramException;
import dev.weft.language.Signature;
import dev.weft.language.network.Minimization;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.syntax.ProgramParser;
import dev.weft.language.unroll.UnrolledProgram;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

public final class ProgramCompiler {
    public static final Optimization PLAIN_DESCENT = Optimization.of(Optimizer.SGD, 0);

    private ProgramCompiler() {}

    /** Binds a program that has no MINIMIZE clause, or whose optimizer is plain gradient descent. */
    public static Program bind(String recursiveText, Signature signature) {
        return bind(recursiveText, signature, PLAIN_DESCENT);
    }

    /**
     * Parses, binds and checks the text that follows {@code USING RECURSIVE}. The result is safe to share between
     * threads, and none of its steps can fail to bind later.
     *
     * @throws ProgramException if the text is wrong
     */
    public static Program bind(String recursiveText, Signature signature, Optimization optimization) {
        return Minimization.expand(
                ProgramParser.parse(recursiveText),
                optimization,
                signature,
                text -> new UnrolledProgram(text, signature));
    }

    /**
     * A program that trains to the same bits, and has nothing but joins and aggregations: no MINIMIZE, no GRADIENT and no other
     * expression over whole tables. Definitions that are already like that stay as they were written.
     */
    public static String derived(String recursiveText, Signature signature, Optimization optimization) {
        return Minimization.expand(
                ProgramParser.parse(recursiveText),
                optimization,
                signature,
                text -> new UnrolledProgram(text, signature).printAsJoins(text));
    }

    /** A comment on a {@link #derived} program, which says how 8-bit precision rounds its tables. */
    public static String roundingNotes(String derivedText, Signature signature) {
        return new UnrolledProgram(ProgramParser.parse(derivedText), signature).roundingNotes();
    }

    /**
     * The families of state that a program's optimizer keeps. Other state may have names like theirs. Without MINIMIZE they are the
     * moments of the standard network's tables, as the first release wrote them out.
     */
    public static Set<String> optimizerState(String recursiveText, Optimization optimization) {
        if (!ProgramParser.hasMinimize(recursiveText)) {
            return Stream.of(StandardNetwork.WEIGHTS, StandardNetwork.BIASES)
                    .flatMap(family -> Stream.of(Minimization.moment(family, 1), Minimization.moment(family, 2)))
                    .collect(Collectors.toSet());
        }
        var program = ProgramParser.parse(recursiveText);
        return Stream.concat(
                        program.minimize().stream()
                                .flatMap(clause -> clause.families().stream())
                                .flatMap(name -> Minimization.stateKeptFor(name.family(), optimization)),
                        Minimization.keptForOffsets(program))
                .collect(Collectors.toSet());
    }
}
