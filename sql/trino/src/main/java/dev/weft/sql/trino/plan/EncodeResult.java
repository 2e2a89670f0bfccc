package dev.weft.sql.trino.plan;

import static io.airlift.slice.Slices.utf8Slice;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static io.trino.sql.planner.optimizations.PlanNodeSearcher.searchFrom;
import static io.trino.sql.planner.plan.ExchangeNode.Scope.LOCAL;
import static io.trino.sql.planner.plan.ExchangeNode.Scope.REMOTE;
import static io.trino.sql.planner.plan.ExchangeNode.Type.GATHER;

import com.google.common.collect.Streams;
import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.ResultEncoding;
import dev.weft.sql.tables.connector.WeftConnector;
import io.trino.Session;
import io.trino.SystemSessionPropertiesProvider;
import io.trino.connector.CatalogHandle;
import io.trino.cost.CachingStatsProvider;
import io.trino.cost.StatsCalculator;
import io.trino.metadata.TableFunctionHandle;
import io.trino.metadata.TableFunctionRegistry;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.SchemaFunctionName;
import io.trino.spi.function.table.ConnectorTableFunction;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.ReturnTypeSpecification.DescribedTable;
import io.trino.spi.function.table.ScalarArgument;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.session.PropertyMetadata;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.VariantType;
import io.trino.sql.ir.Cast;
import io.trino.sql.planner.PartitioningScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.ExchangeNode;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import io.trino.sql.planner.plan.TopNNode;
import io.trino.sql.rewrite.StatementRewrite;
import io.trino.transaction.TransactionManager;
import io.trino.type.JsonType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Ends a finished plan with the {@link ResultEncoding}, if the session asks for one. The statement itself is the user's, so its
 * rights, its cost and its record in the audit log are as without it. Rows are encoded by all threads of the nodes that compute
 * them, unless they are few or sorted: then one thread encodes them after they are gathered.
 */
public final class EncodeResult implements PlanOptimizer {
    private static final double FEW_BYTES = 16 << 20;

    public static final class Property implements SystemSessionPropertiesProvider {
        @Override
        public List<PropertyMetadata<?>> getSessionProperties() {
            return List.of(PropertyMetadata.stringProperty(ResultEncoding.PROPERTY, "Used by weft unload", "", true));
        }
    }

    /** EXPLAIN and SHOW STATS plan their query while they are rewritten. Only their own rows are encoded, and not that query's. */
    public record PlainRewrites(Set<StatementRewrite.Rewrite> rewrites) implements Provider<StatementRewrite> {
        @Inject
        public PlainRewrites {}

        @Override
        public StatementRewrite get() {
            var all = new StatementRewrite(rewrites);
            return new StatementRewrite(Set.of((analyzers, session, statement, parameters, lookup, warnings, stats) ->
                    all.rewrite(analyzers, plain(session), statement, parameters, lookup, warnings, stats)));
        }

        private static Session plain(Session session) {
            Map<String, String> properties = new HashMap<>(session.getSystemProperties());
            return properties.remove(ResultEncoding.PROPERTY) == null
                    ? session
                    : session.withProperties(properties, session.getCatalogProperties());
        }
    }

    private final TableFunctionRegistry functions;
    private final TransactionManager transactions;
    private final StatsCalculator statistics;
    private final TypeOperators operators;

