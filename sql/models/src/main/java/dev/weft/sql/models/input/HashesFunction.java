package dev.weft.sql.models.input;

import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInputAndProduced;
import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.models.input.cells.Retyping;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.SelectiveHandle;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.input.scan.CopyNumbering;
import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.ReturnTypeSpecification.DescribedTable;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Gives the hash of each row whose copies must be numbered, without reading stored vectors. {@link RepeatedHashes} counts these. */
public final class HashesFunction extends TableFunction<HashesFunction.Handle> {
    static final String NAME = "feed_hashes";

    public record Handle(CopyNumbering numbering, InputColumns input, Set<Integer> stubs) implements SelectiveHandle {
        @Override
        public boolean wantsStubs() {
            return true;
        }

        @Override
        public Handle takingStubs(Set<Integer> columns) {
            return new Handle(numbering, input, columns);
        }
    }

    private final Store store;
    private final Function<String, Optional<ScanStep>> running;

    HashesFunction(Store store, Function<String, Optional<ScanStep>> running) {
        super(
                NAME,
                Handle.class,
                ScanStep.ARGUMENTS,
                new DescribedTable(Descriptor.descriptor(List.of(ScanStep.resultColumn(NAME, 0)), List.of(BIGINT))),
                "Hashes the rows of a source; for internal use");
        this.store = store;
        this.running = running;
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        ScanStep step = ScanStep.of(NAME, arguments, running);
        CopyNumbering numbering = step.scan().task().numbering().orElseThrow();
        InputColumns input = step.input(arguments, numbering.columns());
        return TableFunctionAnalysis.builder()
                .requiredColumns(ScanStep.INPUT, input.positions())
                .handle(new Handle(numbering, input, Set.of()))
                .build();
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        return Processors.streaming(() -> {
            var fetchers = InputColumns.fetchers(handle.stubs(), store);
            var retyping = new Retyping(handle.numbering().holdout(), handle.input());
            return input -> input == null
                    ? FINISHED
                    : usedInputAndProduced(hashes(
                            handle.numbering(),
                            retyping.of(handle.input().rows(input.getFirst().orElseThrow(), fetchers))));
        });
    }

    private static Page hashes(CopyNumbering numbering, RowPage rows) {
        long[] hashes = RowHashes.ofEach(rows);
        int count = 0;
        for (int row = 0; row < rows.size(); row++) {
            if (numbering.matters(rows, row)) {
                hashes[count++] = hashes[row];
            }
        }
        return new Page(new LongArrayBlock(count, Optional.empty(), hashes));
    }
}
