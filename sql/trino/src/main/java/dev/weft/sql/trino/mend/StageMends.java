package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.connector.CatalogHandle;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.ExchangeNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.stream.Stream;

/** Mends how Trino cuts a plan into stages. Its planner takes only scans for sources of splits, but its scheduler also table functions. */
public final class StageMends {
    private StageMends() {}

    @Fault(
            is = "A `UNION ALL` of a table and a table function of another catalog fails a check of the scheduler",
            cure = "A table function without input counts as a source, as a scan does",
            test = "unions")
    @Mend("sql/planner/optimizations/AddExchanges.collectSourceCatalogs")
    public static Stream<?> catalogsOfSources(MethodHandle original, PlanNode stage) throws Throwable {
        Stream<CatalogHandle> ofFunctions =
                functionsWithSplits(stage).map(function -> function.getHandle().catalogHandle());
        return Stream.concat((Stream<?>) original.invoke(stage), ofFunctions);
    }

    @Fault.SameAs("StageMends.catalogsOfSources")
    @Mend("sql/planner/optimizations/AddExchanges.countSources")
    public static int countSources(MethodHandle original, List<PlanNode> branches) throws Throwable {
        // Without a source, the branches stay in one stage. Only the first can then put that stage on one node.
        boolean gathersTooLate = branches.stream().anyMatch(StageMends::gathers) && !gathers(branches.getFirst());
        return (int) original.invoke(branches)
                + (gathersTooLate ? 1 : 0)
                + (int) branches.stream()
                        .flatMap(StageMends::functionsWithSplits)
                        .count();
    }

    @Fault(
            is = "A `UNION ALL` of a table and a table function over one set, such as a shared result, fails",
            cure = "The branch that needs one node gets a stage of its own",
            test = "unions")
    @Mend("sql/planner/optimizations/AddExchanges.countPartitionedConnectorSource")
    public static int countSourcesBoundToNodes(MethodHandle original, PlanNode branch) throws Throwable {
        return (int) original.invoke(branch) + (gathers(branch) ? 1 : 0);
    }

    private static boolean gathers(PlanNode stage) {
        return within(stage)
                .where(node -> isRemoteExchange(node) && ((ExchangeNode) node).getType() == ExchangeNode.Type.GATHER)
                .matches();
    }

    private static Stream<TableFunctionProcessorNode> functionsWithSplits(PlanNode stage) {
        return within(stage)
                .where(node -> node instanceof TableFunctionProcessorNode
                        && node.getSources().isEmpty())
                .findAll()
                .stream()
                .map(TableFunctionProcessorNode.class::cast);
    }

    private static PlanNodeSearcher within(PlanNode stage) {
        return PlanNodeSearcher.searchFrom(stage).recurseOnlyWhen(node -> !isRemoteExchange(node));
    }

    private static boolean isRemoteExchange(PlanNode node) {
        return node instanceof ExchangeNode exchange && exchange.getScope() == ExchangeNode.Scope.REMOTE;
    }
}
