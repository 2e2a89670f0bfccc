package dev.weft.sql.trino.plan;

import com.google.common.collect.Maps;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import io.trino.spi.connector.SortOrder;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TableWriterNode;
import java.util.List;

/** Lets each writer of a table with {@code sorted_by} sort all its rows first. The engine's sort counts its memory, and spills. */
final class SortWrites implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(
                plan, node -> node instanceof TableWriterNode writer ? sorted(writer, context) : node);
    }

    private static PlanNode sorted(TableWriterNode writer, Context context) {
        Object handle = switch (writer.getTarget()) {
            case TableWriterNode.CreateTarget create -> create.getHandle().connectorHandle();
            case TableWriterNode.InsertTarget insert -> insert.getHandle().connectorHandle();
            default -> writer.getTarget();
        };
        if (!(handle instanceof WriteHandle write)
                || write.definition().sortedBy().isEmpty()) {
            return writer;
        }
        List<Symbol> keys = write.definition().sortingFields().stream()
                .map(field -> writer.getColumns().get(write.definition().indexOf(field)))
                .distinct()
                .toList();
        var order = new OrderingScheme(keys, Maps.toMap(keys, _ -> SortOrder.ASC_NULLS_LAST));
        return writer.replaceChildren(
                List.of(new SortNode(context.idAllocator().getNextId(), writer.getSource(), order, true)));
    }
}
