package dev.weft.sql.trino.plan;

import com.google.common.primitives.Ints;
import dev.weft.sql.spi.function.StreamingProcessors;
import dev.weft.sql.trino.plan.FunctionFeed.Channels;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.reuse.SharedResultHandle;
import dev.weft.sql.trino.reuse.SharedResultOperator;
import dev.weft.sql.trino.reuse.SharedResults;
import io.trino.connector.CatalogHandle;
import io.trino.operator.DriverContext;
import io.trino.operator.Operator;
import io.trino.operator.OperatorContext;
import io.trino.operator.OperatorFactory;
import io.trino.operator.function.RegularTableFunctionPartition.PassThroughColumnSpecification;
import io.trino.operator.function.TableFunctionOperator.TableFunctionOperatorFactory;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.sql.planner.plan.PlanNodeId;
import java.util.List;

/**
 * Stands in for Trino's factory of table function operators. Trino has no seam for that, so this reads the factory's
 * private fields. {@code TrinoOverridesTest} checks that they are there.
 */
record StreamingFunctionFactory(TableFunctionOperatorFactory original) implements OperatorFactory {
    static OperatorFactory replacing(OperatorFactory factory, SharedResults shared) {
        if (factory instanceof TableFunctionOperatorFactory original) {
            var streaming = new StreamingFunctionFactory(original);
            if (streaming.field("functionHandle") instanceof SharedResultHandle result) {
                List<List<Integer>> required = streaming.field("requiredChannels");
                return new SharedResultOperator.Factory(
                        streaming.<Integer>field("operatorId"),
                        streaming.field("planNodeId"),
                        shared,
                        result,
                        Ints.toArray(required.getFirst()));
            }
            if (streaming.field("tableFunctionProvider") instanceof StreamingProcessors
                    && streaming.<List<?>>field("partitionChannels").isEmpty()
                    && streaming.<List<?>>field("sortChannels").isEmpty()) {
                return streaming;
            }
        }
        return factory;
    }

    @Override
    public Operator createOperator(DriverContext driver) {
        OperatorContext context = driver.addOperatorContext(
                this.<Integer>field("operatorId"),
                this.<PlanNodeId>field("planNodeId"),
                StreamingFunctionOperator.class.getSimpleName());
        List<List<Integer>> required = field("requiredChannels");
        List<PassThroughColumnSpecification> passedThrough = field("passThroughSpecifications");
        Channels channels = new Channels(
                Ints.toArray(required.getFirst()),
                this.<Integer>field("properChannelsCount"),
                passedThrough.stream()
                        .mapToInt(PassThroughColumnSpecification::inputChannel)
                        .toArray());
        StreamingProcessors provider = field("tableFunctionProvider");
        CatalogHandle catalog = field("catalogHandle");
        ConnectorTableFunctionHandle handle = field("functionHandle");
        return new StreamingFunctionOperator(
                context,
                new FunctionFeed(
                        channels,
                        () -> provider.getDataProcessor(context.getSession().toConnectorSession(catalog), handle),
                        this.<Boolean>field("pruneWhenEmpty")));
    }

    @Override
    public void noMoreOperators() {}

    @Override
    public OperatorFactory duplicate() {
        return this;
    }

    private <T> T field(String name) {
        return PrivateField.<T>of(TableFunctionOperatorFactory.class, name).get(original);
    }
}