    @Inject
    EncodeResult(
            TableFunctionRegistry functions,
            TransactionManager transactions,
            StatsCalculator statistics,
            TypeOperators operators) {
        this.functions = functions;
        this.transactions = transactions;
        this.statistics = statistics;
        this.operators = operators;
    }

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        String format = context.session().getSystemProperty(ResultEncoding.PROPERTY, String.class);
        if (format.isEmpty() || !(plan instanceof OutputNode output)) {
            return plan;
        }
        var encoder = new Encoder(output, format, context);
        PlanNode encoded = output.getSource() instanceof ExchangeNode gather && canEncodeBefore(gather, context)
                ? encoder.before(gather)
                : encoder.after(output.getSource());
        return new OutputNode(output.getId(), encoded, encoder.names, encoder.results);
    }

    private boolean canEncodeBefore(ExchangeNode exchange, Context context) {
        if (exchange.getType() != GATHER
                || exchange.getScope() != REMOTE
                || searchFrom(exchange).where(EncodeResult::sorts).matches()) {
            return false;
        }
        double bytes = new CachingStatsProvider(statistics, context.session(), context.tableStatsProvider())
                .getStats(exchange)
                .getOutputSizeInBytes(exchange.getOutputSymbols());
        return Double.isNaN(bytes) || bytes > FEW_BYTES;
    }

    private static boolean sorts(PlanNode node) {
        return node instanceof SortNode
                || node instanceof TopNNode
                || (node instanceof ExchangeNode exchange
                        && exchange.getOrderingScheme().isPresent());
    }

    /** A file holds a variant as JSON. */
    private Type withoutVariants(Type type) {
        return switch (type) {
            case VariantType _ -> JsonType.JSON;
            case ArrayType array -> new ArrayType(withoutVariants(array.getElementType()));
            case MapType map -> new MapType(map.getKeyType(), withoutVariants(map.getValueType()), operators);
            case RowType row ->
                RowType.from(row.getFields().stream()
                        .map(field -> new RowType.Field(field.getName(), withoutVariants(field.getType())))
                        .toList());
            default -> type;
        };
    }

    /** The call of the function for one plan. */
    private final class Encoder {
        private final Context context;
        private final List<Symbol> columns;
        private final TableFunctionHandle handle;
        private final List<String> names = new ArrayList<>();
        private final List<Symbol> results = new ArrayList<>();

        Encoder(OutputNode output, String format, Context context) {
            this.context = context;
            columns = output.getOutputSymbols();
            RowType rows = RowType.from(Streams.zip(
                            output.getColumnNames().stream(),
                            columns.stream().map(column -> withoutVariants(column.type())),
                            RowType::field)
                    .toList());

            Session session = context.session();
            CatalogHandle catalog = transactions
                    .getCatalogHandle(session.getRequiredTransactionId(), WeftConnector.NAME)
                    .orElseThrow();
            ConnectorTransactionHandle transaction =
                    transactions.getConnectorTransaction(session.getRequiredTransactionId(), catalog);
            ConnectorTableFunction function = functions
                    .resolve(catalog, new SchemaFunctionName(TableFunction.SCHEMA, ResultEncoding.FUNCTION))
                    .orElseThrow();
            TableFunctionAnalysis analysis = function.analyze(
                    session.toConnectorSession(catalog),
                    transaction,
                    Map.of(
                            ResultEncoding.INPUT, new TableArgument(rows, List.of(), List.of()),
                            ResultEncoding.FORMAT, new ScalarArgument(VARCHAR, utf8Slice(format))),
                    new ConnectorAccessControl() {});
            handle = new TableFunctionHandle(catalog, analysis.getHandle(), transaction);

            for (Descriptor.Field field : ((DescribedTable) function.getReturnTypeSpecification())
                    .getDescriptor()
                    .getFields()) {
                names.add(field.getName().orElseThrow());
                results.add(context.symbolAllocator()
                        .newSymbol(names.getLast(), field.getType().orElseThrow()));
            }
        }

        PlanNode after(PlanNode gathered) {
            return call(ExchangeNode.gatheringExchange(newId(), LOCAL, gathered), columns);
        }

        /** Without the local exchange each split would have an encoder, and small files would make small row groups. */
        PlanNode before(ExchangeNode gather) {
            List<PlanNode> sources = Streams.zip(
                            gather.getSources().stream(),
                            gather.getInputs().stream(),
                            (source, inputs) -> call(
                                    ExchangeNode.roundRobinExchange(newId(), LOCAL, source),
                                    columns.stream()
                                            .map(gather.getOutputSymbols()::indexOf)
                                            .map(inputs::get)
                                            .toList()))
                    .toList();
            return new ExchangeNode(
                    gather.getId(),
                    GATHER,
                    REMOTE,
                    new PartitioningScheme(gather.getPartitioningScheme().getPartitioning(), results),
                    sources,
                    Collections.nCopies(sources.size(), results),
                    Optional.empty());
        }

        private PlanNode call(PlanNode source, List<Symbol> inputs) {
            Assignments.Builder assignments = Assignments.builder();
            for (Symbol input : inputs) {
                Type type = withoutVariants(input.type());
                assignments.put(
                        context.symbolAllocator().newSymbol(input.name(), type),
                        type.equals(input.type())
                                ? input.toSymbolReference()
                                : new Cast(input.toSymbolReference(), type));
            }
            var arguments = new ProjectNode(newId(), source, assignments.build());
            return new TableFunctionProcessorNode(
                    newId(),
                    ResultEncoding.FUNCTION,
                    results,
                    Optional.of(arguments),
                    /* pruneWhenEmpty= */ false,
                    List.of(),
                    List.of(arguments.getOutputSymbols()),
                    Optional.empty(),
                    Optional.empty(),
                    Set.of(),
                    0,
                    handle);
        }

        private PlanNodeId newId() {
            return context.idAllocator().getNextId();
        }
    }
}
