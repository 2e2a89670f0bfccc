package dev.weft.acceptance.lake;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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

    /** The numbers that Iceberg gives to the columns of a file of deleted positions. */
    private static final int DELETED_PATH = 2_147_483_546;

    private static final int DELETED_POSITION = 2_147_483_545;

    /** A column's only page, whose checksum is of other bytes than it holds if it is damaged. */
    private record Page(SchemaElement column, byte[] summed, byte[] stored) {
        ColumnChunk appendTo(ByteArrayOutputStream file) throws IOException {
            int start = file.size();
            var checksum = new CRC32();
            checksum.update(summed);
            Util.writePageHeader(
                    new PageHeader(PageType.DATA_PAGE, stored.length, stored.length)
                            .setCrc((int) checksum.getValue())
                            .setData_page_header(new DataPageHeader(1, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                    file);
            file.write(stored);
            int size = file.size() - start;
            return new ColumnChunk(start)
                    .setMeta_data(new ColumnMetaData(
                            column.getType(),
                            List.of(Encoding.PLAIN),
                            List.of(column.getName()),
                            CompressionCodec.UNCOMPRESSED,
                            1,
                            size,
                            size,
                            start));
        }
    }

    private final String complaint;

    DamagedParquet(String complaint) {
        this.complaint = complaint;
    }

    /** An undamaged file, whose value is 1000. */
    public static byte[] sound() throws IOException {
        return file(column(Type.INT32), littleEndian(1000), littleEndian(1000));
    }

    /** An Iceberg file of a given length that deletes a data file's first row, or its second if a bit has flipped. */
    static byte[] deletion(String dataFile, boolean isFlipped, int length) throws IOException {
        byte[] name = dataFile.getBytes(UTF_8);
        byte[] path = ByteBuffer.allocate(Integer.BYTES + name.length)
                .put(littleEndian(name.length))
                .put(name)
                .array();
        byte[] position = Arrays.copyOf(littleEndian(isFlipped ? 1 : 0), Long.BYTES);
        List<Page> pages = List.of(
                new Page(
                        column(Type.BYTE_ARRAY)
                                .setConverted_type(ConvertedType.UTF8)
                                .setName("file_path")
                                .setField_id(DELETED_PATH),
                        path,
                        path),
                new Page(
                        column(Type.INT64).setName("pos").setField_id(DELETED_POSITION),
                        new byte[Long.BYTES],
                        position));
        return file(length - file(0, pages).length, pages);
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
        return file(0, List.of(new Page(column, summed, stored)));
    }

    /** @param gap how many unused bytes come before the footer */
    private static byte[] file(int gap, List<Page> pages) throws IOException {
        byte[] magic = "PAR1".getBytes(US_ASCII);
        var file = new ByteArrayOutputStream();
        file.write(magic);
        List<SchemaElement> schema =
                new ArrayList<>(List.of(new SchemaElement("schema").setNum_children(pages.size())));
        List<ColumnChunk> chunks = new ArrayList<>();
        for (Page page : pages) {
            schema.add(page.column());
            chunks.add(page.appendTo(file));
        }
        var rows = new RowGroup(chunks, file.size() - magic.length, 1);
        file.write(new byte[gap]);
        int footerStart = file.size();
        Util.writeFileMetaData(new FileMetaData(1, schema, 1, List.of(rows)), file);
        file.write(littleEndian(file.size() - footerStart));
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
