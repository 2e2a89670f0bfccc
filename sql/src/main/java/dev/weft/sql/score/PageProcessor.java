package dev.weft.sql.score;

import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInput;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInputAndProduced;

import dev.weft.sql.feed.Background;
import io.trino.spi.Page;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Does a table function's work page by page, on other threads than Trino's. */
abstract class PageProcessor implements TableFunctionDataProcessor, AutoCloseable {
    private final Executor threads;
    private Background<Optional<Page>> work;
    private boolean finished;

    PageProcessor(Executor threads) {
        this.threads = threads;
    }

    abstract Optional<Page> add(Page page);

    abstract Optional<Page> finish();

    @Override
    public final TableFunctionProcessorState process(List<Optional<Page>> input) {
        if (finished) {
            return FINISHED;
        }
        if (work == null) {
            work = new Background<>(
                    threads,
                    input == null ? this::finish : () -> input.getFirst().flatMap(this::add));
        }
        if (!work.isDone()) {
            return work.blocked();
        }
        Optional<Page> result = work.result();
        work = null;
        if (input == null) {
            finished = true;
            return result.isPresent() ? produced(result.get()) : FINISHED;
        }
        return result.isPresent() ? usedInputAndProduced(result.get()) : usedInput();
    }

    @Override
    public final void close() {
        if (work != null) {
            work.close();
        }
    }
}
