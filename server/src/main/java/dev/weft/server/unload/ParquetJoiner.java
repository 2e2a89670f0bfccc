package dev.weft.server.unload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.io.CountingOutputStream;
import com.google.common.io.LittleEndianDataOutputStream;
import io.airlift.slice.Slices;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Copies the pieces' row groups as they are, and ends with one footer for them all. */
final class ParquetJoiner implements PieceJoiner {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    private final CountingOutputStream out;

    private final FooterEntries groups = new FooterEntries();

    private FileMetaData footer = new FileMetaData();
    private long rows;

    ParquetJoiner(OutputStream out) {
        this.out = new CountingOutputStream(out);
    }

    @Override
    public void add(byte[] piece) throws IOException {
        if (out.getCount() == 0) {
            out.write(MAGIC);
        }
        int footerEnd = piece.length - Integer.BYTES - MAGIC.length;
        int footerStart = footerEnd - Slices.wrappedBuffer(piece).getInt(footerEnd);
        footer = Util.readFileMetaData(new ByteArrayInputStream(piece, footerStart, footerEnd - footerStart));
        for (RowGroup group : requireNonNull(footer.getRow_groups())) {
            move(group, out.getCount() - MAGIC.length);
            groups.append(group);
        }
        rows += footer.getNum_rows();
        out.write(piece, MAGIC.length, footerStart - MAGIC.length);
    }

    @Override
    public void finish() throws IOException {
        long footerStart = out.getCount();
        try (groups) {
            Util.writeFileMetaData(footer.setNum_rows(rows).setRow_groups(groups), out);
        }
        new LittleEndianDataOutputStream(out).writeInt(Math.toIntExact(out.getCount() - footerStart));
        out.write(MAGIC);
        out.close();
    }

    /** The pieces have neither page indexes nor Bloom filters, so these are all their offsets. */
    private static void move(RowGroup group, long distance) {
        if (group.isSetFile_offset()) {
            group.setFile_offset(group.getFile_offset() + distance);
        }
        for (ColumnChunk chunk : requireNonNull(group.getColumns())) {
            ColumnMetaData column = requireNonNull(chunk.getMeta_data());
            column.setData_page_offset(column.getData_page_offset() + distance);
            if (column.isSetDictionary_page_offset()) {
                column.setDictionary_page_offset(column.getDictionary_page_offset() + distance);
            }
        }
    }
}
