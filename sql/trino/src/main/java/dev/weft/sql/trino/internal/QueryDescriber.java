package dev.weft.sql.trino.internal;

import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries.Description;
import dev.weft.sql.spi.query.InternalQueries.FunctionUse;
import dev.weft.sql.spi.query.InternalQueries.TableUse;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.eventlistener.BaseViewReferenceInfo;
import io.trino.spi.eventlistener.TableInfo;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Field;
import io.trino.sql.tree.CurrentUser;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.TableFunctionArgument;
import io.trino.sql.tree.TableFunctionInvocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads what a query uses from Trino's analysis of it. */
final class QueryDescriber {
    private static final PrivateField<Map<NodeRef<TableFunctionInvocation>, ?>> TABLE_FUNCTIONS =
            PrivateField.of(Analysis.class, "tableFunctionAnalyses");

    private QueryDescriber() {}

    /** @param ofConstant analyses an argument of a table function. Trino computes those apart, and keeps only their values */
    static Description of(
            Analysis analysis,
            Function<Expression, Analysis> ofConstant,
            FrozenTables frozen,
            Set<String> roles,
            Function<CatalogSchemaTableName, String> marks) {
        List<ColumnMetadata> columns = new ArrayList<>();
        for (Field field : analysis.getOutputDescriptor().getVisibleFields()) {
            columns.add(new ColumnMetadata(field.getName().orElse("_col" + columns.size()), field.getType()));
        }
        List<String> tables = analysis.getReferencedTables().stream()
                .filter(table -> table.getViewText().isEmpty())
                .map(table -> String.join(".", table.getCatalog(), table.getSchema(), table.getTable()))
                .distinct()
                .toList();
        Stream<Analysis> arguments = TABLE_FUNCTIONS.get(analysis).keySet().stream()
                .flatMap(call -> call.getNode().getArguments().stream())
                .map(TableFunctionArgument::getValue)
                .filter(Expression.class::isInstance)
                .map(argument -> ofConstant.apply((Expression) argument));
        List<FunctionUse> functions = Stream.concat(Stream.of(analysis), arguments)
                .flatMap(QueryDescriber::functions)
                .distinct()
                .toList();
        List<TableUse> uses = analysis.getReferencedTables().stream()
                .map(table -> use(table, marks))
                .distinct()
                .toList();
        boolean asksForRoles =
                functions.stream().anyMatch(function -> function.name().equals(FrozenTables.ROLES_FUNCTION));
        return new Description(columns, tables, functions, asksForRoles ? frozen.withRoles(roles) : frozen, uses);
    }

    private static TableUse use(TableInfo table, Function<CatalogSchemaTableName, String> marks) {
        var name = new CatalogSchemaTableName(table.getCatalog(), table.getSchema(), table.getTable());
        List<CatalogSchemaTableName> views = table.getReferenceChain().stream()
                .filter(BaseViewReferenceInfo.class::isInstance)
                .map(BaseViewReferenceInfo.class::cast)
                .map(view -> new CatalogSchemaTableName(view.catalogName(), view.schemaName(), view.viewName()))
                .toList();
        return new TableUse(name, views, marks.apply(name));
    }

    private static Stream<FunctionUse> functions(Analysis analysis) {
        return analysis.getTypes().keySet().stream()
                .flatMap(expression -> function(analysis, expression.getNode()).stream());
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
