package dev.weft.sql.models.input;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.RealType.REAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Json;
import dev.weft.knownbugs.KnownBug;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.QueryEstimate;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.statistics.DoubleRange;
import io.trino.spi.type.ArrayType;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SourceDatabaseTest {
    private static final FrozenQuery TODAYS = new FrozenQuery(
            new SourceQuery("", "weft", "main", "ann"), Json.write(FrozenTables.NONE), List.of(), List.of(), 0);

    @Test
    void theBatchesOfAnOlderReleaseAreNotDrawnAgainIfItsFunctionsGiveOtherBitsNow() {
        FrozenQuery older = Json.read(Json.write(TODAYS).replace(",\"mendedEngine\":true", ""), FrozenQuery.class);
        calling("sqrt").requireSameRows(older);
        calling("ln").requireSameRows(TODAYS);
        assertThatThrownBy(() -> calling("ln").requireSameRows(older))
                .isInstanceOf(FeedException.class)
                .hasMessageContaining("ln()");
    }

    /** The older release gave true for this condition where k is NULL, and so had other rows and other batches. */
    @Test
    @KnownBug(value = "older-batches-are-listed-from-mended-rows", failsWith = "Expecting code to raise a throwable")
    void norAreThoseWhoseRowsAMendedFaultOfTheEngineHasChanged() {
        FrozenQuery mended = TODAYS.running(TODAYS.query().withSql("SELECT id, y FROM t WHERE k IN (1, 2, NULL)"));
        FrozenQuery older = Json.read(Json.write(mended).replace(",\"mendedEngine\":true", ""), FrozenQuery.class);
        assertThatThrownBy(() -> calling("sqrt").requireSameRows(older)).isInstanceOf(FeedException.class);
    }

    /** This engine expects a source to fit in memory, and its numbered copies to fit only in slices. */
    @Test
    void theNumberingOfCopiesHasNoSayInHowASourceIsSliced() {
        var description = new InternalQueries.Description(
                List.of(new ColumnMetadata("k", BIGINT)), List.of(), List.of(), FrozenTables.NONE);
        List<String> scans = new ArrayList<>();
        SourceDatabase database = over((_, method, arguments) -> {
            String sql = arguments == null ? "" : ((InternalQuery) arguments[0]).sql();
            return switch (method.getName()) {
                case "heldBytesMax" -> 100.0;
                case "describe" -> description;
                case "estimate" ->
                    new QueryEstimate(
                            0,
                            sql.contains("GROUP BY") && !sql.contains("WHERE") ? 200 : 50,
                            0,
                            Map.of("k", new DoubleRange(0, 4)));
                default -> {
                    scans.add(sql);
                    yield List.of();
                }
            };
        });
        String tables = Json.write(new FrozenTables(Map.of(), Map.of(), 1000, List.of()));
        database.scan(
                new FrozenQuery(TODAYS.query(), tables, List.of(), List.of(), 0),
                new SourceScan("scan", new SourceScan.Validate(null, List.of("k"), true)));
        assertThat(scans).singleElement().asString().contains(SourceScan.COPY);
    }

    /** Real nodes run out of memory on such a query only with hundreds of megabytes of vectors, so this looks at the query. */
    @Test
    @KnownBug(value = "numbering-copies-of-large-vectors-runs-out-of-memory", failsWith = "what the scan groups by")
    void copiesAreNumberedWithoutHoldingTheirVectors() {
        var description = new InternalQueries.Description(
                List.of(new ColumnMetadata("pixels", new ArrayType(REAL))), List.of(), List.of(), FrozenTables.NONE);
        List<String> scans = new ArrayList<>();
        SourceDatabase database = over((_, method, arguments) -> switch (method.getName()) {
            case "heldBytesMax" -> 100.0;
            case "describe" -> description;
            default -> {
                scans.add(((InternalQuery) arguments[0]).sql());
                yield List.of();
            }
        });
        database.scan(TODAYS, new SourceScan("scan", new SourceScan.Validate(null, List.of("pixels"), true)));
        assertThat(scans.getFirst()).as("what the scan groups by").doesNotContain("GROUP BY \"pixels\"");
    }

    private static SourceDatabase calling(String function) {
        var description = new InternalQueries.Description(
                List.of(), List.of(), List.of(new InternalQueries.FunctionUse(function, true)), FrozenTables.NONE);
        return over((_, _, _) -> description);
    }

    private static SourceDatabase over(InvocationHandler engine) {
        var database = new SourceDatabase();
        database.connect((InternalQueries) Proxy.newProxyInstance(
                InternalQueries.class.getClassLoader(), new Class<?>[] {InternalQueries.class}, engine));
        return database;
    }
}
