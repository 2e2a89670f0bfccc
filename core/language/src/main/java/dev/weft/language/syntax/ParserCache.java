package dev.weft.language.syntax;

import dev.weft.language.Cancellation;
import io.trino.grammar.sql.SqlBaseLexer;
import io.trino.grammar.sql.SqlBaseParser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.ATN;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;

/**
 * Bounds what Trino's parser remembers, and lets a {@link Cancellation} stop it. Left alone, ANTLR keeps every path that
 * it has ever looked ahead along, which for nested parentheses is up to ten kilobytes for each character.
 */
public final class ParserCache extends ParserATNSimulator {
    /**
     * The size of one of ANTLR's configurations, which is one way in which the input can go on, with its share of the
     * state and of the stacks behind it.
     */
    private static final int BYTES_PER_CONFIGURATION = 80;

    private static final long CONFIGURATIONS_MAX =
            Math.min(Runtime.getRuntime().maxMemory() / 16, 64 << 20) / BYTES_PER_CONFIGURATION;

    private static final ATN GRAMMAR = SqlBaseParser._ATN;
    private static final DFA[] REMEMBERED = IntStream.range(0, GRAMMAR.getNumberOfDecisions())
            .mapToObj(decision -> new DFA(GRAMMAR.getDecisionState(decision), decision))
            .toArray(DFA[]::new);
    private static final AtomicLong CONFIGURATIONS = new AtomicLong();

    private ParserCache(SqlBaseParser parser) {
        // Do without ANTLR's cache of stacks, which nothing can empty.
        super(parser, GRAMMAR, REMEMBERED, null);
    }

    /** Makes a parser use the cache. This is meant for the constructor of Trino's {@code SqlParser}. */
    public static void install(SqlBaseLexer lexer, SqlBaseParser parser) {
        parser.setInterpreter(new ParserCache(parser));
    }

    @Override
    public int adaptivePredict(TokenStream input, int decision, ParserRuleContext outer) {
        Cancellation.pass();
        if (isFull()) {
            // Predictions that are under way finish with the states that they have.
            CONFIGURATIONS.set(0);
            clearDFA();
        }
        return super.adaptivePredict(input, decision, outer);
    }

    @Override
    protected DFAState addDFAEdge(DFA dfa, DFAState from, int token, DFAState to) {
        Cancellation.pass();
        return isFull() ? to : super.addDFAEdge(dfa, from, token, to);
    }

    @Override
    protected DFAState addDFAState(DFA dfa, DFAState state) {
        DFAState known = super.addDFAState(dfa, state);
        if (known == state) {
            CONFIGURATIONS.addAndGet(state.configs.size());
        }
        return known;
    }

    private static boolean isFull() {
        return CONFIGURATIONS.get() > CONFIGURATIONS_MAX;
    }
}
