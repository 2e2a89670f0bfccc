package dev.weft.sql.trino.plan;

import com.google.common.collect.Maps;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import io.trino.Session;
import io.trino.metadata.InsertTableHandle;
import io.trino.metadata.Metadata;
import io.trino.metadata.OutputTableHandle;
import io.trino.spi.connector.SortOrder;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TableWriterNode;
import io.trino.sql.planner.plan.TopNNode;
import java.util.List;

/**
 * Lets each writer of a table with {@code sorted_by} sort all its rows first. The engine's sort counts its memory, and spills.
 * It also tells the writers of a statement with {@code ORDER BY} to leave its rows as they come.
 */
record SortWrites(Metadata metadata) implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(
                plan, node -> node instanceof TableWriterNode writer ? sorted(writer, context) : node);
    }

    private PlanNode sorted(TableWriterNode writer, Context context) {
        Object handle = switch (writer.getTarget()) {
            case TableWriterNode.CreateTarget create -> create.getHandle().connectorHandle();
            case TableWriterNode.InsertTarget insert -> insert.getHandle().connectorHandle();
            default -> writer.getTarget();
        };
        if (!(handle instanceof WriteHandle write)) {
            return writer;
        }
        if (write.definition().sortedBy().isEmpty()) {
            return followsASort(writer) ? withHandle(writer, write.ofOrderedRows(), context.session()) : writer;
        }
        List<Symbol> keys = write.definition().sortingFields().stream()
                .map(field -> writer.getColumns().get(write.definition().indexOf(field)))
                .distinct()
                .toList();
        var order = new OrderingScheme(keys, Maps.toMap(keys, _ -> SortOrder.ASC_NULLS_LAST));
        return writer.replaceChildren(
                List.of(new SortNode(context.idAllocator().getNextId(), writer.getSource(), order, true)));
    }

    private static boolean followsASort(PlanNode node) {
        return node instanceof SortNode
                || node instanceof TopNNode
                || (node.getSources().size() == 1
                        && !(node instanceof AggregationNode)
                        && followsASort(node.getSources().getFirst()));
    }

    private TableWriterNode withHandle(TableWriterNode writer, WriteHandle write, Session session) {
        return new TableWriterNode(
                writer.getId(),
                writer.getSource(),
                withHandle(writer.getTarget(), write, session),
                writer.getRowCountSymbol(),
                writer.getFragmentSymbol(),
                writer.getColumns(),
                writer.getColumnNames(),
                writer.getPartitioningScheme(),
                writer.getStatisticsAggregation(),
                writer.getStatisticsAggregationDescriptor());
    }

    private TableWriterNode.WriterTarget withHandle(
            TableWriterNode.WriterTarget target, WriteHandle write, Session session) {
        if (target instanceof TableWriterNode.CreateTarget create) {
            OutputTableHandle old = create.getHandle();
            return new TableWriterNode.CreateTarget(
                    new OutputTableHandle(old.catalogHandle(), old.tableName(), old.transactionHandle(), write),
                    create.getSchemaTableName(),
                    create.isMultipleWritersPerPartitionSupported(),
                    create.getMaxWriterTasks(metadata, session),
                    create.getWriterScalingOptions(),
                    create.isReplace());
        }
        var insert = (TableWriterNode.InsertTarget) target;
        return new TableWriterNode.InsertTarget(
                new InsertTableHandle(
                        insert.getHandle().catalogHandle(), insert.getHandle().transactionHandle(), write),
                insert.getSchemaTableName(),
                insert.isMultipleWritersPerPartitionSupported(),
                insert.getMaxWriterTasks(metadata, session),
                insert.getWriterScalingOptions(),
                insert.getSourceTableHandles());
    }
}
