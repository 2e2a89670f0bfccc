package dev.weft.sql.trino.plan;

import static io.airlift.concurrent.MoreFutures.toListenableFuture;
import static io.trino.spi.type.BigintType.BIGINT;

import com.google.common.util.concurrent.ListenableFuture;
import io.trino.operator.Operator;
import io.trino.operator.OperatorContext;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorState;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Runs a table function with one input page in memory at a time. */
final class StreamingFunctionOperator implements Operator {
    /**
     * @param required the input's channels that the function takes
     * @param passedThrough the input's channels that follow the function's own in the output
     */
    record Channels(int[] required, int proper, int[] passedThrough) {}

    private final OperatorContext context;
    private final Channels channels;
    private final Supplier<TableFunctionDataProcessor> processors;
    private final boolean skipsEmptyInput;

    private TableFunctionDataProcessor processor;
    private Page input;
    private long rowsBefore;
    private ListenableFuture<Void> blocked = NOT_BLOCKED;
    private boolean inputEnded;
    private boolean finished;

    StreamingFunctionOperator(
            OperatorContext context,
            Channels channels,
            Supplier<TableFunctionDataProcessor> processors,
            boolean skipsEmptyInput) {
        this.context = context;
        this.channels = channels;
        this.processors = processors;
        this.skipsEmptyInput = skipsEmptyInput;
    }

    @Override
    public OperatorContext getOperatorContext() {
        return context;
    }

    @Override
    public ListenableFuture<Void> isBlocked() {
        return blocked.isDone() ? NOT_BLOCKED : blocked;
    }

    @Override
    public boolean needsInput() {
        return input == null && !inputEnded && !finished;
    }

    @Override
    public void addInput(Page page) {
        if (page.getPositionCount() > 0) {
            input = page;
            context.localUserMemoryContext().setBytes(page.getRetainedSizeInBytes());
        }
    }

    @Override
    public Page getOutput() {
        if (input == null && processor == null && inputEnded && skipsEmptyInput) {
            finished = true;
        }
        if (finished || input == null && !inputEnded) {
            return null;
        }
        if (processor == null) {
            processor = processors.get();
        }
        return switch (processor.process(
                input == null ? null : List.of(Optional.of(input.getColumns(channels.required()))))) {
            case TableFunctionProcessorState.Finished _ -> {
                finished = true;
                yield null;
            }
            case TableFunctionProcessorState.Blocked state -> {
                blocked = toListenableFuture(state.getFuture());
                yield null;
            }
            case TableFunctionProcessorState.Processed state -> {
                Page output = state.getResult() == null ? null : withPassedThrough(state.getResult());
                if (state.isUsedInput() && input != null) {
                    rowsBefore += input.getPositionCount();
                    input = null;
                }
                yield output;
            }
        };
    }

    private Page withPassedThrough(Page result) {
        int rows = result.getPositionCount();
        Block[] blocks = new Block[channels.proper() + channels.passedThrough().length];
        Arrays.setAll(blocks, channel -> channel < channels.proper() ? result.getBlock(channel) : null);
        if (channels.passedThrough().length > 0) {
            int[] positions = new int[rows];
            Arrays.setAll(
                    positions,
                    row -> Math.toIntExact(BIGINT.getLong(result.getBlock(channels.proper()), row) - rowsBefore));
            for (int column = 0; column < channels.passedThrough().length; column++) {
                blocks[channels.proper() + column] =
                        input.getBlock(channels.passedThrough()[column]).getPositions(positions, 0, rows);
            }
        }
        return new Page(rows, blocks);
    }

    @Override
    public void finish() {
        inputEnded = true;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void close() throws Exception {
        context.localUserMemoryContext().setBytes(0);
        if (processor instanceof AutoCloseable closeable) {
            closeable.close();
        }
    }
}
