package dev.weft.acceptance.lake;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Parquet files with one value in the column {@code v}, in a page with a checksum. */
public enum DamagedParquet {
    FLIPPED_BIT("does not match its checksum"),
    TEXT_IN_LATIN_1("text that is not UTF-8"),
    DECIMAL_TOO_WIDE("too many digits for decimal(5,2)");

    private final String complaint;

    DamagedParquet(String complaint) {
        this.complaint = complaint;
    }

    /** An undamaged file, whose value is 1000. */
    public static byte[] sound() throws IOException {
        return file(column(Type.INT32), littleEndian(1000), littleEndian(1000));
    }

    public String complaint() {
        return complaint;
    }

    public byte[] bytes() throws IOException {
        byte[] latin = {4, 0, 0, 0, 'c', 'a', 'f', (byte) 0xe9};
        return switch (this) {
            case FLIPPED_BIT -> file(column(Type.INT32), littleEndian(1000), littleEndian(1000 ^ 1 << 20));
            case TEXT_IN_LATIN_1 -> file(column(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8), latin, latin);
            case DECIMAL_TOO_WIDE ->
                file(
                        column(Type.INT32)
                                .setConverted_type(ConvertedType.DECIMAL)
                                .setPrecision(5)
                                .setScale(2),
                        littleEndian(12_345_678),
                        littleEndian(12_345_678));
        };
    }

    private static SchemaElement column(Type type) {
        return new SchemaElement("v").setType(type).setRepetition_type(FieldRepetitionType.REQUIRED);
    }

    private static byte[] file(SchemaElement column, byte[] summed, byte[] stored) throws IOException {
        byte[] magic = "PAR1".getBytes(US_ASCII);
        var checksum = new CRC32();
        checksum.update(summed);
        var file = new ByteArrayOutputStream();
        file.write(magic);
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, stored.length, stored.length)
                        .setCrc((int) checksum.getValue())
                        .setData_page_header(new DataPageHeader(1, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                file);
        file.write(stored);
        int size = file.size() - magic.length;
        var chunk = new ColumnChunk(magic.length)
                .setMeta_data(new ColumnMetaData(
                        column.getType(),
                        List.of(Encoding.PLAIN),
                        List.of("v"),
                        CompressionCodec.UNCOMPRESSED,
                        1,
                        size,
                        size,
                        magic.length));
        List<SchemaElement> schema = List.of(new SchemaElement("schema").setNum_children(1), column);
        Util.writeFileMetaData(new FileMetaData(1, schema, 1, List.of(new RowGroup(List.of(chunk), size, 1))), file);
        file.write(littleEndian(file.size() - size - magic.length));
        file.write(magic);
        return file.toByteArray();
    }

    private static byte[] littleEndian(int value) {
        return ByteBuffer.allocate(Integer.BYTES)
                .order(LITTLE_ENDIAN)
                .putInt(value)
                .array();
    }
}
