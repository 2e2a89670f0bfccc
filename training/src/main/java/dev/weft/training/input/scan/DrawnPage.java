package dev.weft.training.input.scan;

import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.order.IdRange;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A page of a draw's query, with what the draw has to know of each row.
 *
 * @param rows without a column that marks the held-out ones
 * @param usable the rows that have a label, in order. The other arrays have an element for each of them
 * @param places the hashes that decide a row's segment and rank: its content, or its id's if the model is drawn by that
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record DrawnPage(RowPage rows, int[] usable, double[] labels, long[] contents, long[] places, Lot[] lots) {
    /** It is not thread-safe. */
    static final class Reader {
        final List<SourceColumn> columns;
        final ExampleReader examples;
        private final SourceScan.Split split;
        private final int id;
        private final boolean byId;
        private final Optional<HoldoutSides> share;

        Reader(SourceScan.Draw draw, List<SourceColumn> read) {
            Encoding encoding = draw.encoding();
            split = draw.split();
            columns = split == SourceScan.Split.BY_COLUMN ? read.subList(0, read.size() - 1) : read;
            examples = new ExampleReader(encoding, columns);
            byId = encoding.isDrawnById();
            id = encoding.id()
                    .map(named -> SourceColumn.positionOf(named.column(), columns))
                    .orElse(-1);
            share = encoding.holdout().map(holdout -> new HoldoutSides(holdout, encoding.exactHashes(), id, columns));
        }

        DrawnPage read(RowPage page) {
            RowPage rows = split == SourceScan.Split.BY_COLUMN ? page.withoutLastColumn() : page;
            long[] contents = RowHashes.ofEach(rows);
            long[] places = byId ? idsOf(rows) : contents;
            int[] usable = new int[rows.size()];
            double[] labels = new double[rows.size()];
            Lot[] lots = new Lot[rows.size()];
            int count = 0;
            for (int row = 0; row < usable.length; row++) {
                double label = examples.label(rows, row);
                if (Double.isFinite(label)) {
                    Lot.Side side = sideOf(page, row);
                    long content = contents[row];
                    lots[count] = new Lot(
                            examples.classOf(label),
                            side == Lot.Side.HELD_OUT ? 1 : examples.ownWeight(rows, row, label),
                            side,
                            side == Lot.Side.BY_COPY ? share.orElseThrow().sideHash(rows, row, content) : content);
                    places[count] = places[row];
                    contents[count] = content;
                    labels[count] = label;
                    usable[count++] = row;
                }
            }
            return new DrawnPage(rows, Arrays.copyOf(usable, count), labels, contents, places, lots);
        }

        long[] idsOf(RowPage rows) {
            return IdRange.hashesOf(rows, id);
        }

        private Lot.Side sideOf(RowPage page, int row) {
            if (share.isPresent()) {
                return share.get().sideOf(page, row);
            }
            return split == SourceScan.Split.ALL || isMarked(page, row) ? Lot.Side.HELD_OUT : Lot.Side.TRAINED;
        }

        /** @param page as it was read */
        boolean isMarked(RowPage page, int row) {
            return split == SourceScan.Split.BY_COLUMN
                    && page.columns().getLast().number(row) == 1;
        }
    }

    /** Hands on some of the usable rows, each as its first copy. */
    void handOn(IntPredicate chosen, HeldOutUse.Lane lane) {
        int[] handed = IntStream.range(0, usable.length).filter(chosen).toArray();
        if (handed.length > 0) {
            lane.add(
                    rows,
                    Arrays.stream(handed).map(at -> usable[at]).toArray(),
                    Arrays.stream(handed).mapToLong(at -> places[at]).toArray());
        }
    }
}
