package dev.weft.sql.trino.view;

import static io.trino.metadata.GlobalFunctionCatalog.builtinFunctionName;
import static io.trino.type.BooleanOperators.NOT_FUNCTION_NAME;

import io.trino.sql.ir.Call;
import io.trino.sql.ir.Case;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.FieldReference;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Reference;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import java.util.List;
import java.util.stream.IntStream;

/** Reads a column itself where {@link NamedFields} would build its equal, so that a scan still reads only the fields that a query uses. */
public final class DropRowCopies implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        List<PlanNode> sources = plan.getSources().stream()
                .map(source -> optimize(source, context))
                .toList();
        PlanNode node = sources.equals(plan.getSources()) ? plan : plan.replaceChildren(sources);
        if (!(node instanceof ProjectNode projection)) {
            return node;
        }
        Assignments.Builder columns = Assignments.builder();
        projection.getAssignments().forEach((column, value) -> {
            Expression original = originalOf(value);
            columns.put(column, original instanceof Reference ? original : value);
        });
        Assignments simple = columns.build();
        return simple.equals(projection.getAssignments())
                ? node
                : new ProjectNode(projection.getId(), projection.getSource(), simple);
    }

    /** What a value is a copy of, or else the value itself. */
    private static Expression originalOf(Expression value) {
        Expression original = switch (value) {
            case Case choice -> copiedRow(choice);
            case Call call
            when keeps(call, "transform", 0)
                    || keeps(call, "transform_keys", 0)
                    || keeps(call, "transform_values", 1) ->
                originalOf(call.arguments().getFirst());
            default -> value;
        };
        return original.type().equals(value.type()) ? original : value;
    }

    /** The row, if the choice is {@code IF(row IS NOT NULL, ROW(row[1], row[2], ...))}, and else the choice. */
    private static Expression copiedRow(Case choice) {
        return choice.whenClauses().size() == 1
                        && choice.defaultValue() instanceof Constant otherwise
                        && otherwise.value() == null
                        && choice.whenClauses().getFirst().getOperand() instanceof Call not
                        && is(not, NOT_FUNCTION_NAME)
                        && not.arguments().getFirst() instanceof IsNull(Expression row)
                        && row.type().equals(choice.type())
                        && choice.whenClauses().getFirst().getResult() instanceof Row copy
                        && IntStream.range(0, copy.items().size())
                                .allMatch(i -> originalOf(copy.items().get(i)).equals(new FieldReference(row, i)))
                ? row
                : choice;
    }

    private static boolean keeps(Call call, String function, int argument) {
        return is(call, function)
                && call.arguments().getLast() instanceof Lambda lambda
                && originalOf(lambda.body())
                        .equals(lambda.arguments().get(argument).toSymbolReference());
    }

    private static boolean is(Call call, String function) {
        return call.function().name().equals(builtinFunctionName(function));
    }
}
