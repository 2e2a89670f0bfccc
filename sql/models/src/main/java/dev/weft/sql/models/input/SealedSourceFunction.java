package dev.weft.sql.models.input;

import static io.trino.spi.function.table.ReturnTypeSpecification.OnlyPassThrough.ONLY_PASS_THROUGH;

import dev.weft.sql.spi.function.TableFunction;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Stands between a source and a query around it, and asks for all of the source's columns. So the source's ties are broken as if it
 * were read whole. The optimizer then takes the function out of the plan.
 */
public final class SealedSourceFunction extends TableFunction<SealedSourceFunction.Handle> {
    private static final String NAME = "sealed_source";

    public record Handle() implements ConnectorTableFunctionHandle {}

    SealedSourceFunction() {
        super(
                NAME,
                Handle.class,
                List.of(TableArgumentSpecification.builder()
                        .name(ScanStep.INPUT)
                        .rowSemantics()
                        .passThroughColumns()
                        .build()),
                ONLY_PASS_THROUGH,
                "Passes the rows of a source on; for internal use");
    }

    /** A query for the same rows, with the given names for their columns, that another query may be built around. */
    static String around(String rows, List<String> names) {
        return "SELECT * FROM (SELECT * FROM TABLE(weft.%s.%s(TABLE(\n%s\n)))) AS source(%s)"
                .formatted(SCHEMA, NAME, rows, SourceStatements.quoted(names));
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        int columns = ((TableArgument) arguments.get(ScanStep.INPUT))
                .getRowType()
                .getFields()
                .size();
        return TableFunctionAnalysis.builder()
                .requiredColumns(
                        ScanStep.INPUT, IntStream.range(0, columns).boxed().toList())
                .handle(new Handle())
                .build();
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        throw new IllegalStateException(NAME + " was left in a plan");
    }
}
