package dev.weft.sql.trino.plan;

import com.google.inject.Inject;
import dev.weft.sql.trino.reuse.SharedResults;
import io.trino.exchange.ExchangeManagerRegistry;
import io.trino.execution.DynamicFilterConfig;
import io.trino.execution.ExplainAnalyzeContext;
import io.trino.execution.TableExecuteContextManager;
import io.trino.execution.TaskManagerConfig;
import io.trino.operator.DirectExchangeClientSupplier;
import io.trino.operator.DriverFactory;
import io.trino.operator.FlatHashStrategyCompiler;
import io.trino.operator.NullSafeHashCompiler;
import io.trino.operator.OutputFactory;
import io.trino.operator.PagesIndex;
import io.trino.operator.TaskContext;
import io.trino.operator.index.IndexJoinLookupStats;
import io.trino.operator.index.IndexManager;
import io.trino.server.protocol.spooling.QueryDataEncoders;
import io.trino.spi.NodeVersion;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.spool.SpoolingManager;
import io.trino.spi.type.TypeOperators;
import io.trino.spiller.PartitioningSpillerFactory;
import io.trino.spiller.SingleStreamSpillerFactory;
import io.trino.spiller.SpillerFactory;
import io.trino.split.PageSinkManager;
import io.trino.split.PageSourceManager;
import io.trino.sql.PlannerContext;
import io.trino.sql.gen.ExpressionCompiler;
import io.trino.sql.gen.JoinCompiler;
import io.trino.sql.gen.JoinFilterFunctionCompiler;
import io.trino.sql.gen.OrderingCompiler;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.planner.CompilerConfig;
import io.trino.sql.planner.LocalExecutionPlanner;
import io.trino.sql.planner.PartitionFunctionProvider;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.type.BlockTypeOperators;
import java.util.List;
import java.util.Optional;

/** Plans a task as Trino does, and then lets the table functions that can stream do so. */
public final class StreamingPlanner extends LocalExecutionPlanner {
    private final SharedResults shared;

    @Inject
    StreamingPlanner(
            PlannerContext plannerContext,
            Optional<ExplainAnalyzeContext> explainAnalyzeContext,
            PageSourceManager pageSourceManager,
            IndexManager indexManager,
            PartitionFunctionProvider partitionFunctionProvider,
            PageSinkManager pageSinkManager,
            DirectExchangeClientSupplier directExchangeClientSupplier,
            ExpressionCompiler expressionCompiler,
            PageFunctionCompiler pageFunctionCompiler,
            JoinFilterFunctionCompiler joinFilterFunctionCompiler,
            IndexJoinLookupStats indexJoinLookupStats,
            TaskManagerConfig taskManagerConfig,
            SpillerFactory spillerFactory,
            QueryDataEncoders encoders,
            Optional<SpoolingManager> spoolingManager,
            SingleStreamSpillerFactory singleStreamSpillerFactory,
            PartitioningSpillerFactory partitioningSpillerFactory,
            PagesIndex.Factory pagesIndexFactory,
            JoinCompiler joinCompiler,
            FlatHashStrategyCompiler hashStrategyCompiler,
            OrderingCompiler orderingCompiler,
            DynamicFilterConfig dynamicFilterConfig,
            BlockTypeOperators blockTypeOperators,
            TypeOperators typeOperators,
            NullSafeHashCompiler hashCompiler,
            TableExecuteContextManager tableExecuteContextManager,
            ExchangeManagerRegistry exchangeManagerRegistry,
            NodeVersion version,
            CompilerConfig compilerConfig,
            SharedResults shared) {
        super(
                plannerContext,
                explainAnalyzeContext,
                pageSourceManager,
                indexManager,
                partitionFunctionProvider,
                pageSinkManager,
                directExchangeClientSupplier,
                expressionCompiler,
                pageFunctionCompiler,
                joinFilterFunctionCompiler,
                indexJoinLookupStats,
                taskManagerConfig,
                spillerFactory,
                encoders,
                spoolingManager,
                singleStreamSpillerFactory,
                partitioningSpillerFactory,
                pagesIndexFactory,
                joinCompiler,
                hashStrategyCompiler,
                orderingCompiler,
                dynamicFilterConfig,
                blockTypeOperators,
                typeOperators,
                hashCompiler,
                tableExecuteContextManager,
                exchangeManagerRegistry,
                version,
                compilerConfig);
        this.shared = shared;
    }

    @Override
    public LocalExecutionPlan plan(
            TaskContext task,
            PlanNode root,
            List<Symbol> outputLayout,
            List<PlanNodeId> sourceOrder,
            OutputFactory output) {
        try {
            LocalExecutionPlan plan = super.plan(task, root, outputLayout, sourceOrder, output);
            return new LocalExecutionPlan(
                    plan.getDriverFactories().stream().map(this::streaming).toList(), plan.getPartitionedSourceOrder());
        } catch (StackOverflowError _) {
            // Planning changes nothing, so only its query need fail.
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The query is nested too deeply, or has a row pattern that is too long");
        }
    }

    private DriverFactory streaming(DriverFactory pipeline) {
        return new DriverFactory(
                pipeline.getPipelineId(),
                pipeline.isInputDriver(),
                pipeline.isOutputDriver(),
                pipeline.getOperatorFactories().stream()
                        .map(factory -> StreamingFunctionFactory.replacing(factory, shared))
                        .toList(),
                pipeline.getDriverInstances());
    }
}
