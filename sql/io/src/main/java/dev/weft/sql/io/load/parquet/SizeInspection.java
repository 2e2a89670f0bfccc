package dev.weft.sql.io.load.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trino.parquet.ParquetDataSourceId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;

/**
 * Checks the sizes that a file claims, before Trino's reader allocates them. Otherwise a file of a few hundred bytes
 * could ask for gigabytes. This checks the schema, {@link FooterReader} the footer, and {@link ChunkInspection} the pages.
 */
record SizeInspection(ParquetDataSourceId name, long size, ForeignParquet.Bytes bytes) {
    private static final String ENCRYPTED = "it is encrypted, which Weft cannot read";
    private static final int TRAILER_BYTES = 8;
    private static final int DEPTH_MAX = 64;
    private static final int FIELDS_MAX = 20_000;

    /** Where the footer lies. */
    ForeignParquet.Extent footer() throws IOException {
        require(size >= TRAILER_BYTES, "it is too short");
        ByteBuffer trailer = read(size - TRAILER_BYTES, TRAILER_BYTES);
        int length = trailer.getInt();
        if (trailer.equals(StandardCharsets.US_ASCII.encode("PARE"))) {
            throw new Refusal(ENCRYPTED);
        }
        require(trailer.equals(StandardCharsets.US_ASCII.encode("PAR1")), "it does not end like one");
        require(length >= 0 && length <= size - TRAILER_BYTES, "its footer is longer than the file");
        return new ForeignParquet.Extent(size - TRAILER_BYTES - length, size - TRAILER_BYTES);
    }

    static void checkIsReadable(FileMetaData footer) throws IOException {
        if (footer.isSetEncryption_algorithm()) {
            throw new Refusal(ENCRYPTED);
        }
        checkSchema(footer.getSchema());
    }

    /**
     * Refuses a schema that is too large or too deep. The footer lists the fields depth first; readers recurse over
     * them, and keep each one's whole path.
     */
    private static void checkSchema(List<SchemaElement> fields) throws IOException {
        require(fields.size() <= FIELDS_MAX, "it has over " + FIELDS_MAX + " fields");
        Deque<Integer> childrenLeft = new ArrayDeque<>();
        for (SchemaElement field : fields) {
            if (field.isSetLogicalType() && field.getLogicalType().getSetField() == null) {
                throw new Refusal("column " + field.getName()
                        + " has a type that Weft does not know; convert it where the file is written");
            }
            if (!childrenLeft.isEmpty()) {
                childrenLeft.push(childrenLeft.pop() - 1);
            }
            childrenLeft.push(Math.max(0, field.getNum_children()));
            require(childrenLeft.size() <= DEPTH_MAX, "its fields are nested too deeply");
            while (!childrenLeft.isEmpty() && childrenLeft.peek() == 0) {
                childrenLeft.pop();
            }
        }
    }

    ByteBuffer read(long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        bytes.read(position, buffer);
        return buffer.clear().order(LITTLE_ENDIAN);
    }

    static void require(boolean sound, String otherwise) throws IOException {
        if (!sound) {
            throw damaged(otherwise);
        }
    }

    static IOException damaged(String how) {
        return new DamageException(how);
    }
}
