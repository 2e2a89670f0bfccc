package dev.weft.sql.models.input;

import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInput;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.models.input.cells.Retyping;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.SelectiveHandle;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.sql.tables.parquet.read.VectorStubs;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.scan.ScanLane;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SourceScanner;
import dev.weft.training.input.scan.WantedRows;
import io.trino.spi.Page;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.ReturnTypeSpecification.DescribedTable;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Hands its input to the scanner of whichever node produced it, and returns only the node's id and a count. Its input
 * has row semantics, so Trino runs it in the stage that makes the rows, with no exchange in between.
 */
public final class ScanFunction extends TableFunction<ScanFunction.Handle> {
    static final String NAME = "feed_scan";

    static final List<Type> RESULT_TYPES = List.of(VARCHAR, BIGINT);

    /**
     * @param scan as JSON
     * @param stubs the positions of the columns that come as stubs
     */
    public record Handle(String scan, InputColumns input, boolean wantsStubs, Set<Integer> stubs)
            implements SelectiveHandle {
        @Override
        public Handle takingStubs(Set<Integer> columns) {
            return new Handle(scan, input, wantsStubs, columns);
        }
    }

    private final Store store;
    private final String nodeId;
    private final SourceScanner scanner;
    private final Function<String, Optional<ScanStep>> running;

    ScanFunction(String nodeId, Store store, SourceScanner scanner, Function<String, Optional<ScanStep>> running) {
        super(
                NAME,
                Handle.class,
                ScanStep.ARGUMENTS,
                new DescribedTable(Descriptor.descriptor(
                        List.of(ScanStep.resultColumn(NAME, 0), ScanStep.resultColumn(NAME, 1)), RESULT_TYPES)),
                "Hands a source to the feed; for internal use");
        this.store = store;
        this.nodeId = nodeId;
        this.scanner = scanner;
        this.running = running;
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        ScanStep step = ScanStep.of(NAME, arguments, running);
        SourceScan.Task task = step.scan().task();
        InputColumns input = step.input(arguments, task.columns());
        return TableFunctionAnalysis.builder()
                .requiredColumns(ScanStep.INPUT, input.positions())
                .handle(new Handle(Json.write(step.scan()), input, task.encodesFewRows(), Set.of()))
                .build();
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        SourceScan scan = Json.read(handle.scan(), SourceScan.class);
        List<SourceColumn> columns = handle.input().columns();
        return Processors.streaming(
                () -> new Processor(handle, scan.task(), UserErrors.reported(() -> scanner.open(scan, columns))));
    }

    private final class Processor implements TableFunctionDataProcessor {
        private final Handle handle;

        private final Map<Integer, VectorStubs.Fetcher> fetchers;
        private final Retyping retyping;
        private final Optional<WantedRows.Chooser> sample;
        private final ScanLane lane;
        private long rows;
        private boolean reported;

        Processor(Handle handle, SourceScan.Task task, ScanLane lane) {

            this.handle = handle;
            fetchers = InputColumns.fetchers(handle.stubs(), store);
            retyping = new Retyping(task.holdout(), handle.input());
            sample = task.sample().map(rows -> rows.chooser(handle.input().columns(), true));
            this.lane = lane;
        }

        @Override
        public TableFunctionProcessorState process(List<Optional<Page>> input) {
            return UserErrors.reported(
                    () -> input == null ? finish() : add(input.getFirst().orElseThrow()));
        }

        private TableFunctionProcessorState add(Page page) {
            RowPage taken = retyping.of(handle.input().rows(sampled(page), fetchers));
            lane.add(taken);
            rows += taken.size();
            return usedInput();
        }

        /** A source hands over more than the sample, unless that was drawn before its joins. */
        private Page sampled(Page page) {
            if (sample.isEmpty()) {
                return page;
            }
            RowPage all = handle.input().rows(page, fetchers);
            long[] ids = sample.get().idsOf(all);
            lane.countIds(ids);
            int[] kept = sample.get().rowsOf(all, ids);
            return page.getPositions(kept, 0, kept.length);
        }

        private TableFunctionProcessorState finish() {
            if (reported) {
                return FINISHED;
            }
            reported = true;
            lane.finish();
            return produced(ResultRows.toPage(RESULT_TYPES, List.of(List.of(nodeId, rows))));
        }
    }
}
