package dev.weft.sql.models.scoring;

import com.google.common.collect.Streams;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.training.model.Model;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.function.table.TableArgument;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * How a scoring function gets a model's columns from its input. It travels in the function's handle.
 *
 * @param read the columns that it takes from the input
 * @param derived the model's columns. Unless the model has a {@code TRANSFORM}, they are those that are read
 * @param startMillis of the statement
 */
public record ScoringInput(InputColumns read, InputColumns derived, long startMillis) {
    /** @param names of the model's columns that the function needs */
    static ScoringInput of(
            TableArgument argument, Model model, List<String> names, RowExpressions expressions, Instant start) {
        if (model.definition().transform().isEmpty()) {
            InputColumns columns = InputColumns.select(argument, names);
            return new ScoringInput(columns, columns, start.toEpochMilli());
        }
        List<ColumnMetadata> all = Streams.mapWithIndex(
                        argument.getRowType().getFields().stream(),
                        (field, position) ->
                                new ColumnMetadata(field.getName().orElse("_col" + position), field.getType()))
                .toList();
        RowExpressions.Projection projection;
        try {
            projection = expressions.compile(model.definition().transform().get(), names, all, start);
        } catch (TrinoException e) {
            throw new TrinoException(
                    e::getErrorCode,
                    Optional.empty(),
                    "The model's TRANSFORM needs other input: " + e.getRawMessage(),
                    e);
        }
        // A table function has to read some column, even if all its expressions are constant.
        List<Integer> positions = projection.columnsRead().isEmpty() ? List.of(0) : projection.columnsRead();
        return new ScoringInput(
                new InputColumns(
                        positions.stream()
                                .map(all::get)
                                .map(ColumnMetadata::getName)
                                .toList(),
                        positions.stream()
                                .map(all::get)
                                .map(ColumnMetadata::getType)
                                .toList(),
                        positions),
                new InputColumns(
                        names,
                        projection.types(),
                        IntStream.range(0, names.size()).boxed().toList()),
                start.toEpochMilli());
    }

    /**
     * Returns the function from a page of the columns that are read to a page of the model's columns. It is not
     * thread-safe.
     */
    UnaryOperator<Page> derivation(Model model, RowExpressions expressions) {
        List<ColumnMetadata> columns = Streams.zip(read.names().stream(), read.types().stream(), ColumnMetadata::new)
                .toList();
        return model.definition()
                .transform()
                .map(selectList -> expressions
                        .compile(selectList, derived.names(), columns, Instant.ofEpochMilli(startMillis))
                        .function())
                .orElse(UnaryOperator.identity());
    }
}
