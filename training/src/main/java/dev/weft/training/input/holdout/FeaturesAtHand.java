package dev.weft.training.input.holdout;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.DerivedCells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjDoubleConsumer;

/** A version's features among rows that may have been drawn under another definition. One that they lack, or have in another form, is NULL. */
record FeaturesAtHand(List<SourceColumn> columns, RowPage page) {
    static List<String> lacking(Encoding encoding, List<SourceColumn> drawn) {
        Map<String, Integer> readable = positionsOfReadable(encoding, drawn);
        return encoding.features().stream()
                .map(Feature::column)
                .filter(name -> !readable.containsKey(name))
                .toList();
    }

    private static Map<String, Integer> positionsOfReadable(Encoding encoding, List<SourceColumn> drawn) {
        Map<String, String> types = FittedTypes.of(encoding);
        Map<String, Integer> positions = new TreeMap<>(ColumnSpelling.ORDER);
        for (int position = 0; position < drawn.size(); position++) {
            SourceColumn column = drawn.get(position);
            if (FittedTypes.readsAs(column.type(), types.getOrDefault(column.name(), column.type()))) {
                positions.put(column.name(), position);
            }
        }
        return positions;
    }

    static FeaturesAtHand of(Encoding encoding, List<SourceColumn> drawn, RowPage rows) {
        Map<String, Integer> positions = positionsOfReadable(encoding, drawn);
        List<SourceColumn> columns = new ArrayList<>();
        List<Cells> cells = new ArrayList<>();
        for (Feature feature : encoding.features()) {
            Optional<Integer> position = Optional.ofNullable(positions.get(feature.column()));
            columns.add(position.map(drawn::get)
                    .orElse(new SourceColumn(feature.column(), "unknown", SourceColumn.Kind.UNSUPPORTED)));
            Cells found = position.map(rows::column).orElse(new Nulls());
            cells.add(
                    feature instanceof Feature.Vector vector
                            ? new OfOneLength(found, vector.elements().size())
                            : found);
        }
        return new FeaturesAtHand(columns, new RowPage(rows.size(), cells));
    }

    /** What is a vector to this version may be a series to the other, with any length in each row. */
    private record OfOneLength(Cells original, int elements) implements DerivedCells {
        @Override
        public boolean isNull(int row) {
            return original.isNull(row) || original.length(row) != elements;
        }

        @Override
        public int length(int row) {
            return elements;
        }

        @Override
        public void vector(int row, double[] into) {
            original.vector(row, into);
        }
    }

    private record Nulls() implements Cells {
        @Override
        public boolean isNull(int row) {
            return true;
        }

        @Override
        public double number(int row) {
            return Double.NaN;
        }

        @Override
        public String text(int row) {
            return "";
        }

        @Override
        public int length(int row) {
            return 0;
        }

        @Override
        public void vector(int row, double[] into) {}

        @Override
        public void terms(int row, ObjDoubleConsumer<String> consumer) {}

        @Override
        public long hash(int row) {
            return 0;
        }
    }
}
