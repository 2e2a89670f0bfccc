package dev.weft.sql.trino.internal;

import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries.Description;
import dev.weft.sql.spi.query.InternalQueries.FunctionUse;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Field;
import io.trino.sql.tree.CurrentUser;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads what a query uses from Trino's analysis of it. */
final class QueryDescriber {
    private QueryDescriber() {}

    static Description of(Analysis analysis, FrozenTables frozen) {
        List<ColumnMetadata> columns = new ArrayList<>();
        for (Field field : analysis.getOutputDescriptor().getVisibleFields()) {
            columns.add(new ColumnMetadata(field.getName().orElse("_col" + columns.size()), field.getType()));
        }
        List<String> tables = analysis.getReferencedTables().stream()
                .filter(table -> table.getViewText().isEmpty())
                .map(table -> String.join(".", table.getCatalog(), table.getSchema(), table.getTable()))
                .distinct()
                .toList();
        List<FunctionUse> functions = analysis.getTypes().keySet().stream()
                .flatMap(expression -> function(analysis, expression.getNode()).stream())
                .distinct()
                .toList();
        return new Description(columns, tables, functions, frozen);
    }

    private static Optional<FunctionUse> function(Analysis analysis, Expression expression) {
        return switch (expression) {
            case FunctionCall call ->
                analysis.getResolvedFunction(call)
                        .map(function -> new FunctionUse(function.name().functionName(), function.deterministic()));
            case CurrentUser _ -> Optional.of(new FunctionUse("current_user", true));
            default -> Optional.empty();
        };
    }
}
