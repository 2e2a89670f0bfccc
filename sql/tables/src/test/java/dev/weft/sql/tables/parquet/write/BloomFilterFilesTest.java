package dev.weft.sql.tables.parquet.write;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static io.trino.spi.type.VarcharType.createVarcharType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import io.trino.spi.type.VarcharType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** A file has one row group of even keys, so only its Bloom filter can tell that an odd one is absent. */
final class BloomFilterFilesTest {
    private static final int ROWS = 100_000;
    private static final int LOOKUPS = 100;

    static Stream<Type> types() {
        return Stream.of(INTEGER, BIGINT, createVarcharType(9));
    }

    @ParameterizedTest
    @MethodSource("types")
    void onlyAbsentKeysSkipTheRowGroup(Type type) throws IOException {
        StoredBytes file = write(type);

        assertThat(lookupsThatRead(file, type, 0)).isEqualTo(LOOKUPS);
        assertThat(lookupsThatRead(file, type, 1)).isLessThan(LOOKUPS / 4);
    }

    @Test
    void keysAreFoundAfterAWidening() throws IOException {
        assertThat(lookupsThatRead(write(INTEGER), BIGINT, 0)).isEqualTo(LOOKUPS);
        assertThat(lookupsThatRead(write(createVarcharType(9)), VARCHAR, 0)).isEqualTo(LOOKUPS);
    }

    private static StoredBytes write(Type type) throws IOException {
        var out = new ByteArrayOutputStream();
        Encoder encoder = new GeneralEncoder(
                List.of(new FileColumn("key", type).withBloomFilter(true)), Encoder.GROUP_BYTES, out);
        BlockBuilder keys = type.createBlockBuilder(null, ROWS);
        for (long row = 0; row < ROWS; row++) {
            TypeUtils.writeNativeValue(type, keys, key(type, 2 * row));
        }
        encoder.write(new Page(keys.build()));
        encoder.finish();
        return new StoredBytes(out.toByteArray());
    }

    private static long lookupsThatRead(StoredBytes file, Type type, int parity) {
        return LongStream.range(0, LOOKUPS)
                .map(lookup -> 2 * (lookup * ROWS / LOOKUPS) + parity)
                .filter(number -> {
                    try (var reader = new DataFileReader(
                            file,
                            new FileRef(new FileId(1, 1), 0, file.content.length, 0, false),
                            new RoaringBitmap(),
                            0,
                            file.content.length,
                            List.of(new FileColumn("key", type)),
                            0,
                            TupleDomain.withColumnDomains(Map.of("key", Domain.singleValue(type, key(type, number)))),
                            MemoryContext.NO_LIMIT)) {
                        return reader.hasGroups();
                    }
                })
                .count();
    }

    private static Object key(Type type, long number) {
        return type instanceof VarcharType ? Slices.utf8Slice(Long.toString(number)) : (Object) number;
    }
}
