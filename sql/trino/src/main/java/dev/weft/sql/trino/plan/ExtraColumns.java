package dev.weft.sql.trino.plan;

import io.trino.sql.ir.Expression;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import java.util.LinkedHashMap;
import java.util.Map;

/** Columns that a rule computes from a node's source, for that node's own use. */
final class ExtraColumns {
    private final PlanNode source;
    private final PlanOptimizer.Context context;
    private final Map<Symbol, Expression> columns = new LinkedHashMap<>();

    ExtraColumns(PlanNode source, PlanOptimizer.Context context) {
        this.source = source;
        this.context = context;
    }

    Symbol add(Expression value) {
        Symbol column = context.symbolAllocator().newSymbol("extra", value.type());
        columns.put(column, value);
        return column;
    }

    /** The source, with the columns that have been added so far. */
    PlanNode source() {
        if (columns.isEmpty()) {
            return source;
        }
        Assignments all = Assignments.builder()
                .putIdentities(source.getOutputSymbols())
                .putAll(columns)
                .build();
        return new ProjectNode(context.idAllocator().getNextId(), source, all);
    }

    /** Gives a rewritten node exactly the columns of the original, of which some may be computed from its own. */
    static PlanNode likeOriginal(
            PlanNode original, PlanNode rewritten, Map<Symbol, Expression> computed, PlanOptimizer.Context context) {
        if (computed.isEmpty() && original.getOutputSymbols().equals(rewritten.getOutputSymbols())) {
            return rewritten;
        }
        Assignments.Builder outputs = Assignments.builder();
        original.getOutputSymbols()
                .forEach(output -> outputs.put(output, computed.getOrDefault(output, output.toSymbolReference())));
        return new ProjectNode(context.idAllocator().getNextId(), rewritten, outputs.build());
    }
}
