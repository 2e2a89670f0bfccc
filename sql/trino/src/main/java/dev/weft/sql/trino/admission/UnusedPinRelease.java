package dev.weft.sql.trino.admission;

import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFinishNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import io.trino.sql.planner.plan.TableScanNode;
import java.util.List;

/** Once a query is planned, it lets go of the tables and model versions that it will not read. */
final class UnusedPinRelease {
    private UnusedPinRelease() {}

    /** Writes, table functions and the system's tables may need anything. */
    static void narrow(PlanNode plan) {
        List<PlanNode> nodes = PlanNodeSearcher.searchFrom(plan).findAll();
        if (nodes.stream().noneMatch(UnusedPinRelease::mayReadAnything)) {
            nodes.stream()
                    .filter(TableScanNode.class::isInstance)
                    .map(scan -> ((TableScanNode) scan).getTable().transaction())
                    .filter(ConnectorScope.class::isInstance)
                    .findFirst()
                    .ifPresent(scope -> ((ConnectorScope) scope).keepOnlyWhatWasRead());
        }
    }

    private static boolean mayReadAnything(PlanNode node) {
        return node instanceof TableFinishNode
                || node instanceof TableFunctionProcessorNode
                || (node instanceof TableScanNode scan
                        && scan.getTable().connectorHandle() instanceof ScanHandle handle
                        && handle.name().getSchemaName().equals(TableFunction.SCHEMA));
    }
}
