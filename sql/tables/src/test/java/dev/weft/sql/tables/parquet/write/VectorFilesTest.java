package dev.weft.sql.tables.parquet.write;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.RealType.REAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.VectorHash;
import dev.weft.sql.tables.parquet.Vectors;
import dev.weft.sql.tables.parquet.read.VectorStubs;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.Column;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.metadata.PrunedBlockMetadata;
import io.trino.parquet.reader.MetadataReader;
import io.trino.parquet.reader.ParquetReader;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.connector.SourcePage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageType;
import org.joda.time.DateTimeZone;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

final class VectorFilesTest {
    /** Enough rows for two row groups. */
    private static final int ROWS = 140_000;

    private static final FileColumn ID = new FileColumn("id", BIGINT);
    private static final FileColumn DENSE = new FileColumn("dense", Vectors.TYPE);
    private static final FileColumn RAGGED = new FileColumn("ragged", Vectors.TYPE);
    private static final List<FileColumn> COLUMNS = List.of(DENSE, ID, RAGGED);

    private static final StoredBytes INDEXED = written();

    @Test
    void everySplitReturnsItsRowsAsTheyWereWritten() {
        StoredBytes file = INDEXED;
        int[] next = {0};
        Consumer<Page> check = page -> {
            for (int row = 0; row < page.getPositionCount(); row++, next[0]++) {
                assertThat(BIGINT.getLong(page.getBlock(1), row)).isEqualTo(next[0]);
                assertVector(page.getBlock(0), row, dense(next[0]));
                assertVector(page.getBlock(2), row, ragged(next[0]));
            }
        };
        file.scan(0, 1000, COLUMNS, check);
        assertThat(next[0]).isBetween(1, ROWS - 1);
        file.scan(1000, file.content.length, COLUMNS, check);
        assertThat(next[0]).isEqualTo(ROWS);
    }

    @Test
    void deletedRowsAreLeftOutOfEverySplit() {
        var deleted = RoaringBitmap.bitmapOf(0, ROWS - 1);
        deleted.add(100_000L, 135_000L);
        new SplittableRandom(1).ints(5000, 0, ROWS).forEach(deleted::add);
        var live = RoaringBitmap.flip(deleted, 0L, ROWS).getIntIterator();
        Consumer<Page> check = page -> {
            for (int row = 0; row < page.getPositionCount(); row++) {
                int id = live.next();
                assertThat(BIGINT.getLong(page.getBlock(1), row)).isEqualTo(id);
                assertVector(page.getBlock(2), row, ragged(id));
            }
        };
        INDEXED.scan(0, 1000, deleted, COLUMNS, check);
        INDEXED.scan(1000, INDEXED.content.length, deleted, COLUMNS, check);
        assertThat(live.hasNext()).isFalse();
    }

    @Test
    void aStubHasItsVectorsHashAndLeadsToIt() {
        StoredBytes file = INDEXED;
        var fetcher = new VectorStubs.Fetcher(file);
        List<Long> hashes = new ArrayList<>();
        file.scan(0, file.content.length, List.of(ID, VectorStubs.standingFor(RAGGED)), page -> {
            var stubs = new VectorStubs(page.getBlock(1));
            for (int row = 0; row < page.getPositionCount(); row++) {
                hashes.add(stubs.hash(row));
            }
            // Backwards, as a join may bring them in any order.
            for (int row = page.getPositionCount() - 1; row >= 0; row -= 7) {
                VectorStubs.Vector vector = fetcher.fetch(stubs, row);
                assertVector(vector.block(), vector.row(), ragged((int) BIGINT.getLong(page.getBlock(0), row)));
            }
        });
        assertThat(hashes)
                .isEqualTo(IntStream.range(0, ROWS)
                        .mapToObj(id -> hashOf(ragged(id)))
                        .toList());
    }

    @Test
    void drawingAFewRowsLeavesMostOfAnIndexedFileUnread() {
        var file = new StoredBytes(INDEXED.content);
        var fetcher = new VectorStubs.Fetcher(file);
        file.scan(0, file.content.length, List.of(ID, VectorStubs.standingFor(DENSE)), page -> {
            VectorStubs.Vector vector = fetcher.fetch(new VectorStubs(page.getBlock(1)), 0);
            assertVector(vector.block(), vector.row(), dense((int) BIGINT.getLong(page.getBlock(0), 0)));
        });
        assertThat(file.bytesRead).isLessThan(file.content.length / 3);
    }

