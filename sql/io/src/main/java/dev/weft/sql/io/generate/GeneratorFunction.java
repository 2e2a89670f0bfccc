package dev.weft.sql.io.generate;

import static java.util.Locale.ROOT;

import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.statement.WorkUnit;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.ReturnTypeSpecification.GenericTable;
import io.trino.spi.function.table.ScalarArgument;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.function.table.TableFunctionProcessorState.Finished;
import io.trino.spi.function.table.TableFunctionProcessorState.Processed;
import io.trino.spi.function.table.TableFunctionSplitProcessor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Offers a {@link Dataset} as a table function, in ranges of rows that any node can make. */
final class GeneratorFunction<D extends Dataset> extends TableFunction<D> {
    private static final long PART_BYTES = 16 << 20;
    private static final long PARTS_MAX = 100_000;

    private final Function<Map<String, Number>, D> fromArguments;

    GeneratorFunction(
            Class<D> type, List<ArgumentSpecification> arguments, Function<Map<String, Number>, D> fromArguments) {
        super(
                "generate_" + type.getSimpleName().toLowerCase(ROOT),
                type,
                arguments,
                GenericTable.GENERIC_TABLE,
                "Makes up " + type.getSimpleName().toLowerCase(ROOT) + " from a seed");
        this.fromArguments = fromArguments;
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        Map<String, Number> values = new HashMap<>();
        arguments.forEach((name, argument) -> {
            Object value = ((ScalarArgument) argument).getValue();
            Dataset.require(value != null, name.toLowerCase(ROOT) + " cannot be NULL");
            values.put(name, (Number) value);
        });
        D dataset = fromArguments.apply(values);
        return TableFunctionAnalysis.builder()
                .returnedType(new Descriptor(dataset.columns()))
                .handle(dataset)
                .build();
    }

    @Override
    protected List<WorkUnit> parts(StatementScope scope, D dataset) {
        long step = rowsPerPart(dataset);
        return LongStream.iterate(0, first -> first < dataset.rowCount(), first -> first + step)
                .mapToObj(first -> WorkUnit.anywhere(Long.toString(first)))
                .toList();
    }

    @Override
    protected TableFunctionProcessorProvider processors(D dataset) {
        return Processors.ofParts(part -> new Range(dataset, Long.parseLong(part.payload())));
    }

    private static long rowsPerPart(Dataset dataset) {
        return Math.max(PART_BYTES / dataset.rowBytes(), Math.ceilDiv(dataset.rowCount(), PARTS_MAX));
    }

    private static final class Range implements TableFunctionSplitProcessor {
        private final Dataset dataset;
        private final RowWriter out;
        private final long end;
        private long row;

        Range(Dataset dataset, long first) {
            this.dataset = dataset;
            out = new RowWriter(dataset.columns().stream()
                    .map(column -> column.getType().orElseThrow())
                    .toList());
            row = first;
            end = Math.min(dataset.rowCount(), first + rowsPerPart(dataset));
        }

        @Override
        public TableFunctionProcessorState process() {
            if (row == end) {
                return Finished.FINISHED;
            }
            while (row < end && !out.isFull()) {
                dataset.write(row++, out);
                out.endRow();
            }
            return Processed.produced(out.takePage());
        }
    }
}
