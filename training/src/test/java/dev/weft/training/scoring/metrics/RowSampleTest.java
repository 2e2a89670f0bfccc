package dev.weft.training.scoring.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.training.encoding.RowHashes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RowSampleTest {
    private static final int ROWS = 400_000;

    @Test
    void aRowThatIsMostOfTheInputIsMostOfTheSample() {
        for (long usual = -5; usual < 0; usual++) {
            long value = usual;
            RowSample sample = inParts(rows(row -> row % 10 == 0 ? row : value), 1, 8);
            assertThat(shareOf(sample, row -> row < 0)).isCloseTo(0.9, within(0.02));
        }
    }

    /** Of the 200 rows that make up half of the input, about four have one of the lowest ranks. */
    @Test
    void manyFairlyCommonRowsGetTheirShareTogether() {
        for (long first = 1000; first <= 5000; first += 1000) {
            long offset = first;
            RowSample sample = inParts(rows(row -> row % 2 == 0 ? row : -offset - row % 400), 1, 8);
            assertThat(shareOf(sample, row -> row < 0)).isCloseTo(0.5, within(0.08));
        }
    }

    @Test
    void theSampleDependsOnNeitherOrderNorParts() {
        for (int rowBytes : new int[] {8, 40_000}) {
            List<Long> rows = rows(row -> ROWS / (row + 1) * (row % 3 == 0 ? 1 : row));
            List<String> sorted = describe(inParts(rows, 1, rowBytes));
            assertThat(describe(inParts(rows.reversed(), 3, rowBytes))).isEqualTo(sorted);
            Collections.shuffle(rows, new Random(1));
            assertThat(describe(inParts(rows, 5, rowBytes))).isEqualTo(sorted);
        }
    }

    @Test
    void longRowsMakeASmallerSample() {
        RowSample sample = inParts(rows(row -> row).subList(0, 5000), 2, 100_000);
        assertThat(sample.size()).isEqualTo((16 << 20) / 100_000);
    }

    private static List<Long> rows(LongUnaryOperator value) {
        return new ArrayList<>(LongStream.range(0, ROWS).map(value).boxed().toList());
    }

    private static RowSample inParts(List<Long> rows, int parts, int rowBytes) {
        RowSample whole = new RowSample();
        for (int part = 0; part < parts; part++) {
            RowSample sample = new RowSample();
            for (long row : rows.subList(part * rows.size() / parts, (part + 1) * rows.size() / parts)) {
                sample.add(
                        RowHashes.combine(0, row),
                        () -> ByteBuffer.allocate(rowBytes).putLong(row).array());
            }
            whole.add(sample.toBytes());
        }
        return whole;
    }

    private static double shareOf(RowSample sample, LongPredicate wanted) {
        List<RowSample.Weighted> rows = sample.rows();
        return rows.stream()
                        .filter(row -> wanted.test(valueOf(row)))
                        .mapToDouble(RowSample.Weighted::weight)
                        .sum()
                / rows.stream().mapToDouble(RowSample.Weighted::weight).sum();
    }

    private static List<String> describe(RowSample sample) {
        return sample.rows().stream()
                .map(row -> valueOf(row) + " for " + row.weight())
                .toList();
    }

    private static long valueOf(RowSample.Weighted row) {
        return ByteBuffer.wrap(row.values()).getLong();
    }
}
