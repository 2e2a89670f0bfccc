package dev.weft.sql.models.scoring;

import com.google.common.collect.Streams;
import dev.weft.cluster.base.DataFormat;
import dev.weft.sql.models.input.SourceStatements;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.model.Model;
import dev.weft.training.version.TrainingRecipe;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How a scoring function gets a model's columns from its input. It travels in the function's handle.
 *
 * @param read the columns that it takes from the input
 * @param derived the model's columns. Unless the model has a {@code TRANSFORM}, they are those that are read, converted
 * @param conversion the select list that gives the columns that are read the types that training had; empty if none is needed
 * @param converted the names of that list's columns
 * @param startMillis of the statement
 * @param format of the release that trained the version, {@linkplain RowExpressions#inFormat as which} its {@code TRANSFORM} is computed
 */
public record ScoringInput(
        InputColumns read,
        InputColumns derived,
        String conversion,
        List<String> converted,
        long startMillis,
        int format,
        AuthorsSettings authors) {
    /**
     * @param names of the model's columns that the function needs
     * @param recipe that made the version which scores
     */
    static ScoringInput of(
            TableArgument argument,
            Model model,
            Encoding encoding,
            List<String> names,
            Supplier<TrainingRecipe> recipe,
            EngineServices engine,
            ConnectorSession client) {
        Instant start = client.getStart();
        Function<List<String>, AuthorsSettings> authors = read ->
                AuthorsSettings.against(client, model.definition(), read, () -> engine.settingsReadBy(recipe.get()));
        List<ColumnMetadata> all = Streams.mapWithIndex(
                        argument.getRowType().getFields().stream(),
                        (field, position) ->
                                new ColumnMetadata(field.getName().orElse("_col" + position), field.getType()))
                .toList();
        if (model.definition().transform().isEmpty()) {
            InputColumns columns = InputColumns.select(argument, names);
            requireNoOtherUnnamed(argument, columns);
            return converted(columns, FittedTypes.of(encoding), engine, start, authors.apply(names));
        }
        Map<String, Type> trainedTypes = new TreeMap<>(ColumnSpelling.ORDER);
        TrainingRecipe training = recipe.get();
        int format = training.source().format();
        engine.columnsOf(training).forEach(column -> trainedTypes.put(column.getName(), column.getType()));
        List<InputConversion> conversions = all.stream()
                .map(column ->
                        new InputConversion(column, trainedTypes.getOrDefault(column.getName(), column.getType())))
                .toList();
        try {
            return transformed(conversions, model, names, engine.expressions(), start, format, authors);
        } catch (TrinoException e) {
            throw new TrinoException(
                    e::getErrorCode,
                    Optional.empty(),
                    "The model's TRANSFORM needs other input: " + e.getRawMessage(),
                    e);
        }
    }

    /** Converts those columns whose values would otherwise mean something else than they did in training. */
    private static ScoringInput converted(
            InputColumns read,
            Map<String, String> fitted,
            EngineServices engine,
            Instant start,
            AuthorsSettings authors) {
        List<InputConversion> conversions = Streams.zip(
                        read.names().stream(), read.types().stream(), ColumnMetadata::new)
                .map(column -> {
                    String given = column.getType().getDisplayName();
                    // Longer text is a value that the model does not know, and no mistake.
                    String trained = fitted.getOrDefault(column.getName(), given)
                            .replaceAll("\\bchar\\(\\d+\\)", InputConversion.LONGEST_CHAR);
                    var conversion = new InputConversion(
                            column, FittedTypes.readsAs(given, trained) ? column.getType() : engine.type(trained));
                    // What cannot be converted stays as it is, for the encoding to refuse.
                    return conversion.isPossible() ? conversion : new InputConversion(column, column.getType());
                })
                .toList();
        List<Type> types = conversions.stream().map(InputConversion::trained).toList();
        if (types.equals(read.types())) {
            return new ScoringInput(read, read, "", List.of(), start.toEpochMilli(), DataFormat.CURRENT, authors);
        }
        var derived = new InputColumns(
                read.names(), types, IntStream.range(0, types.size()).boxed().toList());
        return new ScoringInput(
                read,
                derived,
                selectList(conversions),
                read.names(),
                start.toEpochMilli(),
                DataFormat.CURRENT,
                authors);
    }

    private static String selectList(List<InputConversion> read) {
        return read.stream().map(InputConversion::selectItem).collect(Collectors.joining(", "));
    }

    /** A column without a name is found by its position, which is safe only while the input has no others of that kind. */
    private static void requireNoOtherUnnamed(TableArgument argument, InputColumns wanted) {
        List<RowType.Field> fields = argument.getRowType().getFields();
        Map<Boolean, List<Integer>> unnamed = IntStream.range(0, fields.size())
                .filter(position -> fields.get(position).getName().isEmpty())
                .boxed()
                .collect(Collectors.partitioningBy(wanted.positions()::contains));
        if (!unnamed.get(true).isEmpty() && !unnamed.get(false).isEmpty()) {
            throw new EncodingException(
                    "The model finds its unnamed columns by their positions, and column %d of the input is none of them; give it a name, with AS"
                            .formatted(unnamed.get(false).getFirst() + 1));
        }
    }

    private static ScoringInput transformed(
            List<InputConversion> all,
            Model model,
            List<String> names,
            RowExpressions expressions,
            Instant start,
            int format,
            Function<List<String>, AuthorsSettings> authors) {
        RowExpressions.Projection projection = expressions
                .inFormat(format)
                .compile(
                        model.definition().transform().orElseThrow(),
                        names,
                        all.stream()
                                .map(column -> new ColumnMetadata(column.given().getName(), column.trained()))
                                .toList(),
                        SourceStatements.settings(model.definition().source(), start));
        List<Integer> given = projection.columnsRead();
        // A table function has to read some column, even if all its expressions are constant.
        List<Integer> positions = given.isEmpty() ? List.of(0) : given;
        List<InputConversion> read = positions.stream().map(all::get).toList();
        List<String> namesRead =
                read.stream().map(column -> column.given().getName()).toList();
        return new ScoringInput(
                new InputColumns(
                        namesRead,
                        read.stream().map(column -> column.given().getType()).toList(),
                        positions),
                new InputColumns(
                        names,
                        projection.types(),
                        IntStream.range(0, names.size()).boxed().toList()),
                selectList(read),
                namesRead,
                start.toEpochMilli(),
                format,
                authors.apply(namesRead));
    }

    /**
     * Returns the function from a page of the columns that are read to a page of the model's columns. It is not
     * thread-safe.
     */
    UnaryOperator<Page> derivation(Model model, RowExpressions expressions) {
        if (conversion.isEmpty()) {
            return UnaryOperator.identity();
        }
        var settings = SourceStatements.settings(model.definition().source(), Instant.ofEpochMilli(startMillis));
        var first = expressions.compile(conversion, converted, columns(read.names(), read.types()), settings);
        if (model.definition().transform().isEmpty()) {
            return first.function()::apply;
        }
        var transformed = expressions
                .inFormat(format)
                .compile(
                        model.definition().transform().get(),
                        derived.names(),
                        columns(converted, first.types()),
                        settings);
        return page -> transformed.function().apply(first.function().apply(page));
    }

    private static List<ColumnMetadata> columns(List<String> names, List<Type> types) {
        return Streams.zip(names.stream(), types.stream(), ColumnMetadata::new).toList();
    }
}
