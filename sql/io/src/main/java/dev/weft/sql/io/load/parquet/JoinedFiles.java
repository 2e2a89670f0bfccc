package dev.weft.sql.io.load.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weft.sql.io.load.parquet.ForeignParquet.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Finds files that were joined end to end. The last one's footer counts its offsets from the start, so where their pages have equal sizes
 * it describes the first file alone, and the seam lies between those pages and that footer.
 */
final class JoinedFiles {
    private static final String SEAM = "PAR1PAR1";
    private static final int WINDOW_BYTES = 1 << 20;

    private JoinedFiles() {}

    /** @param gap from the end of the pages to the footer, where a sound file has only indexes, filters and padding */
    static void refuseSeamIn(SizeInspection file, Extent gap) throws IOException {
        int overlap = Integer.BYTES + SEAM.length();
        for (long start = gap.start(); start + overlap <= gap.end(); start += WINDOW_BYTES) {
            ByteBuffer window = file.read(start, (int) Math.min(WINDOW_BYTES + overlap, gap.end() - start));
            String bytes = ISO_8859_1.decode(window.duplicate()).toString();
            for (int at = bytes.indexOf(SEAM, Integer.BYTES); at >= 0; at = bytes.indexOf(SEAM, at + 1)) {
                // An index may quote those letters from a value, but not after the length of a footer that would fit
                // there.
                int footerBytes = window.getInt(at - Integer.BYTES);
                if (footerBytes > 0 && footerBytes <= start + at - gap.start()) {
                    throw new Refusal(
                            "it holds several files of Parquet; give them one by one instead of joining them");
                }
            }
        }
    }
}
