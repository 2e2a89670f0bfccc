package dev.weft.sql.io.load;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;
import static org.apache.parquet.format.FieldRepetitionType.REQUIRED;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Builds a small, well-formed Parquet file that stands for a great deal: one column of texts, or of lists of them. */
final class Forgery {
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    private final boolean lists;
    private final ByteArrayOutputStream pages = new ByteArrayOutputStream();
    private long values;
    private long rows;

    /** Its dictionary has an empty text, and one of the given length. */
    Forgery(boolean lists, int longTextBytes) {
        this.lists = lists;
        byte[] entries = ByteBuffer.allocate(2 * Integer.BYTES + longTextBytes)
                .order(LITTLE_ENDIAN)
                .putInt(0)
                .putInt(longTextBytes)
                .array();
        add(
                new PageHeader(PageType.DICTIONARY_PAGE, entries.length, 0)
                        .setDictionary_page_header(new DictionaryPageHeader(2, Encoding.PLAIN)),
                entries);
    }

    /** Adds a page of equal values from the dictionary. They are rows of their own, or else make the last list longer. */
    Forgery repeat(int count, boolean longText, boolean sameRow) {
        var body = new ByteArrayOutputStream();
        boolean beginRows = !lists || !sameRow || rows == 0;
        if (lists) {
            levels(body, count, beginRows ? 0 : 1);
            levels(body, count, 1);
        }
        body.write(1);
        run(body, count, longText ? 1 : 0);
        rows += beginRows ? count : 0;
        return data(count, Encoding.RLE_DICTIONARY, body.toByteArray(), body.size());
    }

    /** Adds a row that is not from the dictionary, so that the reader must copy the entries for the others. */
    Forgery plain(int textBytes, int claimedExtraBytes) {
        var body = new ByteArrayOutputStream();
        if (lists) {
            levels(body, 1, 0);
            levels(body, 1, 1);
        }
        body.writeBytes(littleEndian(textBytes));
        body.writeBytes(new byte[textBytes]);
        rows++;
        return data(1, Encoding.PLAIN, body.toByteArray(), body.size() + claimedExtraBytes);
    }

    /** @param columns how many claim the same pages as theirs */
    byte[] toFile(int columns) {
        List<SchemaElement> schema = new ArrayList<>(List.of(new SchemaElement("root").setNum_children(columns)));
        List<ColumnChunk> chunks = new ArrayList<>();
        for (int column = 0; column < columns; column++) {
            String name = "c" + column;
            if (lists) {
                schema.add(group(name).setConverted_type(ConvertedType.LIST));
                schema.add(group("list").setRepetition_type(REPEATED));
            }
            schema.add(text(lists ? "element" : name));
            chunks.add(new ColumnChunk(MAGIC.length)
                    .setMeta_data(new ColumnMetaData(
                            Type.BYTE_ARRAY,
                            List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY, Encoding.RLE),
                            lists ? List.of(name, "list", "element") : List.of(name),
                            CompressionCodec.GZIP,
                            values,
                            pages.size(),
                            pages.size(),
                            MAGIC.length)));
        }
        return file(
                pages.toByteArray(),
                new FileMetaData(1, schema, rows, List.of(new RowGroup(chunks, pages.size(), rows))));
    }

    static SchemaElement group(String name) {
        return new SchemaElement(name).setRepetition_type(REQUIRED).setNum_children(1);
    }

    static SchemaElement text(String name) {
        return new SchemaElement(name).setRepetition_type(REQUIRED).setType(Type.BYTE_ARRAY);
    }

    static byte[] file(byte[] pages, FileMetaData footer) {
        var file = new ByteArrayOutputStream();
        file.writeBytes(MAGIC);
        file.writeBytes(pages);
        try {
            Util.writeFileMetaData(footer, file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        file.writeBytes(littleEndian(file.size() - MAGIC.length - pages.length));
        file.writeBytes(MAGIC);
        return file.toByteArray();
    }

    private Forgery data(int count, Encoding encoding, byte[] body, int claimedBytes) {
        values += count;
        add(
                new PageHeader(PageType.DATA_PAGE, claimedBytes, 0)
                        .setData_page_header(new DataPageHeader(count, encoding, Encoding.RLE, Encoding.RLE)),
                body);
        return this;
    }

    private void add(PageHeader header, byte[] body) {
        try {
            var compressed = new ByteArrayOutputStream();
            try (var gzip = new GZIPOutputStream(compressed)) {
                gzip.write(body);
            }
            Util.writePageHeader(header.setCompressed_page_size(compressed.size()), pages);
            compressed.writeTo(pages);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void levels(ByteArrayOutputStream page, int count, int level) {
        var levels = new ByteArrayOutputStream();
        run(levels, count, level);
        page.writeBytes(littleEndian(levels.size()));
        page.writeBytes(levels.toByteArray());
    }

    private static void run(ByteArrayOutputStream out, int count, int value) {
        long header = 2L * count;
        for (; header >= 0x80; header >>= 7) {
            out.write((int) header | 0x80);
        }
        out.write((int) header);
        out.write(value);
    }

    private static byte[] littleEndian(int number) {
        return ByteBuffer.allocate(Integer.BYTES)
                .order(LITTLE_ENDIAN)
                .putInt(number)
                .array();
    }
}
