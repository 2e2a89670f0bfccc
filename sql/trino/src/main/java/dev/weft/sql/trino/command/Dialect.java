package dev.weft.sql.trino.command;

import static io.trino.spi.StandardErrorCode.EXCEEDED_TIME_LIMIT;

import com.google.inject.Provider;
import dev.weft.cluster.base.Deadline;
import dev.weft.language.Cancellation;
import dev.weft.language.syntax.ParserCache;
import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.spi.syntax.NestedStatements;
import dev.weft.sql.trino.admission.AnalysisSize;
import dev.weft.sql.trino.heap.HeapGuard;
import io.trino.spi.TrinoException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.Statement;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns the extensions' statements into ordinary SQL before Trino's grammar sees them. */
public final class Dialect extends SqlParser {
    private static final Duration PARSING_TIME_MAX = Duration.ofMinutes(2);
    private static final Pattern PREPARE = Pattern.compile("(?i)\\s*+PREPARE\\s++(\\w++|\"[^\"]*+\")\\s++FROM\\s");

    private final Commands commands;
    private final Provider<HeapGuard> heap;

    public Dialect(Commands commands, Provider<HeapGuard> heap) {
        super(ParserCache::install);
        this.heap = heap;
        this.commands = commands;
    }

    @Override
    public Statement createStatement(String sql) {
        String ordinary = translate(sql);
        return inTime(() -> super.createStatement(ordinary));
    }

    @Override
    public Statement createStatement(String sql, NodeLocation location) {
        String ordinary = translate(sql);
        return inTime(() -> super.createStatement(ordinary, location));
    }

    /**
     * Parses under watch, because nested parentheses can take very long and much memory.
     */
    private Statement inTime(Supplier<Statement> parse) {
        Runnable outer = Cancellation.current();
        HeapGuard guard = heap.get();
        Deadline deadline = Deadline.after(PARSING_TIME_MAX);
        Statement parsed = Cancellation.during(
                () -> {
                    outer.run();
                    Checkpoint.pass();
                    guard.check();
                    if (deadline.passed()) {
                        throw new TrinoException(
                                EXCEEDED_TIME_LIMIT,
                                "Parsing the statement took over two minutes; nest its parentheses less deeply");
                    }
                },
                parse);
        AnalysisSize.addTree(parsed);
        return parsed;
    }

    private String translate(String sql) {
        // A view is parsed for each use, and views of views can have millions of uses.
        heap.get().check();
        Checkpoint.pass();
        AnalysisSize.addText(sql);
        Nesting.check(sql);
        NestedStatements.requireNoSecretInPieces(sql);
        Matcher prepare = PREPARE.matcher(sql);
        int start = prepare.lookingAt() ? prepare.end() : 0;
        return commands.asCall(sql.substring(start))
                .map(translated -> sql.substring(0, start) + translated)
                .orElse(sql);
    }
}
