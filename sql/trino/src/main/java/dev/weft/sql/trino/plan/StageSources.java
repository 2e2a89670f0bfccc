package dev.weft.sql.trino.plan;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.sql.planner.optimizations.PlanNodeSearcher.searchFrom;
import static io.trino.sql.planner.plan.JoinNode.DistributionType.PARTITIONED;
import static io.trino.sql.planner.plan.JoinNode.DistributionType.REPLICATED;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.inject.Inject;
import dev.weft.sql.spi.query.AttachedPins;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.Staging;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.sql.trino.mend.PlanNodes;
import dev.weft.sql.trino.plan.KeyTracer.Spot;
import io.airlift.slice.Slices;
import io.trino.SystemSessionProperties;
import io.trino.cost.CachingStatsProvider;
import io.trino.cost.StatsCalculator;
import io.trino.cost.StatsProvider;
import io.trino.metadata.Metadata;
import io.trino.metadata.TableFunctionHandle;
import io.trino.metadata.TableHandle;
import io.trino.operator.scalar.TryFunction;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.function.OperatorType;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.FunctionType;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Lambda;
import io.trino.sql.planner.BuiltinFunctionCallBuilder;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.iterative.rule.LambdaCaptureDesugaringRewriter;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.ValuesNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Carries out an internal query's {@link Staging}. It runs before any rule that goes by estimates, so all queries of a scan find the same outline. */
public record StageSources(OpenScopes scopes, PlannerContext planner, StatsCalculator statistics)
        implements PlanOptimizer {
    @Inject
    public StageSources {}

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return scopes.internalQuery(
                        context.session().getTraceToken(), context.session().getUser())
                .flatMap(InternalQuery::staging)
                .map(staging -> inTopmostFunction(plan, staging, context))
                .orElse(plan);
    }

    private PlanNode inTopmostFunction(PlanNode node, Staging staging, Context context) {
        return node instanceof TableFunctionProcessorNode function
                ? new Cut(function, context).carryOut(staging)
                : node.replaceChildren(
                        Lists.transform(node.getSources(), source -> inTopmostFunction(source, staging, context)));
    }

    private final class Cut {
        private final TableFunctionProcessorNode function;
        private final PlanNode source;
        private final Context context;
        private final Metadata metadata = planner.getMetadata();
        private final StatsProvider estimates;

        Cut(TableFunctionProcessorNode function, Context context) {
            this.function = function;
            this.context = context;
            source = function.getSource().orElseThrow();
            estimates = new CachingStatsProvider(statistics, context.session(), context.tableStatsProvider());
        }

        PlanNode carryOut(Staging staging) {
            List<Symbol> choosing = Lists.transform(
                    staging.choosingColumns(), function.getRequiredSymbols().getFirst()::get);
            // Not every failure can be caught, and its message could show a row that another user's view hides.
            boolean hides =
                    searchFrom(source).whereIsInstanceOfAny(BarrierNode.class).matches();
            var outline = new SourceOutline(
                    source, choosing, key -> !IrExpressions.mayFail(planner, key) || !(hides || failsOnPurpose(key)));
            return switch (staging.stepFor(described(outline))) {
                case Staging.Write write -> write(write, outline);
                case Staging.Count(int branch) -> count(scansIn(outline.branches.get(branch)));
                case Staging.Read(var functions) -> {
                    Map<PlanNodeId, ConnectorTableFunctionHandle> byNode = new HashMap<>();
                    functions.forEach((branch, handle) ->
                            byNode.put(outline.branches.get(branch).getId(), handle));
                    yield function.replaceChildren(List.of(read(source, byNode)));
                }
            };
        }

        private static boolean failsOnPurpose(Expression key) {
            return IrUtils.preOrder(key)
                    .anyMatch(part -> part instanceof Call call
                            && call.function().name().functionName().equals("fail"));
        }

        private Staging.Outline described(SourceOutline outline) {
            List<PlanNode> branches = outline.branches;
            return new Staging.Outline(
                    branches.stream().map(this::described).toList(),
                    outline.choices.stream()
                            .map(choice -> new Staging.Choice(
                                    branches.indexOf(choice.branch()),
                                    List.copyOf(choice.columns().keySet()),
                                    choice.columns().values().stream()
                                            .map(Expression::type)
                                            .toList(),
                                    isBelow(
                                            choice.branch(),
                                            node -> KeyTracer.keysOf(node).isPresent()),
                                    isBelow(choice.branch(), KeyTracer::mergesEachKey)))
                            .toList(),
                    outline.links.stream()
                            .map(link -> new Staging.Link(
                                    branches.indexOf(link.from().branch()),
                                    branches.indexOf(link.to().branch()),
                                    isBelow(link.to().branch(), KeyTracer::mergesEachKey)))
                            .toList(),
                    outline.partitions.stream()
                            .map(spots -> spots.stream()
                                    .map(Spot::branch)
                                    .map(branches::indexOf)
                                    .toList())
                            .toList());
        }

        private Staging.Branch described(PlanNode branch) {
            List<TableScanNode> scans = scansIn(branch);
            return new Staging.Branch(
                    scans.stream()
                            .map(scan -> metadata.getTableName(context.session(), scan.getTable())
                                    .getSchemaTableName()
                                    .toString())
                            .distinct()
                            .toList(),
                    scans.stream()
                            .allMatch(scan -> scan.getTable().connectorHandle() instanceof ScanHandle table
                                    && table.provider().isEmpty()),
                    branch.getOutputSymbols().stream().map(Symbol::type).toList(),
                    bytesReadBy(branch),
                    scans.stream()
                            .mapToDouble(this::tableRows)
                            .filter(Double::isFinite)
                            .sum());
        }

        private AttachedPins pins() {
            return context.session().getTraceToken().flatMap(scopes::pinsOf).orElseThrow();
        }

        private CatalogSchemaTableName nameOf(TableScanNode scan) {
            return metadata.getTableName(context.session(), scan.getTable());
        }

        private PlanNode count(List<TableScanNode> scans) {
            PlanNodeIdAllocator ids = context.idAllocator();
            var nodes = new PlanNodes(ids);
            List<PlanNode> rows = new ArrayList<>(List.of(new ValuesNode(ids.getNextId(), 0)));
            double known = 0;
            for (TableScanNode scan : scans) {
                Optional<TableHandle> attached = pins().whole(
                                nameOf(scan), scan.getTable().connectorHandle())
                        .map(scan.getTable()::withConnectorHandle);
                if (attached.isPresent()) {
                    rows.add(new TableScanNode(
                            ids.getNextId(),
                            attached.get(),
                            List.of(),
                            Map.of(),
                            TupleDomain.all(),
                            Optional.empty(),
                            false,
                            Optional.empty()));
                } else if (Double.isFinite(tableRows(scan))) {
                    known += tableRows(scan);
                }
            }
            Symbol one = context.symbolAllocator().newSymbol("one", BIGINT);
            Symbol counted = context.symbolAllocator().newSymbol("counted", BIGINT);
            PlanNode total = nodes.grouped(
                    nodes.with(
                            new UnionNode(ids.getNextId(), rows, ImmutableListMultimap.of(), List.of()),
                            one,
                            new Constant(BIGINT, 1L)),
                    List.of(),
                    Map.of(counted, PlanNodes.call(metadata, "count", one)));
            List<Symbol> outputs = function.getProperOutputs();
            Expression sum = IrExpressions.call(
                    metadata.resolveOperator(OperatorType.ADD, List.of(BIGINT, BIGINT)),
                    counted.toSymbolReference(),
                    new Constant(BIGINT, (long) known));
            return new ProjectNode(
                    function.getId(),
                    total,
                    Assignments.of(
                            outputs.getFirst(),
                            new Constant(outputs.getFirst().type(), Slices.EMPTY_SLICE),
                            outputs.getLast(),
                            sum));
        }

        private double tableRows(TableScanNode scan) {
            Optional<Long> pinned = pins().rowsOf(nameOf(scan)).filter(rows -> rows > 0);
            if (pinned.isPresent()) {
                return pinned.get();
            }
            TableHandle table = scan.getTable().connectorHandle() instanceof ScanHandle stored
                    ? scan.getTable().withConnectorHandle(stored.where(TupleDomain.all()))
                    : scan.getTable();
            return context.tableStatsProvider()
                    .getTableStatistics(table)
                    .getRowCount()
                    .getValue();
        }

        private boolean isBelow(PlanNode branch, Predicate<PlanNode> kind) {
            return searchFrom(source)
                    .where(node -> kind.test(node)
                            && searchFrom(node).where(branch::equals).matches())
                    .matches();
        }

        private static List<TableScanNode> scansIn(PlanNode node) {
            return searchFrom(node).whereIsInstanceOfAny(TableScanNode.class).findAll().stream()
                    .map(TableScanNode.class::cast)
                    .toList();
        }

        private double bytesReadBy(PlanNode node) {
            return scansIn(node).stream()
                    .mapToDouble(scan -> estimates.getStats(scan).getOutputSizeInBytes(scan.getOutputSymbols()))
                    .filter(Double::isFinite)
                    .sum();
        }

        private PlanNode write(Staging.Write write, SourceOutline outline) {
            PlanNode branch = outline.branches.get(write.branch());
            List<Expression> added = new ArrayList<>();
            write.choice()
                    .ifPresent(choice ->
                            added.addAll(outline.choices.get(choice).columns().values()));
            write.partition().stream()
                    .flatMap(partition -> outline.partitions.get(partition).stream())
                    .filter(spot -> spot.branch().equals(branch))
                    .forEach(spot -> added.add(hashOf(spot)));
            write.linkTo()
                    .ifPresent(link -> added.add(hashOf(outline.links.get(link).to())));
            write.linksFrom()
                    .forEach(link -> added.add(hashOf(outline.links.get(link).from())));

            List<Symbol> columns = new ArrayList<>(branch.getOutputSymbols());
            Assignments.Builder values = Assignments.builder().putIdentities(columns);
            for (Expression value : added) {
                columns.add(context.symbolAllocator().newSymbol("staged", value.type()));
                values.put(columns.getLast(), nullOnFailure(value));
            }
            return call(
                    function.getId(),
                    write.function(),
                    function.getProperOutputs(),
                    Optional.of(new ProjectNode(context.idAllocator().getNextId(), branch, values.build())),
                    List.of(columns));
        }

        private Expression hashOf(Spot spot) {
            return IrExpressions.call(
                    metadata.resolveOperator(
                            OperatorType.XX_HASH_64, List.of(spot.key().type())),
                    spot.key());
        }

        /** A join may drop the row before the source computes this. If it does not, the source still fails. */
        private Expression nullOnFailure(Expression value) {
            if (!IrExpressions.mayFail(planner, value)) {
                return value;
            }
            return LambdaCaptureDesugaringRewriter.rewrite(
                    BuiltinFunctionCallBuilder.resolve(metadata)
                            .setName(TryFunction.TRY_FUNCTION_NAME)
                            .addArgument(new FunctionType(List.of(), value.type()), new Lambda(List.of(), value))
                            .build(),
                    context.symbolAllocator());
        }

        private PlanNode read(PlanNode node, Map<PlanNodeId, ConnectorTableFunctionHandle> functions) {
            ConnectorTableFunctionHandle handle = functions.get(node.getId());
            if (handle != null) {
                return call(node.getId(), handle, node.getOutputSymbols(), Optional.empty(), List.of());
            }
            if (!searchFrom(node)
                    .where(part -> functions.containsKey(part.getId()))
                    .matches()) {
                return node;
            }
            PlanNode reading = node.replaceChildren(node.getSources().stream()
                    .map(part -> read(part, functions))
                    .toList());
            if (!(node instanceof JoinNode join)) {
                return reading;
            }
            // Trino takes a function for an empty table, which it would send to all nodes.
            boolean small = join.getCriteria().isEmpty()
                    || (reading.getSources().getLast().equals(join.getRight())
                            && bytesReadBy(join.getRight())
                                    <= SystemSessionProperties.getJoinMaxBroadcastTableSize(context.session())
                                            .toBytes());
            return ((JoinNode) reading)
                    .withDistributionType(small && KeyTracer.keepsWhole(join, true) ? REPLICATED : PARTITIONED);
        }

        private PlanNode call(
                PlanNodeId id,
                ConnectorTableFunctionHandle handle,
                List<Symbol> outputs,
                Optional<PlanNode> input,
                List<List<Symbol>> inputs) {
            TableFunctionHandle own = function.getHandle();
            return new TableFunctionProcessorNode(
                    id,
                    "feed_stage",
                    outputs,
                    input,
                    input.isPresent(),
                    List.of(),
                    inputs,
                    Optional.empty(),
                    Optional.empty(),
                    Set.of(),
                    0,
                    new TableFunctionHandle(own.catalogHandle(), handle, own.transactionHandle()));
        }
    }
}
