package dev.weft.server.unload;

import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.text.CsvCutter;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.LineCutter;
import io.trino.spi.type.ArrayType;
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
    private static final String HUGE_JSON = "[" + "1,".repeat(2_200_000) + "1]";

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
                ? new CsvCutter("file", input, new CsvDialect(','), Uploads.PIECE_BYTES_MAX)
                : new LineCutter("file", input, Uploads.PIECE_BYTES_MAX);
        assertThat(cutter.next()).isPresent();
    }

    @Test
    void anArrayWithTooManyElementsForTextIsRefused() throws IOException {
        var sink = new TextSink(OutputStream.nullOutputStream(), List.of("x"), List.of(new ArrayType(INTEGER)), true);
        assertThatThrownBy(() -> sink.write(List.of(Collections.nCopies(1_100_000, "1"))))
                .hasMessageContaining("elements");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJsonValueThatALoadWouldRefuseIsRefused(boolean csv) throws IOException {
        var sink = new TextSink(OutputStream.nullOutputStream(), List.of("x"), List.of(ResultTypes.JSON), csv);
        assertThatThrownBy(() -> sink.write(List.of(HUGE_JSON))).hasMessageContaining("unload to Parquet");
    }

    /** Parquet holds a JSON value as text, which a new table takes whatever its size. */
    @Test
    void parquetTakesSuchAValue() throws IOException {
        var file = new ByteArrayOutputStream();
        var sink = new ParquetSink(file, List.of("x"), List.of(ResultTypes.JSON));
        sink.write(List.of(HUGE_JSON));
        sink.finish();
        assertThat(file.toString(ISO_8859_1)).endsWith("PAR1");
    }
}
