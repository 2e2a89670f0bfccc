package dev.weft.sql.engine;

import dev.weft.sql.extension.FrozenTables;
import dev.weft.sql.extension.Queries.Description;
import dev.weft.sql.extension.Queries.FunctionUse;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.function.FunctionKind;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Field;
import io.trino.sql.tree.CurrentDate;
import io.trino.sql.tree.CurrentTime;
import io.trino.sql.tree.CurrentTimestamp;
import io.trino.sql.tree.CurrentUser;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FetchFirst;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Limit;
import io.trino.sql.tree.LocalTime;
import io.trino.sql.tree.LocalTimestamp;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Offset;
import io.trino.sql.tree.SampledRelation;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Reads what a query uses from Trino's analysis of it. */
final class Descriptions {
    private Descriptions() {}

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
        return new Description(columns, tables, functions, constructs(analysis), frozen);
    }

    private static Optional<FunctionUse> function(Analysis analysis, Expression expression) {
        return switch (expression) {
            case FunctionCall call ->
                analysis.getResolvedFunction(call)
                        .map(function -> new FunctionUse(
                                function.name().functionName(),
                                function.signature().getArgumentTypes(),
                                function.functionKind(),
                                function.deterministic(),
                                call.getWindow().isPresent()));
            case CurrentDate _ -> keyword("current_date");
            case CurrentTime _ -> keyword("current_time");
            case CurrentTimestamp _ -> keyword("current_timestamp");
            case LocalTime _ -> keyword("localtime");
            case LocalTimestamp _ -> keyword("localtimestamp");
            case CurrentUser _ -> keyword("current_user");
            default -> Optional.empty();
        };
    }

    private static Optional<FunctionUse> keyword(String name) {
        return Optional.of(new FunctionUse(name, List.of(), FunctionKind.SCALAR, true, false));
    }

    private static Set<String> constructs(Analysis analysis) {
        Set<String> found = new TreeSet<>();
        Set<Node> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Node> pending = new ArrayDeque<>(List.of(analysis.getStatement()));
        for (Node node = pending.poll(); node != null; node = pending.poll()) {
            if (!seen.add(node)) {
                continue;
            }
            pending.addAll(node.getChildren());
            switch (node) {
                case Table table
                when analysis.getNamedQuery(table) != null -> pending.add(analysis.getNamedQuery(table));
                case Limit _ -> found.add("LIMIT");
                case Offset _ -> found.add("OFFSET");
                case FetchFirst _ -> found.add("FETCH");
                case SampledRelation _ -> found.add("TABLESAMPLE");
                case TableFunctionInvocation _ -> found.add("TABLE FUNCTION");
                default -> {}
            }
        }
        return found;
    }
}
