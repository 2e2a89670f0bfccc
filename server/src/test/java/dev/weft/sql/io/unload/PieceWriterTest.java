package dev.weft.sql.io.unload;

import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.TypeUtils.writeNativeValue;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static io.trino.type.JsonType.JSON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.io.load.Uploads;
import dev.weft.sql.io.load.text.CsvCutter;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.JsonRows;
import dev.weft.sql.io.load.text.LineCutter;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.Type;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An unload refuses what is beyond the limits of a load. The test is in this module because it needs the engine's type JSON. */
final class PieceWriterTest {
    private static final Slice HUGE_JSON = Slices.utf8Slice("[" + "1,".repeat(2_200_000) + "1]");

    @ParameterizedTest
    @EnumSource(names = {"CSV", "JSONL"})
    void aRecordOfTextIsRefusedOnceItIsTooLongToLoad(FileFormat format) throws IOException {
        String longest = "é".repeat(Uploads.PIECE_BYTES_MAX / 2 - 8);
        assertThatThrownBy(() -> write(format, VARCHAR, Slices.utf8Slice(longest + "é".repeat(8))))
                .hasMessageContaining("8 MB");

        var input = write(format, VARCHAR, Slices.utf8Slice(longest)).getInput();
        var cutter = format == FileFormat.CSV
                ? new CsvCutter("file", input, new CsvDialect(','), Uploads.PIECE_BYTES_MAX)
                : new LineCutter("file", input, Uploads.PIECE_BYTES_MAX);
        assertThat(cutter.next()).isPresent();
    }

    @Test
    void anArrayWithTooManyElementsForTextIsRefused() {
        assertThatThrownBy(() -> write(
                        FileFormat.CSV, new ArrayType(INTEGER), RunLengthEncodedBlock.create(INTEGER, 1L, 1_100_000)))
                .hasMessageContaining("elements");
    }

    @ParameterizedTest
    @EnumSource(names = {"CSV", "JSONL"})
    void aJsonValueThatALoadWouldRefuseIsRefused(FileFormat format) {
        assertThatThrownBy(() -> write(format, JSON, HUGE_JSON)).hasMessageContaining("unload to Parquet");
    }

    /** Parquet holds a JSON value as text, which a new table takes whatever its size. */
    @Test
    void parquetTakesSuchAValue() throws IOException {
        assertThat(write(FileFormat.PARQUET, JSON, HUGE_JSON).toStringAscii()).endsWith("PAR1");
    }

    @Test
    void aRowOfParquetIsRefusedOnceItIsTooLargeToLoad() {
        assertThatThrownBy(() -> write(
                        FileFormat.PARQUET,
                        new ArrayType(BOOLEAN),
                        RunLengthEncodedBlock.create(BOOLEAN, true, 12_000_000)))
                .hasMessageContaining("a load would refuse the file");
    }

    @Test
    void namesThatALoadWouldRefuseAreRefused() {
        List<String> many = IntStream.rangeClosed(0, JsonRows.KEYS_MAX)
                .mapToObj(column -> "c" + column)
                .toList();
        assertThatThrownBy(
                        () -> FileTypes.checkColumns(FileFormat.JSONL, many, Collections.nCopies(many.size(), INTEGER)))
                .hasMessageContaining("at most 2000 keys");
        assertThatThrownBy(() -> FileTypes.checkColumns(FileFormat.CSV, List.of("a", " a"), List.of(INTEGER, INTEGER)))
                .hasMessageContaining("a name of its own");
    }

    private static Slice write(FileFormat format, Type type, Object value) throws IOException {
        PieceWriter piece = new EncodeRows.Handle(format, List.of("x"), List.of(type)).newPiece();
        piece.write(new Page(writeNativeValue(type, value)), 0);
        return piece.finish();
    }
}
