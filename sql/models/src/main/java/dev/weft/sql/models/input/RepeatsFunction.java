package dev.weft.sql.models.input;

import static io.trino.spi.function.table.ReturnTypeSpecification.GenericTable.GENERIC_TABLE;
import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInput;
import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.models.input.cells.Retyping;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.SelectiveHandle;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.tables.parquet.read.VectorStubs;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.input.scan.CopyNumbering;
import dev.weft.training.input.scan.RepeatedHashes.Buckets;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.type.Type;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Picks the rows that may be repeated, and adds each one's hash and a cryptographic digest of its values. Those two are all that
 * the numbering holds of a row, and no row is replaced by another. Only the picked rows' stored vectors are read.
 */
public final class RepeatsFunction extends TableFunction<RepeatsFunction.Handle> {
    static final String NAME = "feed_repeats";

    public record Handle(CopyNumbering numbering, Buckets repeated, InputColumns input, Set<Integer> stubs)
            implements SelectiveHandle {
        @Override
        public boolean wantsStubs() {
            return true;
        }

        @Override
        public Handle takingStubs(Set<Integer> columns) {
            return new Handle(numbering, repeated, input, columns);
        }
    }

    private final Store store;
    private final Function<String, Optional<ScanStep>> running;

    RepeatsFunction(Store store, Function<String, Optional<ScanStep>> running) {
        super(
                NAME,
                Handle.class,
                ScanStep.ARGUMENTS,
                GENERIC_TABLE,
                "Picks the rows of a source that may be repeated; for internal use");
        this.store = store;
        this.running = running;
    }

    /** A query for a step's share of some rows, with the column {@link ScanStep#copyColumn}. */
    static String numbered(ScanStep step, String rows) {
        List<String> key = List.of(step.unusedName("$hash"), step.unusedName("$digest"));
        return "SELECT *, row_number() OVER (PARTITION BY %s) - 1 AS %s FROM %s AS repeats(%s, %1$s)"
                .formatted(
                        SourceStatements.quoted(key),
                        SourceStatements.quoted(step.copyColumn()),
                        step.call(NAME, rows),
                        SourceStatements.quoted(step.scan().task().columns()));
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        ScanStep step = ScanStep.of(NAME, arguments, running);
        InputColumns input = step.input(arguments, step.scan().task().columns());
        List<Type> types = resultTypes(input);
        return TableFunctionAnalysis.builder()
                .returnedType(Descriptor.descriptor(
                        IntStream.range(0, types.size())
                                .mapToObj(position -> ScanStep.resultColumn(NAME, position))
                                .toList(),
                        types))
                .requiredColumns(ScanStep.INPUT, input.positions())
                .handle(new Handle(step.scan().task().numbering().orElseThrow(), step.repeated(), input, Set.of()))
                .build();
    }

    private static List<Type> resultTypes(InputColumns input) {
        return Stream.concat(input.types().stream(), Stream.of(BIGINT, BIGINT)).toList();
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        return Processors.streaming(() -> new Processor(handle));
    }

    /** A page of stubs can stand for gigabytes, so it may give many pages. */
    private final class Processor implements TableFunctionDataProcessor {
        private final Handle handle;
        private final Retyping retyping;
        private final List<SourceColumn> columns;
        private final Map<Integer, VectorStubs.Fetcher> fetchers;
        private final Map<Integer, VectorStubs> stubs = new HashMap<>();
        private final PageBuilder picked;
        private RowPage rows;
        private long[] hashes;
        private int next;

        Processor(Handle handle) {
            this.handle = handle;
            retyping = new Retyping(handle.numbering().holdout(), handle.input());
            columns = handle.input().columns();
            fetchers = InputColumns.fetchers(handle.stubs(), store);
            picked = new PageBuilder(resultTypes(handle.input()));
        }

        @Override
        public TableFunctionProcessorState process(List<Optional<Page>> input) {
            if (input == null) {
                return picked.isEmpty() ? FINISHED : handOn();
            }
            Page page = input.getFirst().orElseThrow();
            if (next == 0) {
                rows = retyping.of(handle.input().rows(page, fetchers));
                hashes = RowHashes.ofEach(rows);
                handle.stubs().forEach(column -> stubs.put(column, new VectorStubs(page.getBlock(column))));
            }
            while (next < rows.size()) {
                int row = next++;
                if (handle.repeated().contains(hashes[row])
                        && handle.numbering().matters(rows, row)) {
                    pick(page, row);
                    if (picked.isFull()) {
                        return handOn();
                    }
                }
            }
            next = 0;
            return usedInput();
        }

        private void pick(Page page, int row) {
            picked.declarePosition();
            for (int column = 0; column < columns.size(); column++) {
                if (stubs.containsKey(column)) {
                    VectorStubs.Vector vector = fetchers.get(column).fetch(stubs.get(column), row);
                    append(column, vector.block(), vector.row());
                } else {
                    append(column, page.getBlock(column), row);
                }
            }
            BIGINT.writeLong(picked.getBlockBuilder(columns.size()), hashes[row]);
            BIGINT.writeLong(
                    picked.getBlockBuilder(columns.size() + 1),
                    RowHashes.digest(ByteBuffer.wrap(StoredRows.write(columns, rows, row))));
        }

        private void append(int column, Block block, int row) {
            picked.getBlockBuilder(column)
                    .append(block.getUnderlyingValueBlock(), block.getUnderlyingValuePosition(row));
        }

        private TableFunctionProcessorState handOn() {
            Page page = picked.build();
            picked.reset();
            return produced(page);
        }
    }
}
