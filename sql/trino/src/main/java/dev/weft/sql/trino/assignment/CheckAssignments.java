package dev.weft.sql.trino.assignment;

import io.trino.spi.type.CharType;
import io.trino.spi.type.VarcharType;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Case;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.Row;
import io.trino.sql.ir.WhenClause;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.ExplainAnalyzeNode;
import io.trino.sql.planner.plan.MergeProcessorNode;
import io.trino.sql.planner.plan.MergeWriterNode;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFinishNode;
import io.trino.sql.planner.plan.TableWriterNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Makes a write fail where the cast to a column's type would cut a text short or make a number infinite. Trino checks
 * only the texts of an INSERT. This must be the first optimizer, since it finds the casts where the planner put them.
 */
public record CheckAssignments(PlannerContext planner) implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return check(
                plan, new CheckedCasts(planner.getMetadata(), planner.getTypeManager(), context.symbolAllocator()));
    }

    private static PlanNode check(PlanNode node, CheckedCasts casts) {
        return switch (node) {
            case OutputNode _, ExplainAnalyzeNode _, TableFinishNode _, MergeWriterNode _ ->
                withSource(node, source -> check(source, casts));
            case TableWriterNode writer
            when writer.getTarget() instanceof TableWriterNode.InsertReference ->
                withSource(writer, source -> {
                    for (int column = 0; column < writer.getColumns().size(); column++) {
                        String name = writer.getColumnNames().get(column);
                        source = redefine(
                                source, writer.getColumns().get(column), value -> checkInserted(value, name, casts));
                    }
                    return source;
                });
            case MergeProcessorNode merge -> {
                List<String> columns =
                        merge.getTarget().getMergeParadigmAndTypes().getColumnNames();
                yield withSource(
                        merge,
                        source -> redefine(source, merge.getMergeRowSymbol(), row -> checkRow(row, columns, casts)));
            }
            default -> node;
        };
    }

    /**
     * Guards the casts of an INSERT. Every cast here is the planner's, which has already guarded those to a type of
     * text.
     */
    private static Expression checkInserted(Expression value, String column, CheckedCasts casts) {
        return ExpressionTreeRewriter.rewriteWith(
                new ExpressionRewriter<Void>() {
                    @Override
                    public Expression rewriteCast(Cast cast, Void context, ExpressionTreeRewriter<Void> tree) {
                        boolean text = cast.type() instanceof VarcharType || cast.type() instanceof CharType;
                        return text ? cast : casts.checked(cast, column);
                    }
                },
                value);
    }

    /**
     * Guards a row that is written, which begins with the table's columns. An UPDATE computes one such row, and a MERGE
     * chooses among one for each branch.
     */
    private static Expression checkRow(Expression expression, List<String> columns, CheckedCasts casts) {
        if (expression instanceof Case branches) {
            return new Case(
                    branches.whenClauses().stream()
                            .map(branch ->
                                    new WhenClause(branch.getOperand(), checkRow(branch.getResult(), columns, casts)))
                            .toList(),
                    branches.defaultValue());
        }
        if (!(expression instanceof Row row)) {
            return expression;
        }
        List<Expression> values = new ArrayList<>(row.items());
        for (int column = 0; column < columns.size(); column++) {
            values.set(column, checkUpdated(values.get(column), columns.get(column), casts));
        }
        return new Row(values, row.type());
    }

    /**
     * Guards one value of an UPDATE or a MERGE. {@link AssignmentAnalyzers} has enclosed what the user wrote, so a cast
     * or a COALESCE here is the planner's.
     */
    private static Expression checkUpdated(Expression value, String column, CheckedCasts casts) {
        return switch (value) {
            case Cast cast -> casts.checked(cast, column);
            case Coalesce notNull ->
                new Coalesce(notNull.operands().stream()
                        .map(operand -> checkUpdated(operand, column, casts))
                        .toList());
            default -> value;
        };
    }

    /** Changes the expression of the projection that computes a symbol, which is at or below the given node. */
    private static PlanNode redefine(PlanNode node, Symbol symbol, UnaryOperator<Expression> change) {
        if (node instanceof ProjectNode project && !project.getAssignments().isIdentity(symbol)) {
            Assignments.Builder assignments = Assignments.builder();
            project.getAssignments()
                    .forEach((output, value) ->
                            assignments.put(output, output.equals(symbol) ? change.apply(value) : value));
            return new ProjectNode(project.getId(), project.getSource(), assignments.build());
        }
        return withSource(node, source -> redefine(source, symbol, change));
    }

    private static PlanNode withSource(PlanNode node, UnaryOperator<PlanNode> change) {
        if (node.getSources().size() != 1) {
            throw new IllegalStateException("The plan of a write has an unknown shape at " + node.getClass());
        }
        return node.replaceChildren(List.of(change.apply(node.getSources().getFirst())));
    }
}
