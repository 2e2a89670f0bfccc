package dev.weft.sql.trino.plan;

import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import io.trino.metadata.TableHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableScanNode;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The unchanged rows of a stored table that meet a condition. */
record Selection(TableScanNode scan, Expression condition) {
    static Optional<Selection> of(PlanNode node) {
        return switch (node) {
            case ProjectNode project when project.isIdentity() -> of(project.getSource());
            case FilterNode filter ->
                of(filter.getSource())
                        .map(rows -> new Selection(
                                rows.scan(), IrUtils.combineConjuncts(rows.condition(), filter.getPredicate())));
            case TableScanNode scan
            when scan.getTable().connectorHandle() instanceof ScanHandle handle
                    && handle.provider().isEmpty()
                    && Set.copyOf(scan.getAssignments().values()).size()
                            == scan.getAssignments().size() -> Optional.of(new Selection(scan, Booleans.TRUE));
            default -> Optional.empty();
        };
    }

    WeftColumn column(Symbol symbol) {
        return (WeftColumn) Objects.requireNonNull(scan.getAssignments().get(symbol));
    }

    ScanHandle handle() {
        return (ScanHandle) scan.getTable().connectorHandle();
    }

    /** The table under another handle, which may be a question for the connector. */
    TableHandle table(ConnectorTableHandle other) {
        return scan.getTable().withConnectorHandle(other);
    }

    /** @param above a chain of nodes that ends in the scan */
    PlanNode scanning(ScanHandle other, PlanNode above) {
        return PlanRewrite.bottomUp(
                above, node -> node instanceof TableScanNode ? scan.withTableHandle(table(other)) : node);
    }
}
