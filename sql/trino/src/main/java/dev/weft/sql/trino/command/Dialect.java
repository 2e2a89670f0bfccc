package dev.weft.sql.trino.command;

import static io.trino.spi.StandardErrorCode.EXCEEDED_TIME_LIMIT;
import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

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
import io.trino.sql.tree.CreateCatalog;
import io.trino.sql.tree.ExecuteImmediate;
import io.trino.sql.tree.Explain;
import io.trino.sql.tree.ExplainAnalyze;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.Prepare;
import io.trino.sql.tree.Statement;
import java.time.Duration;
import java.util.Optional;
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
        requireNoWrappedSecret(parsed);
        return parsed;
    }

    /** Refuses to prepare or explain the statements that can hold a secret, but which Trino would not run in that way. */
    private static void requireNoWrappedSecret(Statement statement) {
        Optional<Statement> wrapped = switch (statement) {
            case Prepare prepare -> Optional.of(prepare.getStatement());
            case Explain explain -> Optional.of(explain.getStatement());
            case ExplainAnalyze explain -> Optional.of(explain.getStatement());
            default -> Optional.empty();
        };
        if (wrapped.filter(inner -> inner instanceof CreateCatalog || inner instanceof ExecuteImmediate)
                .isPresent()) {
            throw new TrinoException(NOT_SUPPORTED, "This statement cannot stand inside another; send it by itself");
        }
        wrapped.ifPresent(Dialect::requireNoWrappedSecret);
    }

    private String translate(String sql) {
        // A view is parsed for each use, and views of views can have millions of uses.
        heap.get().check();
        Checkpoint.pass();
        AnalysisSize.addText(sql);
        Nesting.check(sql);
        NestedStatements.requireNoSecretInPieces(sql);
        // A malformed command may hold a secret, and only a statement that fails this early is recorded without it.
        NestedStatements.commandIn(sql).ifPresent(commands::parse);
        Matcher prepare = PREPARE.matcher(sql);
        int start = prepare.lookingAt() ? prepare.end() : 0;
        return commands.asCall(sql.substring(start))
                .map(translated -> sql.substring(0, start) + translated)
                .orElse(sql);
    }
}
