package dev.weft.sql.models.input;

import static io.trino.spi.StandardErrorCode.PERMISSION_DENIED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInput;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.SelectiveHandle;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.sql.tables.parquet.read.VectorStubs;
import dev.weft.store.Store;
import dev.weft.training.input.scan.ScanLane;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SourceScanner;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.ReturnTypeSpecification.DescribedTable;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.type.Type;
import java.util.HashMap;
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

    private static final String SCAN = "SCAN";
    private static final String INPUT = "INPUT";
    private static final List<Type> RESULT_TYPES = List.of(VARCHAR, BIGINT);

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
    private final Function<String, Optional<SourceScan>> runningScans;

    ScanFunction(
            String nodeId, Store store, SourceScanner scanner, Function<String, Optional<SourceScan>> runningScans) {
        super(
                NAME,
                Handle.class,
                List.of(
                        Arguments.required(SCAN, VARCHAR),
                        TableArgumentSpecification.builder()
                                .name(INPUT)
                                .rowSemantics()
                                .build()),
                new DescribedTable(Descriptor.descriptor(List.of("node", "row_count"), RESULT_TYPES)),
                "Hands a source to the feed; for internal use");
        this.store = store;
        this.nodeId = nodeId;
        this.scanner = scanner;
        this.runningScans = runningScans;
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        SourceScan scan = Arguments.text(arguments, SCAN)
                .flatMap(runningScans)
                .orElseThrow(() -> new TrinoException(PERMISSION_DENIED, NAME + " is for the database's own use"));
        InputColumns input =
                UserErrors.reported(() -> InputColumns.select((TableArgument) arguments.get(INPUT), scan.columns()));
        return TableFunctionAnalysis.builder()
                .requiredColumns(INPUT, input.positions())
                .handle(new Handle(Json.write(scan), input, scan.task().encodesFewRows(), Set.of()))
                .build();
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        InputColumns input = handle.input();
        SourceScan scan = Json.read(handle.scan(), SourceScan.class);
        return Processors.streaming(() ->
                new Processor(input, handle.stubs(), UserErrors.reported(() -> scanner.open(scan, input.columns()))));
    }

    private final class Processor implements TableFunctionDataProcessor {
        private final InputColumns columns;
        private final Map<Integer, VectorStubs.Fetcher> fetchers = new HashMap<>();
        private final ScanLane lane;
        private long rows;
        private boolean reported;

        Processor(InputColumns columns, Set<Integer> stubs, ScanLane lane) {
            stubs.forEach(column -> fetchers.put(column, new VectorStubs.Fetcher(store::read)));
            this.columns = columns;
            this.lane = lane;
        }

        @Override
        public TableFunctionProcessorState process(List<Optional<Page>> input) {
            return UserErrors.reported(
                    () -> input == null ? finish() : add(input.getFirst().orElseThrow()));
        }

        private TableFunctionProcessorState add(Page page) {
            lane.add(columns.rows(page, fetchers));
            rows += page.getPositionCount();
            return usedInput();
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
