package dev.weft.training.input.scan;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads rows as training examples. It is not thread-safe. */
public final class ExampleReader {
    private final ExampleWriter examples;
    private final Optional<LabelEncoder> labels;
    private final boolean classified;
    private final int idColumn;

    ExampleReader(Encoding encoding, List<SourceColumn> columns) {
        examples = new ExampleWriter(encoding, columns);
        labels = encoding.target().map(target -> new LabelEncoder(target, columns));
        classified = encoding.target().orElse(null) instanceof PredictionTarget.Classes;
        idColumn = encoding.id()
                .map(id -> SourceColumn.positionOf(id.column(), columns))
                .orElse(-1);
    }

    /** The rows that count at all, with or without a label. */
    int[] rowsWithWeight(RowPage rowPage) {
        return IntStream.range(0, rowPage.size())
                .filter(row -> !examples.isWeightless(rowPage, row))
                .toArray();
    }

    /** The position of a label's class, or 0. */
    int classOf(double label) {
        return classified ? (int) label : 0;
    }

    float ownWeight(RowPage rowPage, int row, double label) {
        return examples.ownWeight(rowPage, row, label);
    }

    /** Counts the keys of the first so many of some rows. */
    void countKeys(RowPage rowPage, int[] rows, int count, KeyCounts counts) {
        for (int input = 0; input < counts.counters().length; input++) {
            if (counts.counts(input)) {
                LongStream.Builder keys = LongStream.builder();
                for (int index = 0; index < count; index++) {
                    examples.keysOf(input, rowPage, rows[index], keys);
                }
                counts.add(input, keys.build().toArray());
            }
        }
    }

    void write(SourceScan.Payload payload, RowPage rowPage, int row, ByteSink out) {
        switch (payload) {
            case EXAMPLE -> examples.write(rowPage, row, label(rowPage, row), out);
            case ID -> {
                Cells ids = rowPage.column(idColumn);
                out.put(ids.isNull(row) ? new byte[1] : ("\1" + ids.text(row)).getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    /** A row of weight 0 has none, whatever stands in its column. */
    double label(RowPage rowPage, int row) {
        if (examples.isWeightless(rowPage, row)) {
            return Double.NaN;
        }
        return labels.isPresent() ? labels.get().encode(rowPage, row) : 0;
    }
}
