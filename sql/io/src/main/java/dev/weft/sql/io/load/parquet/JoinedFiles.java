package dev.weft.sql.io.load.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * Finds files that were joined end to end. The last one's footer counts its offsets from its own start, so it leaves at least as many
 * bytes before it unexplained as the earlier files have. The seam lies within that many bytes of the beginning. Most sound files leave
 * none, and cost no read.
 */
final class JoinedFiles {
    private static final String MAGIC = "PAR1";
    private static final String SEAM = MAGIC + MAGIC;
    private static final int WINDOW_BYTES = 1 << 20;

    /** No file is shorter: it has the magic twice, a footer, and that footer's length. */
    private static final int FILE_BYTES_MIN = 24;

    private JoinedFiles() {}

    static void refuse(SizeInspection file, List<RowGroup> groups, long footerStart) throws IOException {
        long unexplained = footerStart - MAGIC.length();
        for (int index = groups.size() - 1; index >= 0 && unexplained >= FILE_BYTES_MIN; index--) {
            RowGroup group = groups.get(index);
            if (group.getNum_rows() != 0) {
                unexplained = Math.min(unexplained, footerStart - endOf(group));
            }
        }
        int overlap = Integer.BYTES + SEAM.length();
        for (long end = unexplained + MAGIC.length(); end > FILE_BYTES_MIN; end -= WINDOW_BYTES) {
            long start = Math.max(0, end - WINDOW_BYTES - overlap);
            ByteBuffer window = file.read(start, (int) (end - start));
            String bytes = ISO_8859_1.decode(window.duplicate()).toString();
            for (int at = bytes.indexOf(SEAM, Integer.BYTES); at >= 0; at = bytes.indexOf(SEAM, at + 1)) {
                // A value may have those letters, but hardly after the length of a footer that would fit there.
                int footerBytes = window.getInt(at - Integer.BYTES);
                if (footerBytes > 0 && footerBytes < start + at) {
                    throw new Refusal(
                            "it holds several files of Parquet; give them one by one instead of joining them");
                }
            }
        }
    }

    /** Where the last of a row group's pages, indexes and filters ends. What the footer does not name counts as zero. */
    private static long endOf(RowGroup group) {
        long end = Math.max(0, ForeignParquet.extent(group).end());
        for (ColumnChunk column : requireNonNull(group.getColumns())) {
            ColumnMetaData chunk = requireNonNull(column.getMeta_data());
            end = Math.max(end, chunk.getBloom_filter_offset() + chunk.getBloom_filter_length());
            end = Math.max(end, column.getColumn_index_offset() + column.getColumn_index_length());
            end = Math.max(end, column.getOffset_index_offset() + column.getOffset_index_length());
        }
        return end;
    }
}
