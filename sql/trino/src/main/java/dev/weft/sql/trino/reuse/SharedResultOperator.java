package dev.weft.sql.trino.reuse;

import io.trino.execution.TaskId;
import io.trino.execution.buffer.PageDeserializer;
import io.trino.execution.buffer.PageSerializer;
import io.trino.operator.DriverContext;
import io.trino.operator.Operator;
import io.trino.operator.OperatorContext;
import io.trino.operator.OperatorFactory;
import io.trino.spi.Page;
import io.trino.sql.planner.plan.PlanNodeId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One use of a shared result. It spools its input until some use has all of its own, and then passes on that one's rows. */
public final class SharedResultOperator implements Operator {
    private final OperatorContext context;
    private final SharedResults results;
    private final SharedResultHandle result;
    private final int[] channels;
    private final TaskId task;
    private final PageSerializer serializer;
    private final PageDeserializer deserializer;

    /** Null once there is a winner, or the input has ended. Without a winner by then, nobody wants this use any more. */
    private @Nullable PageSpool own;

    private @Nullable PageSpool winner;
    private int nextPage;

    /** @param channels those of the input that are the result's columns */
    public record Factory(
            int operatorId, PlanNodeId node, SharedResults results, SharedResultHandle result, int[] channels)
            implements OperatorFactory {
        @Override
        public Operator createOperator(DriverContext driver) {
            return new SharedResultOperator(
                    driver.addOperatorContext(operatorId, node, SharedResultOperator.class.getSimpleName()), this);
        }

        @Override
        public void noMoreOperators() {}

        @Override
        public OperatorFactory duplicate() {
            throw new UnsupportedOperationException("A use of a shared result is one stream");
        }
    }

    private SharedResultOperator(OperatorContext context, Factory factory) {
        this.context = context;
        results = factory.results();
        result = factory.result();
        channels = factory.channels();
        task = context.getDriverContext().getTaskId();
        serializer = results.serde().createSerializer(Optional.empty());
        deserializer = results.serde().createDeserializer(Optional.empty());
        own = results.newSpool();
    }

    @Override
    public OperatorContext getOperatorContext() {
        return context;
    }

    @Override
    public boolean needsInput() {
        return own != null;
    }

    @Override
    public void addInput(Page page) {
        if (own != null && page.getPositionCount() > 0) {
            // The driver waits for that memory.
            var _ = context.localUserMemoryContext().setBytes(PageSpool.MEMORY_BYTES + page.getSizeInBytes());
            own.add(serializer.serialize(page.getColumns(channels)));
            results.winner(task, result).ifPresent(this::follow);
        }
    }

    @Override
    public void finish() {
        if (own != null) {
            // The input of a task that is failing ends early too.
            if (!context.getDriverContext().isTerminatingOrDone() && results.offer(task, result, own)) {
                own = null;
            }
            discardOwn();
            results.winner(task, result).ifPresent(this::follow);
        }
    }

    private void follow(PageSpool first) {
        discardOwn();
        winner = first;
    }

    @Override
    public @Nullable Page getOutput() {
        return winner == null || isFinished() ? null : deserializer.deserialize(winner.page(nextPage++));
    }

    @Override
    public boolean isFinished() {
        return own == null && (winner == null || nextPage == winner.pageCount());
    }

    private void discardOwn() {
        if (own != null) {
            own.close();
            own = null;
        }
    }

    @Override
    public void close() {
        discardOwn();
        var _ = context.localUserMemoryContext().setBytes(0);
    }
}
