package dev.weft.training.input.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.Matrix;
import dev.weft.training.encoding.Bins;
import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Cross;
import dev.weft.training.encoding.CrossEncoder;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.KeyEncoder;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.SourceColumn.Kind;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ExampleFormatTest {
    private static final Feature.Scaling SCALING = new Feature.Scaling(3, 2, 3, -5, 30_000);
    private static final double MASK_RATE = 0.1;

    private static final int CROSS_BYTES = 8;

    /** A draw that masks none of these columns. */
    private static final long UNMASKED = 0;

    private static final List<String> NAMES =
            IntStream.range(0, 2000).mapToObj("n%d"::formatted).toList();
    private static final Encoding ENCODING = new Encoding(
            List.of(
                    new Feature.Numeric("weight", SCALING, false, Optional.empty()),
                    new Feature.Category("city", NAMES.subList(0, 256), true, false, MASK_RATE),
                    new Feature.Moment(
                            "shipped",
                            SCALING,
                            List.of(CalendarCycle.values()),
                            false,
                            Collections.nCopies(6, Feature.Scaling.NONE),
                            false,
                            MASK_RATE),
                    new Feature.Bag("goods", NAMES, Collections.nCopies(2001, Feature.Scaling.NONE), true, MASK_RATE),
                    new Feature.Numeric("pieces", SCALING, true, Optional.of(new Bins(List.of(1.0, 5.0, 7.0), 0.5f)))),
            Optional.empty(),
            Optional.empty(),
            1,
            0,
            0,
            Optional.empty(),
            0,
            List.of(),
            Optional.empty(),
            false,
            List.of(new Cross(List.of("city", "pieces"), 4, MASK_RATE, 0)),
            0);
    private static final List<SourceColumn> COLUMNS = List.of(
            new SourceColumn("weight", "double", Kind.NUMBER),
            new SourceColumn("city", "varchar", Kind.CATEGORY),
            new SourceColumn("shipped", "timestamp(3)", Kind.TIMESTAMP),
            new SourceColumn("goods", "map(varchar, double)", Kind.BAG),
            new SourceColumn("pieces", "double", Kind.NUMBER));

    /** An ordinary row, one of NULLs, one of unknown values, and one whose bag is empty. */
    private static final RowPage ROWS = new RowPage(
            4,
            List.of(
                    new Values(1.5, null, 3.0, -7.0),
                    new Values("n200", null, "unknown", "n0"),
                    new Values(20_000.25, null, -1.0, 0.0),
                    new Values(
                            Map.of("n1999", 1.0, "n3", 2.5, "n700", 1.0),
                            null,
                            Map.of("unknown", 2.0, "strange", 0.5, "n0", 0.0),
                            Map.of()),
                    new Values(9.0, null, 1.0, 2.0)));

    private static float[] encoded(int row, int firstInput) {
        Matrix inputs = Matrix.zeros(1, ENCODING.featureWidth() - firstInput);
        new FeatureEncoder(ENCODING, COLUMNS).encode(ROWS, new int[] {row}, firstInput, inputs);
        return inputs.data().toArray(ValueLayout.JAVA_FLOAT);
    }

    @Test
    void theInputsMayBeTakenFromTheMiddleOfAnyFeatureOn() {
        for (int row = 0; row < ROWS.size(); row++) {
            float[] all = encoded(row, 0);
            for (int first = 1; first < all.length; first++) {
                assertThat(encoded(row, first)).isEqualTo(Arrays.copyOfRange(all, first, all.length));
            }
        }
    }

    @Test
    void bothWaysOfReadingGiveTheInputsThatScoringGets() {
        ExampleFormat format = ExampleFormat.of(ENCODING);
        float[] dense = new float[format.width()];
        for (int row = 0; row < ROWS.size(); row++) {
            float[] expected = encoded(row, 0);
            MemorySegment example = MemorySegment.ofBuffer(written(row).contents());

            var cursor = new ByteCursor(example, 0);
            assertThat(format.readLabel(cursor)).isEqualTo(row);
            format.readFeatures(cursor, UNMASKED, dense);
            assertThat(dense).isEqualTo(expected);
            assertThat(cursor.offset()).isEqualTo(example.byteSize() - CROSS_BYTES);

            cursor = new ByteCursor(example, 0);
            format.readLabel(cursor);
            float[] sparse = new float[format.width()];
            format.readNonZeros(cursor, UNMASKED, dense, (position, value) -> sparse[position] += value);
            assertThat(sparse).isEqualTo(expected);
        }
    }

    @Test
    void theCopiesOfARowAreMaskedEachByItselfAndAlikeInBothWaysOfReading() {
        ExampleFormat format = ExampleFormat.of(ENCODING);
        MemorySegment example = MemorySegment.ofBuffer(written(0).contents());
        int otherCity = 1 + 256;
        int noGoods = format.width() - 6;
        int copies = 4000;
        int[] masked = new int[3];
        for (int position = 0; position < copies; position++) {
            long draw = ExampleFormat.draw(7, position);
            float[] dense = new float[format.width()];
            var cursor = new ByteCursor(example, 0);
            format.readLabel(cursor);
            format.readFeatures(cursor, draw, dense);
            assertThat(cursor.offset()).isEqualTo(example.byteSize() - CROSS_BYTES);

            float[] sparse = new float[format.width()];
            cursor = new ByteCursor(example, 0);
            format.readLabel(cursor);
            format.readNonZeros(cursor, draw, dense.clone(), (input, value) -> sparse[input] += value);
            assertThat(sparse).isEqualTo(dense);

            masked[0] += (int) dense[otherCity];
            masked[1] += (int) dense[noGoods];
            masked[2] += (int) (dense[otherCity] * dense[noGoods]);
        }
        assertThat(masked[0]).isBetween(340, 460);
        assertThat(masked[1]).isBetween(340, 460);
        assertThat(masked[2]).isBetween(20, 60);
    }

    @Test
    void aNumberIsSharedBetweenTheKnotsAroundItAndANullIsInNoBin() {
        int width = ENCODING.featureWidth();
        assertThat(IntStream.range(0, 4).mapToObj(row -> encoded(row, width - 5)))
                .containsExactly(
                        new float[] {3, 0, 0, 0, 0.5f},
                        new float[] {0, 1, 0, 0, 0},
                        new float[] {-1, 0, 0.5f, 0, 0},
                        new float[] {-0.5f, 0, 0.375f, 0.125f, 0});
    }

    @Test
    void aCrossHasTheKeyThatScoringGetsAndIsHiddenWithItsCategory() {
        ExampleFormat format = ExampleFormat.of(ENCODING);
        MemorySegment example = MemorySegment.ofBuffer(written(0).contents());
        long scored =
                KeyEncoder.keyOf(new CrossEncoder(ENCODING, ENCODING.crosses().getFirst(), COLUMNS).id(ROWS, 0));
        float[] dense = new float[format.width()];
        List<Long> keys = new ArrayList<>();
        for (int position = 0; position < 1000; position++) {
            long draw = ExampleFormat.draw(7, position);
            format.readFeatures(new ByteCursor(example, Float.BYTES), draw, dense);
            format.readKeys(new ByteCursor(example, Float.BYTES), draw, 0, (key, _) -> {
                assertThat(dense[1 + 200]).as("the city's own input").isOne();
                keys.add(key);
            });
        }
        assertThat(keys).containsOnly(scored).hasSizeBetween(770, 850);
    }

    /** As dense floats the first row would take 9 kB. Its own values are three numbers, a text and three weighted terms. */
    @Test
    void aRecordIsNoLargerThanItsRowsOwnValues() {
        var record = new ByteSink();
        int payload = written(0).size();
        SpoolPiece.writeHeader(0, 1, payload, record);
        assertThat(record.size() + payload).isLessThanOrEqualTo(3 * 8 + 4 + (5 + 2 + 4) + 3 * 8);
    }

    private static ByteSink written(int row) {
        var out = new ByteSink();
        new ExampleWriter(ENCODING, COLUMNS).write(ROWS, row, row, out);
        return out;
    }

    private record Values(List<Object> values) implements Cells {
        Values(Object... values) {
            this(Arrays.asList(values));
        }

        @Override
        public boolean isNull(int row) {
            return values.get(row) == null;
        }

        @Override
        public double number(int row) {
            return (double) values.get(row);
        }

        @Override
        public String text(int row) {
            return (String) values.get(row);
        }

        @Override
        public void terms(int row, ObjDoubleConsumer<String> consumer) {
            ((Map<?, ?>) values.get(row)).forEach((term, weight) -> consumer.accept((String) term, (Double) weight));
        }

        @Override
        public int length(int row) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void vector(int row, double[] into) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long hash(int row) {
            throw new UnsupportedOperationException();
        }
    }
}
