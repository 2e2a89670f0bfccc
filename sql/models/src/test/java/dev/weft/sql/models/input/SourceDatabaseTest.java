package dev.weft.sql.models.input;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.QueryEstimate;
import dev.weft.training.input.scan.SourceCut;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.statistics.DoubleRange;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class SourceDatabaseTest {
    private static final FrozenQuery TODAYS = new FrozenQuery(
            new SourceQuery("", "weft", "main", "ann"), Json.write(FrozenTables.NONE), List.of(), List.of(), 0);

    @Test
    void aSourceThatFitsInMemoryIsCutOnlyIfPartsAreWanted() {
        assertThat(cut(1, Map.of("main.t", 1000.0), 1000))
                .isEqualTo(SourceCut.into(cut(1, Map.of(), 1000).slices()));
        assertThat(cut(8, Map.of("main.t", 1000.0), 1000).shares()).isEqualTo(8);
    }

    @Test
    void whatEveryPartWouldReadAgainLimitsTheParts() {
        assertThat(cut(8, Map.of("main.t", 970.0), 1000).shares()).isEqualTo(4);
        SourceCut ofEqualSides = cut(8, Map.of("main.t", 500.0), 1000);
        assertThat(ofEqualSides.shares()).isOne();
        assertThat(ofEqualSides.slices()).hasSize(1);
    }

    @Test
    void aJoinOfTablesInTheOrderOfItsKeyIsCutIntoSlicesThatReadNoMore() {
        assertThat(cut(8, Map.of("main.t", 500.0), 500).slices()).hasSize(2);
    }

    /** This engine's source reads 1,000 bytes and fits in memory. Any slice of it reads so many. */
    private static SourceCut cut(int wanted, Map<String, Double> divisible, double readBySlice) {
        var description = new InternalQueries.Description(
                List.of(new ColumnMetadata("k", BIGINT)), List.of(), List.of(), FrozenTables.NONE, List.of());
        SourceDatabase database = over((_, method, arguments) -> switch (method.getName()) {
            case "heldBytesMax" -> 1000.0;
            case "describe" -> description;
            default ->
                ((InternalQuery) arguments[0]).sql().contains("WHERE")
                        ? new QueryEstimate(readBySlice, 250, 0, Map.of(), divisible)
                        : new QueryEstimate(1000, 500, 0, Map.of("k", new DoubleRange(0, 100)), divisible);
        });
        String tables = Json.write(new FrozenTables(Map.of(), Map.of(), 1000, List.of()));
        return database.cut(
                new FrozenQuery(TODAYS.query(), tables, List.of(), List.of(), 0),
                new SourceScan.Sample(List.of("k"), Map.of(), 1, Optional.empty(), true),
                wanted);
    }

    private static SourceDatabase over(InvocationHandler engine) {
        var database = new SourceDatabase(null, InstantSource.system());
        database.connect((InternalQueries) Proxy.newProxyInstance(
                InternalQueries.class.getClassLoader(), new Class<?>[] {InternalQueries.class}, engine));
        return database;
    }
}