    @Test
    void theHashNeverChanges() {
        assertThat(hashOf(Arrays.asList(1.5f, null, -0f, Float.NaN, 7f))).isEqualTo(0x13FCB8EAAB8E3AB4L);
    }

    @Test
    void aGeneralReaderOfParquetReadsTheVectorsToo() throws IOException {
        ParquetReaderOptions options = ParquetReaderOptions.defaultOptions();
        var source = new AbstractParquetDataSource(new ParquetDataSourceId("test"), INDEXED.content.length, options) {
            @Override
            protected void readInternal(long position, byte[] buffer, int offset, int length) {
                System.arraycopy(INDEXED.content, (int) position, buffer, offset, length);
            }
        };
        ParquetMetadata footer = MetadataReader.readFooter(source, options, Optional.empty(), Optional.empty());
        MessageType schema = footer.getFileMetaData().getSchema();
        List<RowGroupInfo> groups = new ArrayList<>();
        for (BlockMetadata block : footer.getBlocks()) {
            var columns = PrunedBlockMetadata.createPrunedColumnsMetadata(
                    block, source.getId(), ParquetTypeUtils.getDescriptors(schema, schema));
            groups.add(new RowGroupInfo(columns, block.fileRowCountOffset(), Optional.empty()));
        }
        List<Column> vectors = Stream.of(DENSE, RAGGED)
                .map(column -> new Column(
                        column.field(),
                        ParquetTypeUtils.constructField(
                                        column.type(),
                                        ParquetTypeUtils.getColumnIO(schema, schema)
                                                .getChild(column.field()))
                                .orElseThrow()))
                .toList();
        int id = 0;
        try (var reader = new ParquetReader(
                Optional.empty(),
                vectors,
                false,
                groups,
                source,
                DateTimeZone.UTC,
                AggregatedMemoryContext.newSimpleAggregatedMemoryContext(),
                options,
                RuntimeException::new,
                Optional.empty(),
                Optional.empty(),
                Optional.empty())) {
            for (SourcePage page = reader.nextPage(); page != null; page = reader.nextPage()) {
                for (int row = 0; row < page.getPositionCount(); row++, id++) {
                    assertVector(page.getBlock(0), row, dense(id));
                    assertVector(page.getBlock(1), row, ragged(id));
                }
            }
        }
        assertThat(id).isEqualTo(ROWS);
    }

    /** Vectors that do not shrink when they are compressed. */
    private static List<Float> dense(int id) {
        var random = new SplittableRandom(id);
        return IntStream.range(0, 32).mapToObj(_ -> random.nextFloat(-1, 1)).toList();
    }

    /** Vectors that do shrink, of which some are longer than a page. */
    private static List<Float> ragged(int id) {
        return switch (id % 97) {
            case 0 -> null;
            case 1 -> List.of();
            case 2 -> Arrays.asList(Float.NaN, null, -0f);
            default ->
                IntStream.range(0, id % 30_011 == 5 ? 9000 : id % 13)
                        .mapToObj(index -> (float) ((id + index) % 11))
                        .toList();
        };
    }

    private static long hashOf(List<Float> vector) {
        if (vector == null) {
            return VectorHash.OF_NULL;
        }
        int[] bits = vector.stream()
                .mapToInt(value -> value == null ? (int) VectorHash.OF_NULL : Float.floatToIntBits(value))
                .toArray();
        return VectorHash.of(bits, 0, bits.length, true);
    }

    private static void assertVector(Block vectors, int row, List<Float> expected) {
        assertThat(Vectors.TYPE.getObjectValue(vectors, row)).isEqualTo(expected);
    }

    private static StoredBytes written() {
        try {
            var out = new ByteArrayOutputStream();
            Encoder encoder = new VectorEncoder(COLUMNS, out);
            var page = new PageBuilder(COLUMNS.stream().map(FileColumn::type).toList());
            for (int id = 0; id < ROWS; id++) {
                page.declarePosition();
                append(page.getBlockBuilder(0), dense(id));
                BIGINT.writeLong(page.getBlockBuilder(1), id);
                append(page.getBlockBuilder(2), ragged(id));
                if (page.isFull() || id == ROWS - 1) {
                    encoder.write(page.build());
                    page.reset();
                }
            }
            encoder.finish();
            return new StoredBytes(out.toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void append(BlockBuilder out, List<Float> vector) {
        if (vector == null) {
            out.appendNull();
            return;
        }
        ((ArrayBlockBuilder) out)
                .buildEntry(elements -> vector.forEach(value -> {
                    if (value == null) {
                        elements.appendNull();
                    } else {
                        REAL.writeFloat(elements, value);
                    }
                }));
    }
}
