package dev.weft.sql.spi.function;

import dev.weft.sql.spi.statement.WorkUnit;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionSplitProcessor;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** The two ways in which a {@link TableFunction} does its work on a node. */
public final class Processors {
    private Processors() {}

    /**
     * Makes the processors of a function without table arguments: one for each of its {@link TableFunction#parts
     * parts}.
     */
    public static TableFunctionProcessorProvider ofParts(Function<WorkUnit, TableFunctionSplitProcessor> processor) {
        return new TableFunctionProcessorProvider() {
            @Override
            public TableFunctionSplitProcessor getSplitProcessor(
                    ConnectorSession session,
                    ConnectorTableFunctionHandle handle,
                    Optional<ConnectorTableCredentials> credentials,
                    ConnectorSplit split) {
                return processor.apply(WorkUnit.of(split));
            }
        };
    }

    /** Makes the processors of a function with one input table: one for each thread that produces that table's rows. */
    public static StreamingProcessors streaming(Supplier<TableFunctionDataProcessor> processor) {
        return new StreamingProcessors() {
            @Override
            public TableFunctionDataProcessor getDataProcessor(
                    ConnectorSession session, ConnectorTableFunctionHandle handle) {
                return processor.get();
            }
        };
    }
}
