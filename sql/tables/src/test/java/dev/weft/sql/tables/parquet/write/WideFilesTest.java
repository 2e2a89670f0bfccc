package dev.weft.sql.tables.parquet.write;

import static io.trino.spi.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.tables.parquet.FileColumn;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many columns that compress well make little data, and a large footer. */
final class WideFilesTest {
    @Test
    void aFileIsEndedWhileItsFooterCanBeRead() throws IOException {
        List<FileColumn> columns = IntStream.range(0, 100)
                .mapToObj(number -> new FileColumn("note" + number, VARCHAR))
                .toList();
        String note = "x".repeat(1000);
        Block[] blocks = new Block[columns.size()];
        Arrays.fill(blocks, RunLengthEncodedBlock.create(VARCHAR, Slices.utf8Slice(note), 1));
        var out = new ByteArrayOutputStream();
        // Each row is a group of its own, as 131,072 rows that are mostly NULL would be.
        Encoder encoder = new GeneralEncoder(columns, 1, out);

        int rows = 0;
        for (; !encoder.isFull(); rows++) {
            assertThat(rows).as("row groups").isLessThan(100);
            encoder.write(new Page(blocks));
        }
        encoder.finish();

        assertThat(out.size() - encoder.chunks() * 300)
                .as("footer, which Trino would refuse")
                .isGreaterThan(15 << 20);
        List<Object> notes = new ArrayList<>();
        new StoredBytes(out.toByteArray())
                .scan(
                        0,
                        out.size(),
                        columns.subList(0, 1),
                        page -> notes.add(VARCHAR.getObjectValue(page.getBlock(0), 0)));
        assertThat(notes).hasSize(rows).containsOnly(note);
    }
}
