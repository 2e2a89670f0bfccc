package dev.weft.sql.models.input;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.QueryEstimate;
import dev.weft.training.input.scan.CopyNumbering;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.statistics.DoubleRange;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class SourceDatabaseTest {
    private static final FrozenQuery TODAYS = new FrozenQuery(
            new SourceQuery("", "weft", "main", "ann"), Json.write(FrozenTables.NONE), List.of(), List.of(), 0);

    /** This engine expects a source to fit in memory, and its numbered copies to fit only in slices. */
    @Test
    void theNumberingOfCopiesHasNoSayInHowASourceIsSliced() {
        assertThat(queriesOfTwoScans(List.of(List.of(0L, 1L, 1L))))
                .filteredOn(sql -> sql.contains(ScanStep.COPY))
                .hasSize(2);
    }

    @Test
    void aSourceWithoutCopiesIsCountedOnceAndNeverNumbered() {
        assertThat(queriesOfTwoScans(List.of()))
                .hasSize(3)
                .noneMatch(sql -> sql.contains(ScanStep.COPY))
                .filteredOn(sql -> sql.contains(HashesFunction.NAME))
                .hasSize(1);
    }

    private static List<String> queriesOfTwoScans(List<List<Object>> repeatedHashes) {
        var description = new InternalQueries.Description(
                List.of(new ColumnMetadata("k", BIGINT)), List.of(), List.of(), FrozenTables.NONE, List.of());
        List<String> queries = new ArrayList<>();
        SourceDatabase database = over((_, method, arguments) -> {
            String sql = arguments == null ? "" : ((InternalQuery) arguments[0]).sql();
            return switch (method.getName()) {
                case "heldBytesMax" -> 1000.0;
                case "describe" -> description;
                case "estimate" ->
                    new QueryEstimate(
                            0,
                            sql.contains("feed_") && !sql.contains("WHERE") ? 2000 : 500,
                            0,
                            Map.of("k", new DoubleRange(0, 4)));
                default -> {
                    queries.add(sql);
                    yield sql.contains(HashesFunction.NAME) ? repeatedHashes : List.of();
                }
            };
        });
        String tables = Json.write(new FrozenTables(Map.of(), Map.of(), 1000, List.of()));
        var source = new FrozenQuery(TODAYS.query(), tables, List.of(), List.of(), 0);
        var numbering = new CopyNumbering(List.of("k"), Optional.empty(), Optional.empty(), 1, 0);
        var task = new SourceScan.Validate(null, List.of("k"), Optional.of(numbering));
        database.scan(source, new SourceScan("first", task));
        database.scan(source, new SourceScan("second", task));
        return queries;
    }

    private static SourceDatabase over(InvocationHandler engine) {
        var database = new SourceDatabase(null, InstantSource.system());
        database.connect((InternalQueries) Proxy.newProxyInstance(
                InternalQueries.class.getClassLoader(), new Class<?>[] {InternalQueries.class}, engine));
        return database;
    }
}
