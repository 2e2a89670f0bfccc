package dev.weft.sql.tables.catalog.manifest;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.slice.Slices;
import io.trino.spi.predicate.Domain;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A summary may let too much through, but never rules out a value that is there. */
final class ColumnSummaryTest {
    record Values(Type type, Function<Random, Object> draw) {
        @Override
        public String toString() {
            return type.toString();
        }
    }

    static List<Values> types() {
        return List.of(
                new Values(BIGINT, Random::nextLong),
                new Values(BOOLEAN, Random::nextBoolean),
                new Values(DOUBLE, random -> random.nextInt(-2, 3) * random.nextGaussian()),
                new Values(REAL, random ->
                        (long) Float.floatToIntBits(random.nextInt(-2, 3) * (float) random.nextGaussian())),
                new Values(
                        DecimalType.createDecimalType(38),
                        random -> Int128.valueOf(random.nextInt(-2, 2), random.nextLong())),
                new Values(
                        TimestampType.TIMESTAMP_PICOS,
                        random -> new LongTimestamp(random.nextInt(-2, 2), random.nextInt(1_000_000))),
                new Values(
                        TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS,
                        random -> DateTimeEncoding.packDateTimeWithZone(
                                random.nextInt(-2, 2), TimeZoneKey.getTimeZoneKeyForOffset(random.nextInt(60)))),
                new Values(
                        VARCHAR, random -> Slices.utf8Slice("é".repeat(random.nextInt(22, 27)) + random.nextInt(100))));
    }

    @ParameterizedTest
    @MethodSource("types")
    void everyValueIsWithinItsFilesSummaryAndAnyMergedOne(Values values) {
        Random random = new Random(1);
        ColumnSummary merged = summarize(values.type(), Collections.singletonList(null));
        List<Object> all = new ArrayList<>(Collections.singletonList(null));
        for (int file = 0; file < 200; file++) {
            List<Object> rows = Stream.generate(() -> values.draw().apply(random))
                    .limit(random.nextInt(1, 4))
                    .toList();
            ColumnSummary summary = summarize(values.type(), rows);
            assertThat(rows).allMatch(row -> summary.mayOverlap(Domain.singleValue(values.type(), row)));
            assertThat(summary.mayOverlap(Domain.onlyNull(values.type()))).isFalse();
            merged = merged.merge(summary);
            all.addAll(rows);
        }
        for (Object row : all) {
            assertThat(merged.mayOverlap(
                            row == null ? Domain.onlyNull(values.type()) : Domain.singleValue(values.type(), row)))
                    .isTrue();
        }
    }

    @Test
    void valuesOutsideTheBoundsAreRuledOut() {
        ColumnSummary summary = summarize(BIGINT, List.of(-5L, 7L));
        assertThat(summary.mayOverlap(Domain.multipleValues(BIGINT, List.of(-6L, 8L))))
                .isFalse();
    }

    static List<Type> narrowTypes() {
        return List.of(
                TinyintType.TINYINT, SmallintType.SMALLINT, IntegerType.INTEGER, DecimalType.createDecimalType(2));
    }

    @ParameterizedTest
    @MethodSource("narrowTypes")
    void aFilterFromBeforeAWideningJudgesBoundsBeyondItsType(Type narrow) {
        Domain wanted = Domain.singleValue(narrow, 7L);

        assertThat(summarize(BIGINT, List.of(3_000_000_000L)).mayOverlap(wanted))
                .isFalse();
        assertThat(summarize(BIGINT, List.of(-3_000_000_000L, 3_000_000_000L)).mayOverlap(wanted))
                .isTrue();
    }

    /** Stored tables depend on these numbers. They are XXH64 of the value's bytes, with seed 0. */
    @Test
    void theHashOfBucketsNeverChanges() {
        assertThat(ValueHash.of(VARCHAR, Slices.utf8Slice(""))).isEqualTo(0xEF46DB3751D8E999L);
        assertThat(ValueHash.of(BIGINT, 0L)).isEqualTo(0x34C96ACDCADB1BBBL);
    }

    private static ColumnSummary summarize(Type type, List<Object> values) {
        ColumnSummarizer summarizer = new ColumnSummarizer(type, DistinctCounts.newSketch());
        values.forEach(value -> summarizer.add(TypeUtils.writeNativeValue(type, value)));
        return summarizer.summary();
    }
}
