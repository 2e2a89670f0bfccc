package dev.weft.sql.models.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.spi.query.QueryEstimate;
import io.trino.spi.statistics.DoubleRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The source has the columns {@code customer} and {@code id}, each from 0 to 800, and its tables are stored in the order of id. */
final class SourceSlicerTest {
    @Test
    void slicesFollowTheOrderOfTheTablesAndLeaveOutNoRow() {
        assertThat(conditions(250, sql -> estimate(sql, 1000 * share(sql), 0)))
                .containsExactly(
                        "\"id\" < 200 OR \"id\" IS NULL",
                        "\"id\" >= 200 AND \"id\" < 400",
                        "\"id\" >= 400 AND \"id\" < 600",
                        "\"id\" >= 600");
    }

    @Test
    void aSourceThatFitsIsLeftWhole() {
        assertThat(conditions(1000, sql -> estimate(sql, 1000 * share(sql), 0))).containsExactly("source");
    }

    @Test
    void slicingStopsWhereWhatAllSlicesHoldIsMostOfTheRest() {
        assertThat(conditions(1, sql -> estimate(sql, 300 + 1000 * share(sql), 0)))
                .hasSize(4);
        assertThat(conditions(1, sql -> estimate(sql, 1000, 0))).containsExactly("source");
    }

    @Test
    void noSliceTurnsAnOuterJoinIntoAnInnerOne() {
        Function<String, QueryEstimate> estimates =
                sql -> estimate(sql, 1000 * share(sql), sql.contains("\"id\" >=") ? 0 : 1);
        assertThat(conditions(250, estimates)).containsExactly("source");
        assertThat(new SourceSlicer("source", estimates, 250).slices(estimates.apply("source"), 1, true))
                .hasSize(4)
                .allMatch(slice -> slice.query().contains("customer"));
    }

    @Test
    void noSlicesAreMadeThatWouldEachReadAllTheTables() {
        assertThat(conditions(
                        250,
                        sql -> new QueryEstimate(
                                5000, 1000 * share(sql), 0, Map.of("id", new DoubleRange(0, 800)), Map.of())))
                .containsExactly("source");
    }

    private static List<String> conditions(double heldBytesMax, Function<String, QueryEstimate> estimates) {
        return new SourceSlicer("source", estimates, heldBytesMax)
                .slices(estimates.apply("source"), 1, false).stream()
                        .map(SourceSlicer.Sliced::query)
                        .map(sql -> sql.replaceAll("(?s).* WHERE ", ""))
                        .toList();
    }

    private static QueryEstimate estimate(String sql, double heldBytes, int outerSides) {
        Map<String, DoubleRange> columns = new LinkedHashMap<>();
        List.of("customer", "id").forEach(column -> columns.put(column, new DoubleRange(0, 800)));
        return new QueryEstimate(
                5000 * (sql.contains("\"id\"") ? share(sql) : 1), heldBytes, outerSides, columns, Map.of());
    }

    private static double share(String sql) {
        return (bound(sql, "<", 800) - bound(sql, ">=", 0)) / 800;
    }

    private static double bound(String sql, String comparison, double otherwise) {
        Matcher found = Pattern.compile(comparison + " (\\d+)").matcher(sql);
        return found.find() ? Double.parseDouble(found.group(1)) : otherwise;
    }
}
