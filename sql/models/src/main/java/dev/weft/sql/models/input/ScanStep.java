package dev.weft.sql.models.input;

import static io.trino.spi.StandardErrorCode.PERMISSION_DENIED;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.store.FileRef;
import dev.weft.training.input.scan.SourceScan;
import io.trino.spi.TrinoException;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableArgumentSpecification;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * One query of a scan. Its function is given the scan's id and some rows, and looks the rest up while the query is analysed.
 *
 * @param staged the files of each stage that has come before
 */
record ScanStep(SourceScan scan, List<List<FileRef>> staged) {
    static final String INPUT = "INPUT";

    private static final String SCAN = "SCAN";

    static final List<ArgumentSpecification> ARGUMENTS = List.of(
            Arguments.required(SCAN, VARCHAR),
            TableArgumentSpecification.builder().name(INPUT).rowSemantics().build());

    /** The step that a function has been called for. */
    static ScanStep of(String function, Map<String, Argument> arguments, Function<String, Optional<ScanStep>> running) {
        return Arguments.text(arguments, SCAN)
                .flatMap(running)
                .orElseThrow(() -> new TrinoException(PERMISSION_DENIED, function + " is for the database's own use"));
    }

    /**
     * The name of a column of a function's result. Trino names these before it plans the function's input, so a source's column of the
     * same name would get another, and with it another turn in breaking ties.
     */
    static String resultColumn(String function, int position) {
        return function + "_result" + position;
    }

    InputColumns input(Map<String, Argument> arguments, List<String> columns) {
        return UserErrors.reported(() -> InputColumns.select((TableArgument) arguments.get(INPUT), columns));
    }

    /** The table that one of the functions makes of a query's rows. */
    String call(String function, String rows) {
        return "TABLE(weft.%s.%s('%s', TABLE(\n%s\n)))".formatted(TableFunction.SCHEMA, function, scan.id(), rows);
    }
}
