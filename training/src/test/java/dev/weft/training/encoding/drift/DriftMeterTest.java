package dev.weft.training.encoding.drift;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.encoding.fit.EncodingFitter;
import dev.weft.training.encoding.fit.SplitProfile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class DriftMeterTest {
    private static final List<SourceColumn> COLUMNS = List.of(
            new SourceColumn("number", "double", SourceColumn.Kind.NUMBER),
            new SourceColumn("text", "varchar", SourceColumn.Kind.CATEGORY),
            new SourceColumn("vector", "array(double)", SourceColumn.Kind.VECTOR));

    private final Random random = new Random(1);

    enum Shape {
        NORMAL,
        HEAVY_TAIL,
        FAR_FROM_ZERO,
        FEW_VALUES,
        MANY_VALUES,
        CONSTANT,
        OFTEN_NULL;

        double draw(Random random) {
            return switch (this) {
                case NORMAL -> random.nextGaussian();
                case HEAVY_TAIL -> Math.exp(2 * random.nextGaussian());
                case FAR_FROM_ZERO -> 1e9 + random.nextGaussian();
                case FEW_VALUES -> random.nextInt(3);
                case MANY_VALUES -> random.nextInt(500) / 250.0;
                case CONSTANT -> 5;
                case OFTEN_NULL -> random.nextBoolean() ? Double.NaN : random.nextGaussian();
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void rowsOfTheSameDistributionGiveNoAlarmHoweverFewOrMany(Shape shape) {
        for (int fitted : new int[] {10, 100, 700, 10_000}) {
            Encoding encoding = fit(rows(shape, 0, fitted));
            for (Encoding stored : List.of(encoding, withoutDistributions(encoding))) {
                for (int seen = 1; seen < 20_000; seen += 1 + seen / 2) {
                    assertThat(drifted(stored, rows(shape, 0, seen)))
                            .as("%d against %d", seen, fitted)
                            .isEmpty();
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aShiftIsFound(Shape shape) {
        assertThat(drifted(fit(rows(shape, 0, 5000)), rows(shape, 1, 500))).contains("number");
    }

    @Test
    void aNewCategoryWithASixthOfTheRowsIsFoundWhateverItsHash() {
        Encoding encoding = fit(rows(Shape.FEW_VALUES, 0, 5000));
        for (int added = 3; added < 1000; added++) {
            List<Double> seen = new ArrayList<>();
            for (int row = 0; row < 600; row++) {
                seen.add((double) (row < 100 ? added : row % 3));
            }
            var values = new Values(seen);
            assertThat(drifted(encoding, new RowPage(seen.size(), List.of(values, values, new Vectors(values)))))
                    .as("category %d", added)
                    .contains("text");
        }
    }

    @Test
    void anEncodingWithoutDistributionsFindsMovedMeansAndNewCategories() {
        Shape shape = Shape.FEW_VALUES;
        assertThat(drifted(withoutDistributions(fit(rows(shape, 0, 20_000))), rows(shape, 1, 500)))
                .containsExactlyInAnyOrder("number", "text", "vector");
    }

    @Test
    void whatAnEncodingHasNoRecordOfIsNotCalledUnchanged() {
        Encoding encoding = withoutDistributions(fit(rows(Shape.OFTEN_NULL, 0, 2000)));
        var meter = new DriftMeter(encoding, COLUMNS, /* readsVectors= */ true);
        meter.add(rows(Shape.OFTEN_NULL, 0, 2000));
        assertThat(DriftMeter.findings(encoding, meter.finish()))
                .filteredOn(finding -> finding.drift().isEmpty())
                .extracting(DriftMeter.Finding::column)
                .containsExactlyInAnyOrder("text", "vector");
    }

    private RowPage rows(Shape shape, double shift, int count) {
        var values = new Values(DoubleStream.generate(() -> shape.draw(random) + shift)
                .limit(count)
                .boxed()
                .toList());
        return new RowPage(count, List.of(values, values, new Vectors(values)));
    }

    private static Encoding fit(RowPage rows) {
        var options = new EncodingOptions(
                Optional.empty(),
                Optional.empty(),
                false,
                true,
                true,
                false,
                Map.of(),
                InputOptions.NONE,
                true,
                Optional.empty(),
                0.01);
        SplitProfile profile = SplitProfile.empty(ColumnRoles.assign(COLUMNS, options));
        profile.add(rows, Optional.empty());
        return new EncodingFitter(profile, options, (_, _) -> Map.of()).encoding(rows.size());
    }

    private static Encoding withoutDistributions(Encoding encoding) {
        JsonNode tree = Json.MAPPER.valueToTree(encoding);
        tree.get("reports").forEach(report -> ((ObjectNode) report).remove(List.of("distribution", "elements")));
        String stored = tree.toString();
        assertThat(stored).doesNotContain("distribution");
        return Json.read(stored, Encoding.class);
    }

    private static List<String> drifted(Encoding encoding, RowPage rows) {
        var meter = new DriftMeter(encoding, COLUMNS, /* readsVectors= */ true);
        meter.add(rows);
        return DriftMeter.driftedColumns(encoding, meter.finish());
    }

    /** Vectors of one element, which are never NULL themselves. */
    private static final class Vectors extends Values {
        Vectors(Values elements) {
            super(elements.values);
        }

        @Override
        public boolean isNull(int row) {
            return false;
        }
    }

    /** Numbers, which can also be read as text. NaN is NULL. */
    private static class Values implements Cells {
        private final List<Double> values;

        Values(List<Double> values) {
            this.values = values;
        }

        @Override
        public boolean isNull(int row) {
            return values.get(row).isNaN();
        }

        @Override
        public double number(int row) {
            return values.get(row);
        }

        @Override
        public String text(int row) {
            return values.get(row).toString();
        }

        @Override
        public long hash(int row) {
            return Double.doubleToLongBits(values.get(row));
        }

        @Override
        public int length(int row) {
            return 1;
        }

        @Override
        public void vector(int row, double[] into) {
            into[0] = values.get(row);
        }

        @Override
        public void terms(int row, ObjDoubleConsumer<String> consumer) {
            throw new UnsupportedOperationException();
        }
    }
}
