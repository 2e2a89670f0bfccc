package dev.weft.sql.trino.admission;

import dev.weft.sql.spi.syntax.Tokens;
import io.trino.sql.parser.ParsingException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Deallocate;
import io.trino.sql.tree.Execute;
import io.trino.sql.tree.ExecuteImmediate;
import io.trino.sql.tree.Prepare;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Statement;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Tells the statements by which an operator follows or ends an absence, often at the very gateway that leaves. None of them writes to a table. */
final class OperatorsStatements {
    static final int BYTES_MAX = 8192;

    private static final Set<String> TABLES = Set.of("nodes", "copy_groups", "given_up_history", "jobs");

    private OperatorsStatements() {}

    /** @param prepared the session's prepared statements, by their names */
    static boolean include(String text, Function<String, Optional<String>> prepared) {
        try {
            return text.length() <= BYTES_MAX
                    && (new Tokens(text).accept("ANNOUNCE")
                            || include(new SqlParser().createStatement(text), prepared));
        } catch (ParsingException | StackOverflowError _) {
            return false;
        }
    }

    private static boolean include(Statement statement, Function<String, Optional<String>> prepared) {
        return switch (statement) {
            case Query query ->
                NamesInQueries.of(query, "weft", "main").tables().stream()
                        .anyMatch(table ->
                                TABLES.contains(table.getSchemaTableName().getTableName())
                                        && (table.getCatalogName().equals("system")
                                                || table.getSchemaTableName()
                                                        .getSchemaName()
                                                        .equals("system")));
            case Prepare prepare -> include(prepare.getStatement(), prepared);
            case ExecuteImmediate execute -> include(execute.getStatement().getValue(), prepared);
            case Execute execute ->
                prepared.apply(execute.getName().getValue())
                        .filter(text -> include(text, _ -> Optional.empty()))
                        .isPresent();
            case Deallocate _ -> true;
            default -> false;
        };
    }
}
