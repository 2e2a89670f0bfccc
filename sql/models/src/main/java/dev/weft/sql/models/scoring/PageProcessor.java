package dev.weft.sql.models.scoring;

import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInput;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInputAndProduced;
import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.weft.sql.models.input.BackgroundWork;
import dev.weft.sql.spi.statement.CpuAccount;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import io.trino.spi.Page;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorState;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Does a scoring function's work on other threads than Trino's, a slice of a page at a time. Slices keep the results
 * small, and let queries take turns. The slices of a query that has much to do go to threads that keep to the node's
 * quota of processor time.
 */
abstract class PageProcessor implements TableFunctionDataProcessor, AutoCloseable {
    private record Outcome(int rows, Optional<Page> result) {}

    private final Scorers scorers;
    private final Subject subject;
    private final UnaryOperator<Page> derivation;
    private Scorer scorer;
    private BackgroundWork<Scorer> loading;
    private BackgroundWork<Outcome> work;
    private long rowsDone;
    private int rowsDoneOfPage;
    private boolean finished;

    /** @param derivation is applied to each slice on Trino's thread, which can be accounted for and cancelled like any query's */
    PageProcessor(Scorers scorers, Subject subject, UnaryOperator<Page> derivation) {
        this.derivation = derivation;
        this.scorers = scorers;
        this.subject = subject;
    }

    abstract Optional<Page> add(Page slice);

    abstract Optional<Page> finish();

    /** How many rows {@link #add} scores for each that it is given. */
    int scoringsForARow() {
        return 1;
    }

    /** How many rows {@link #finish} scores. */
    long rowsToFinish() {
        return 0;
    }

    /** What the first of two steps returns. */
    static Page partialResult(byte[] bytes) {
        return ResultRows.toPage(List.of(VARBINARY), List.of(List.of(bytes)));
    }

    static Stream<byte[]> partialResults(Page page) {
        return IntStream.range(0, page.getPositionCount())
                .mapToObj(row -> VARBINARY.getSlice(page.getBlock(0), row).getBytes());
    }

    final Scorer scorer() {
        return scorer;
    }

    @Override
    public final TableFunctionProcessorState process(List<Optional<Page>> input) {
        if (finished) {
            return FINISHED;
        }
        if (scorer == null) {
            if (loading == null) {
                loading = new BackgroundWork<>(scorers.threads(), () -> scorers.of(subject));
            }
            if (!loading.isDone()) {
                return loading.blocked();
            }
            scorer = loading.result();
        }
        if (input == null) {
            return end();
        }
        return input.getFirst().map(this::advance).orElse(usedInput());
    }

    private TableFunctionProcessorState advance(Page page) {
        if (work == null) {
            int sliceRows = Math.max(1, scorer.sliceRows() / scoringsForARow());
            work = start(derivation.apply(
                    page.getRegion(rowsDoneOfPage, Math.min(sliceRows, page.getPositionCount() - rowsDoneOfPage))));
        }
        if (!work.isDone()) {
            return work.blocked();
        }
        Outcome outcome = work.result();
        work = null;
        rowsDone += outcome.rows();
        rowsDoneOfPage += outcome.rows();
        if (rowsDoneOfPage < page.getPositionCount()) {
            return outcome.result().isPresent() ? produced(outcome.result().get()) : advance(page);
        }
        rowsDoneOfPage = 0;
        return outcome.result().isPresent()
                ? usedInputAndProduced(outcome.result().get())
                : usedInput();
    }

    /** Starts to score a slice. Paced threads charge the quota as they go, so their time must not be charged again. */
    private BackgroundWork<Outcome> start(Page slice) {
        int rows = slice.getPositionCount();
        boolean brief = scorer.isBrief((rowsDone + rows) * scoringsForARow());
        return new BackgroundWork<>(
                brief ? scorers.threads() : scorers.pacedThreads(),
                brief ? CpuAccount.current() : _ -> {},
                () -> new Outcome(rows, add(slice)));
    }

    private TableFunctionProcessorState end() {
        if (work == null) {
            boolean brief = rowsToFinish() == 0 || scorer.isBrief(rowsToFinish());
            work = new BackgroundWork<>(
                    brief ? scorers.threads() : scorers.pacedThreads(), () -> new Outcome(0, finish()));
        }
        if (!work.isDone()) {
            return work.blocked();
        }
        finished = true;
        Optional<Page> result = work.result().result();
        return result.isPresent() ? produced(result.get()) : FINISHED;
    }

    @Override
    public final void close() {
        if (loading != null) {
            loading.close();
        }
        if (work != null) {
            work.close();
        }
    }
}
