package dev.weft.sql.io.load;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.CsvRecords;
import dev.weft.sql.io.load.text.CsvRows;
import dev.weft.sql.io.load.text.TextReader;
import io.airlift.slice.Slices;
import io.trino.parquet.reader.ParquetReader;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Type;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

/** Files that are sound but expand enormously, which no damage to a sound file would find. The heap is 512 MB. */
final class ExpandingFilesTest {
    private static final int MEGABYTE = 1 << 20;

    @Test
    void aHugeEntryInEveryRowIsReadAFewRowsAtATime() throws Exception {
        // The reader's batches have grown to their full size by the time that the long texts come.
        byte[] file = new Forgery(false, MEGABYTE)
                .repeat(20_000, false, false)
                .plain(1, 0)
                .repeat(1000, true, false)
                .toFile(1);

        assertThat(read(file, Long.MAX_VALUE)).isEqualTo(21_001);
    }

    @Test
    void aListAcrossManyPagesIsRefused() throws Exception {
        Forgery list = new Forgery(true, 1).repeat(1, false, false).repeat(1000, false, true);
        assertThat(read(list.toFile(1), Long.MAX_VALUE)).isEqualTo(1);

        for (int page = 0; page < 1000; page++) {
            list.repeat(500_000, false, true);
        }
        assertRefused(list.toFile(1), "its rows may be too large");
    }

    @Test
    void aListOfOneHugeEntryIsRefused() {
        assertRefused(
                new Forgery(true, MEGABYTE).plain(1, 0).repeat(2000, true, true).toFile(1),
                "its rows may be too large");
    }

    @Test
    void pagesThatInflateAreRefused() {
        assertRefused(new Forgery(false, 1).plain(40 * MEGABYTE, 0).toFile(1), "its pages are too large");
        assertRefused(new Forgery(false, 1).plain(1, 2000 * MEGABYTE).toFile(1), "its pages are too large");
        assertThatThrownBy(() -> read(
                        new Forgery(false, 1)
                                .plain(40 * MEGABYTE, -40 * MEGABYTE)
                                .toFile(1),
                        1))
                .hasMessageContaining("Actual size exceeds");
    }

    @Test
    void manyColumnsOverTheSamePagesAreRefused() {
        assertRefused(new Forgery(false, MEGABYTE).repeat(1, true, false).toFile(1000), "too large");
    }

    @Test
    void footersThatExpandAreRefused() {
        List<SchemaElement> deep = new ArrayList<>(Collections.nCopies(15_000, Forgery.group("g")));
        deep.add(Forgery.text("t"));
        assertRefused(Forgery.file(new byte[0], new FileMetaData(1, deep, 0, List.of())), "nested too deeply");

        var crowded = new FileMetaData(1, List.of(Forgery.group("g"), Forgery.text("t")), 0, List.of())
                .setKey_value_metadata(Collections.nCopies(4_000_000, new KeyValue("")));
        assertRefused(Forgery.file(new byte[0], crowded), "its footer is too large");
    }

    /** Parsed at once, this footer would not fit in its share of the heap. */
    @Test
    void aRowGroupIsReadWithoutTheFooterOfTheOthers() throws Exception {
        byte[] one = new Forgery(false, 1).plain(1, 0).toFile(1000);
        int footerEnd = one.length - 2 * Integer.BYTES;
        int footerStart = footerEnd - Slices.wrappedBuffer(one).getInt(footerEnd);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(one, footerStart, one.length));
        footer.setRow_groups(Collections.nCopies(1000, footer.getRow_groups().getFirst()));
        byte[] many = Forgery.file(Arrays.copyOfRange(one, Integer.BYTES, footerStart), footer);
        var bytesRead = new AtomicLong();
        ForeignParquet.Bytes file = (at, into) -> {
            bytesRead.addAndGet(into.remaining());
            into.put(many, Math.toIntExact(at), into.remaining());
        };

        List<ForeignParquet.Group> groups = ForeignParquet.with("f", many.length, file, ForeignParquet::rowGroups);
        assertThat(groups).hasSize(1000);
        bytesRead.set(0);
        try (ParquetReader last = ForeignParquet.withGroup(
                        "f", many.length, file, groups.getLast(), ForeignParquet::inspect)
                .open()
                .call()) {
            assertThat(last.nextPage().getPositionCount()).isOne();
        }
        assertThat(bytesRead.get()).isLessThan(many.length / 50);
    }

    @Test
    void anyMixOfThoseIsRefusedOrReadWithinWhatWasReserved() throws Exception {
        Random random = new Random(Long.getLong("fuzz.seed", 1));
        int files = 300;
        int refused = 0;
        for (int file = 0; file < files; file++) {
            Forgery forgery = new Forgery(random.nextBoolean(), 1 << random.nextInt(21));
            for (int page = random.nextInt(8); page >= 0; page--) {
                if (random.nextInt(4) == 0) {
                    forgery.plain(1 << random.nextInt(20), 0);
                } else {
                    forgery.repeat(1 << random.nextInt(31), random.nextBoolean(), random.nextBoolean());
                }
            }
            try {
                read(forgery.toFile(1 << random.nextInt(7)), 16);
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("too large");
                refused++;
            }
        }
        assertThat(refused).isBetween(files / 10, files * 9 / 10);
    }

    @Test
    void csvFieldsThatExpandAreRefused() {
        assertThatThrownBy(() -> readCsv("\"[" + "1,".repeat(4_000_000) + "1]\"", new ArrayType(BIGINT)))
                .hasMessageContaining("is not a valid array");
        assertThatThrownBy(() -> readCsv("0".repeat(2000) + "9", DecimalType.createDecimalType(38)))
                .hasMessageContaining("is not a valid decimal");
    }

    private static void readCsv(String field, Type type) {
        byte[] bytes = field.getBytes(StandardCharsets.US_ASCII);
        new TextReader(
                        new CsvRows(
                                new CsvRecords("f", 1, bytes, bytes.length, true, new CsvDialect(',')), List.of("c")),
                        Conventions.PLAIN,
                        false)
                .nextPage(List.of(type));
    }

    private static void assertRefused(byte[] file, String reason) {
        assertThatThrownBy(() -> read(file, Long.MAX_VALUE))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(reason);
    }

    /** Returns the number of rows. */
    private static long read(byte[] bytes, long batchesMax) throws Exception {
        ForeignParquet.Bytes file = (at, into) -> into.put(bytes, Math.toIntExact(at), into.remaining());
        ForeignParquet.Group first = ForeignParquet.with("f", bytes.length, file, ForeignParquet::rowGroups)
                .getFirst();
        ForeignParquet.Inspected group =
                ForeignParquet.withGroup("f", bytes.length, file, first, ForeignParquet::inspect);
        long rows = 0;
        try (ParquetReader reader = group.open().call()) {
            for (long batch = 0; batch < batchesMax && reader.nextPage() instanceof SourcePage page; batch++) {
                assertThat(page.getPage().getSizeInBytes()).isLessThanOrEqualTo(group.bytes());
                rows += page.getPositionCount();
            }
        }
        return rows;
    }
}
