package dev.weft.sql.trino.plan;

import static io.airlift.concurrent.MoreFutures.toListenableFuture;
import static io.trino.operator.Operator.NOT_BLOCKED;
import static io.trino.spi.type.BigintType.BIGINT;

import com.google.common.util.concurrent.ListenableFuture;
import dev.weft.sql.spi.function.HoldsMemory;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a table function with one input page in memory at a time. */
public final class FunctionFeed implements AutoCloseable {
    /**
     * @param required the input's channels that the function takes
     * @param passedThrough the input's channels that follow the function's own in the output
     */
    public record Channels(int[] required, int proper, int[] passedThrough) {}

    private final Channels channels;
    private final Supplier<TableFunctionDataProcessor> processors;
    private final boolean skipsEmptyInput;

    private @Nullable TableFunctionDataProcessor processor;
    private @Nullable Page input;
    private long rowsBefore;
    private ListenableFuture<Void> blocked = NOT_BLOCKED;
    private boolean inputEnded;
    private boolean finished;

    public FunctionFeed(Channels channels, Supplier<TableFunctionDataProcessor> processors, boolean skipsEmptyInput) {

        this.channels = channels;
        this.processors = processors;
        this.skipsEmptyInput = skipsEmptyInput;
    }

    long retainedBytes() {
        long held = processor instanceof HoldsMemory holder ? holder.retainedBytes() : 0;
        return held + (input == null ? 0 : input.getRetainedSizeInBytes());
    }

    public ListenableFuture<Void> isBlocked() {
        return blocked.isDone() ? NOT_BLOCKED : blocked;
    }

    public boolean needsInput() {
        return input == null && !inputEnded && !finished;
    }

    public void addInput(Page page) {
        if (page.getPositionCount() > 0) {
            input = page;
        }
    }

    public @Nullable Page getOutput() {
        if (input == null && processor == null && inputEnded && skipsEmptyInput) {
            finished = true;
        }
        if (finished || (input == null && !inputEnded)) {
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
                blocks[channels.proper() + column] = Objects.requireNonNull(input)
                        .getBlock(channels.passedThrough()[column])
                        .getPositions(positions, 0, rows);
            }
        }
        return new Page(rows, blocks);
    }

    public void finish() {
        inputEnded = true;
    }

    public boolean isFinished() {
        return finished;
    }

    @Override
    public void close() throws Exception {

        if (processor instanceof AutoCloseable closeable) {
            closeable.close();
        }
    }
}
