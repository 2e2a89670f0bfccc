package dev.weft.sql.io.unload;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarbinaryType.VARBINARY;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.weft.sql.spi.statement.ResultRows;
import io.trino.spi.Page;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * A row of an encoded result, which carries some bytes of a <i>piece</i>. A piece is a whole file with some of the query's rows.
 * Unless the query orders its rows, the fragments of all pieces may arrive in any order.
 *
 * @param rows how many the whole piece has
 * @param size of the whole piece, in bytes
 * @param zonesLost the columns whose time zones the piece could not keep
 * @param unmarkedTexts the piece's guesses for {@link UnmarkedTexts}
 * @param durations the columns of Parquet whose texts are intervals of days to seconds, which the Python package converts back
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"piece", "rows", "size", "zonesLost", "unmarkedTexts", "offset", "bytes", "durations"})
@SuppressWarnings("ArrayRecordComponent") // Fragments are never compared.
public record Fragment(
        String piece,
        long rows,
        long size,
        List<String> zonesLost,
        Map<String, Long> unmarkedTexts,
        long offset,
        @JsonDeserialize(converter = FromBase64.class) byte[] bytes,
        List<String> durations) {
    /** A page of this size passes through the smallest node's exchanges. */
    static final int BYTES_MAX = 1 << 20;

    private static final List<Type> TYPES = List.of(
            VARCHAR,
            BIGINT,
            BIGINT,
            new ArrayType(VARCHAR),
            new MapType(VARCHAR, BIGINT, new TypeOperators()),
            BIGINT,
            VARBINARY,
            new ArrayType(VARCHAR));
    static final Descriptor COLUMNS = Descriptor.descriptor(
            List.of("piece", "rows", "size", "zones_lost", "unmarked_texts", "offset", "bytes", "durations"), TYPES);

    /** The JDK decodes with vector instructions, and Jackson a byte at a time. */
    static final class FromBase64 extends StdConverter<String, byte[]> {
        @Override
        public byte[] convert(String text) {
            return Base64.getDecoder().decode(text);
        }
    }

    Page toPage() {
        return ResultRows.toPage(
                TYPES, List.of(List.of(piece, rows, size, zonesLost, unmarkedTexts, offset, bytes, durations)));
    }
}
