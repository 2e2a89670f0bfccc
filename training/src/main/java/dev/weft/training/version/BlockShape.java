package dev.weft.training.version;

import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.List;

/** The size of the blocks that a version is stored in. Those at a matrix's last row or column may be smaller. */
public record BlockShape(int rows, int cols) {
    public long bytes() {
        return (long) rows * cols * Float.BYTES;
    }

    /** The rows of each of a tile's bands of blocks that overlaps {@code wanted}. */
    public List<Span> bands(Rect tile, Rect wanted) {
        return cut(tile.rows(), wanted.rows(), rows);
    }

    /** The columns of each of a band's blocks that overlaps {@code wanted}. */
    public List<Span> columns(Rect tile, Rect wanted) {
        return cut(tile.cols(), wanted.cols(), cols);
    }

    private static List<Span> cut(Span whole, Span wanted, int size) {
        List<Span> pieces = new ArrayList<>();
        long start = Math.max(whole.from(), wanted.from() / size * size);
        for (long from = start; from < Math.min(whole.to(), wanted.to()); from += size) {
            pieces.add(new Span((int) from, (int) Math.min(whole.to(), from + size)));
        }
        return pieces;
    }
}
