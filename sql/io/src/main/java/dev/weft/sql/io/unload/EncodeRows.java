package dev.weft.sql.io.unload;

import static io.trino.spi.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.ResultEncoding;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.ReturnTypeSpecification.DescribedTable;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** {@code encode_rows(input, format)} turns rows into the {@link Fragment}s of files, on the nodes that have them. */
public final class EncodeRows extends TableFunction<EncodeRows.Handle> {
    public record Handle(FileFormat format, List<String> names, List<Type> types)
            implements ConnectorTableFunctionHandle {
        PieceWriter newPiece() {
            return format == FileFormat.PARQUET
                    ? new ParquetPiece(names, types)
                    : new TextPiece(names, types, format == FileFormat.CSV);
        }
    }

    public EncodeRows() {
        super(
                ResultEncoding.FUNCTION,
                Handle.class,
                List.of(
                        TableArgumentSpecification.builder()
                                .name(ResultEncoding.INPUT)
                                .rowSemantics()
                                .build(),
                        Arguments.required(ResultEncoding.FORMAT, VARCHAR)),
                new DescribedTable(Fragment.COLUMNS),
                "Used by weft unload");
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        FileFormat format = Arguments.text(arguments, ResultEncoding.FORMAT)
                .flatMap(name -> Enums.getIfPresent(FileFormat.class, name.toUpperCase(Locale.ROOT))
                        .toJavaUtil())
                .orElseThrow(() ->
                        new TrinoException(INVALID_FUNCTION_ARGUMENT, "The format must be parquet, csv or jsonl"));
        RowType input = ((TableArgument) requireNonNull(arguments.get(ResultEncoding.INPUT))).getRowType();
        List<String> names = input.getFields().stream()
                .map(field -> field.getName().orElse(""))
                .toList();
        FileTypes.checkColumns(format, names, input.getFieldTypes());
        if (format == FileFormat.PARQUET) {
            input.getFieldTypes().forEach(ParquetValues::typeFor);
        }
        return TableFunctionAnalysis.builder()
                .requiredColumns(
                        ResultEncoding.INPUT,
                        IntStream.range(0, names.size()).boxed().toList())
                .handle(new Handle(format, names, input.getFieldTypes()))
                .build();
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        return Processors.streaming(() -> new PieceEncoder(handle::newPiece));
    }
}
