package dev.weft.sql.trino.plan;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import dev.weft.sql.spi.function.SelectiveHandle;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import io.trino.metadata.TableFunctionHandle;
import io.trino.spi.connector.ColumnHandle;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SemiJoinNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import io.trino.sql.planner.plan.TableFunctionNode.PassThroughColumn;
import io.trino.sql.planner.plan.TableFunctionNode.PassThroughSpecification;
import io.trino.sql.planner.plan.TableFunctionNode.TableArgumentProperties;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnionNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives a function with a {@link SelectiveHandle} stubs for the vectors that come straight from a table. The stubs are
 * added beside the vectors, all the way down to the scan. Trino then prunes the vectors, unless something else uses them.
 */
record PassStubs() implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(
                plan,
                node -> node instanceof TableFunctionNode function
                                && function.getHandle().functionHandle() instanceof SelectiveHandle handle
                                && handle.wantsStubs()
                        ? rewrite(function, handle, context.symbolAllocator())
                        : node);
    }

    private static PlanNode rewrite(TableFunctionNode function, SelectiveHandle handle, SymbolAllocator symbols) {
        TableArgumentProperties input = function.getTableArgumentProperties().getFirst();
        PlanNode source = function.getSources().getFirst();
        List<Symbol> required = new ArrayList<>(input.requiredColumns());
        Set<Integer> replaced = new HashSet<>();
        for (int column = 0; column < required.size(); column++) {
            Optional<Widened> widened = widen(source, required.get(column), symbols);
            if (widened.isPresent()) {
                source = widened.get().node();
                required.set(column, widened.get().stub());
                replaced.add(column);
            }
        }
        TableFunctionHandle old = function.getHandle();
        return withInput(
                function,
                source,
                input.passThroughSpecification(),
                required,
                new TableFunctionHandle(old.catalogHandle(), handle.takingStubs(replaced), old.transactionHandle()));
    }

    private static PlanNode withInput(
            TableFunctionNode function,
            PlanNode source,
            PassThroughSpecification passed,
            List<Symbol> required,
            TableFunctionHandle handle) {
        TableArgumentProperties input = function.getTableArgumentProperties().getFirst();
        return new TableFunctionNode(
                function.getId(),
                function.getName(),
                function.getFunctionCatalog(),
                function.getArguments(),
                function.getProperOutputs(),
                List.of(source),
                List.of(new TableArgumentProperties(
                        input.argumentName(),
                        input.rowSemantics(),
                        input.pruneWhenEmpty(),
                        passed,
                        required,
                        input.specification())),
                function.getCopartitioningLists(),
                handle);
    }

    /** A plan node that has been rewritten to put out a stub too. */
    private record Widened(PlanNode node, Symbol stub) {
        Widened under(UnaryOperator<PlanNode> parent) {
            return new Widened(parent.apply(node), stub);
        }
    }

    private static Optional<Widened> widen(PlanNode node, Symbol vector, SymbolAllocator symbols) {
        return switch (node) {
            case TableScanNode scan -> widenScan(scan, vector, symbols);
            case ProjectNode project
            when project.getAssignments().get(vector) instanceof Reference same ->
                widen(project.getSource(), Symbol.from(same), symbols)
                        .map(below -> below.under(source -> new ProjectNode(
                                project.getId(),
                                source,
                                Assignments.builder()
                                        .putAll(project.getAssignments())
                                        .putIdentity(below.stub())
                                        .build())));
            case JoinNode join -> widenJoin(join, vector, symbols);
            case UnionNode union -> widenUnion(union, vector, symbols);
            case TableFunctionNode seal
            when seal.getName().equals(UnsealSources.SEAL) -> widenSeal(seal, vector, symbols);
            case FilterNode _, SemiJoinNode _, ApplyNode _, CorrelatedJoinNode _ ->
                widenFirstSource(node, vector, symbols);
            default -> Optional.empty();
        };
    }

    private static Optional<Widened> widenScan(TableScanNode scan, Symbol vector, SymbolAllocator symbols) {
        if (!(scan.getTable().connectorHandle() instanceof ScanHandle table)
                || table.provider().isPresent()) {
            return Optional.empty();
        }
        // A scan may read a column only once, so a vector that is used twice comes whole the second time.
        return ((WeftColumn) scan.getAssignments().get(vector))
                .stubs()
                .filter(column -> !scan.getAssignments().containsValue(column))
                .map(column -> {
                    Symbol stub = symbols.newSymbol("stub", column.type());
                    Map<Symbol, ColumnHandle> assignments = new LinkedHashMap<>(scan.getAssignments());
                    assignments.put(stub, column);
                    return new Widened(
                            new TableScanNode(
                                    scan.getId(),
                                    scan.getTable(),
                                    plus(scan.getOutputSymbols(), stub),
                                    assignments,
                                    scan.getEnforcedConstraint(),
                                    scan.getStatistics(),
                                    scan.isUpdateTarget(),
                                    scan.getUseConnectorNodePartitioning()),
                            stub);
                });
    }

    /** Adds the stub below a node that puts out whatever its first source does. */
    private static Optional<Widened> widenFirstSource(PlanNode node, Symbol vector, SymbolAllocator symbols) {
        List<PlanNode> sources = new ArrayList<>(node.getSources());
        if (!sources.getFirst().getOutputSymbols().contains(vector)) {
            return Optional.empty();
        }
        return widen(sources.getFirst(), vector, symbols)
                .map(below -> below.under(source -> {
                    sources.set(0, source);
                    return node.replaceChildren(sources);
                }));
    }

    private static Optional<Widened> widenSeal(TableFunctionNode seal, Symbol vector, SymbolAllocator symbols) {
        TableArgumentProperties input = seal.getTableArgumentProperties().getFirst();
        return widen(seal.getSources().getFirst(), vector, symbols).map(below -> {
            var passed = new PassThroughSpecification(
                    true, plus(input.passThroughSpecification().columns(), new PassThroughColumn(below.stub(), false)));
            return below.under(source -> withInput(seal, source, passed, input.requiredColumns(), seal.getHandle()));
        });
    }

    private static Optional<Widened> widenJoin(JoinNode join, Symbol vector, SymbolAllocator symbols) {
        boolean left = join.getLeftOutputSymbols().contains(vector);
        return widen(left ? join.getLeft() : join.getRight(), vector, symbols)
                .map(below -> below.under(side -> new JoinNode(
                        join.getId(),
                        join.getType(),
                        left ? side : join.getLeft(),
                        left ? join.getRight() : side,
                        join.getCriteria(),
                        left ? plus(join.getLeftOutputSymbols(), below.stub()) : join.getLeftOutputSymbols(),
                        left ? join.getRightOutputSymbols() : plus(join.getRightOutputSymbols(), below.stub()),
                        join.isMaySkipOutputDuplicates(),
                        join.getFilter(),
                        join.getDistributionType(),
                        join.isSpillable(),
                        join.getDynamicFilters(),
                        join.getReorderJoinStatsAndCost())));
    }

    private static Optional<Widened> widenUnion(UnionNode union, Symbol vector, SymbolAllocator symbols) {
        List<Widened> branches = new ArrayList<>();
        for (int branch = 0; branch < union.getSources().size(); branch++) {
            widen(
                            union.getSources().get(branch),
                            union.getSymbolMapping().get(vector).get(branch),
                            symbols)
                    .ifPresent(branches::add);
        }
        if (branches.size() < union.getSources().size()) {
            return Optional.empty();
        }
        Symbol stub = symbols.newSymbol(branches.getFirst().stub());
        var mapping = ImmutableListMultimap.<Symbol, Symbol>builder()
                .putAll(union.getSymbolMapping())
                .putAll(stub, Lists.transform(branches, Widened::stub))
                .build();
        return Optional.of(new Widened(
                new UnionNode(
                        union.getId(),
                        Lists.transform(branches, Widened::node),
                        mapping,
                        plus(union.getOutputSymbols(), stub)),
                stub));
    }

    private static <T> List<T> plus(List<T> others, T last) {
        return Stream.concat(others.stream(), Stream.of(last)).toList();
    }
}
