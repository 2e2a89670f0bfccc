package dev.weft.server.unload;

import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.text.CsvCutter;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.LineCutter;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.Type;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unload refuses what is beyond the limits of a load. */
final class RowSinkTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecordOfTextIsRefusedOnceItIsTooLongToLoad(boolean csv) throws IOException {
        String longest = "é".repeat(Uploads.PIECE_BYTES_MAX / 2 - 8);
        var file = new ByteArrayOutputStream();
        var sink = new TextSink(file, List.of("x"), List.of(VARCHAR), csv);
        sink.write(List.of(longest));
        assertThatThrownBy(() -> sink.write(List.of(longest + "é".repeat(8)))).hasMessageContaining("8 MB");
        sink.finish();

        var input = new ByteArrayInputStream(file.toByteArray());
        var cutter = csv
                ? new CsvCutter("file", input, new CsvDialect(',', ""), Uploads.PIECE_BYTES_MAX)
                : new LineCutter("file", input, Uploads.PIECE_BYTES_MAX);
        assertThat(cutter.next()).isPresent();
    }

    @Test
    void anArrayWithTooManyElementsForTextIsRefused() throws IOException {
        var sink = new TextSink(OutputStream.nullOutputStream(), List.of("x"), List.of(new ArrayType(INTEGER)), true);
        assertThatThrownBy(() -> sink.write(List.of(Collections.nCopies(1_100_000, "1"))))
                .hasMessageContaining("elements");
    }

    /** A cast to JSON makes such a value of a row whose fields have no names. */
    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet"})
    void aJsonValueThatALoadWouldRefuseIsRefused(String format) throws IOException {
        OutputStream out = OutputStream.nullOutputStream();
        List<Type> types = List.of(ResultTypes.JSON);
        RowSink sink = format.equals("parquet")
                ? new ParquetSink(out, List.of("x"), types)
                : new TextSink(out, List.of("x"), types, format.equals("csv"));
        sink.write(List.of("{\"a\":1,\"b\":2}"));
        assertThatThrownBy(() -> sink.write(List.of("{\"\":1,\"\":2}"))).hasMessageContaining("key twice");
    }
}
