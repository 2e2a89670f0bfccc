package dev.weft.training.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Rows as bytes, with their values as the source gave them. They are not encoded, so any version of the model can score
 * them, whatever it has learned about their keys since. Each row is preceded by the number of its copies.
 */
public record StoredRows(RowPage page, long[] copies) {
    /** What a column can be asked about one value, which is as much as is stored. */
    private record Value(
            long hash, List<TermId> termIds, double number, String text, double[] numbers, String[] terms) {}

    private record TermId(long id, double weight) {}

    private record Column(List<Value> values) implements Cells {
        @Override
        public boolean isNull(int row) {
            return values.get(row) == null;
        }

        @Override
        public double number(int row) {
            return values.get(row).number;
        }

        @Override
        public String text(int row) {
            return values.get(row).text;
        }

        @Override
        public int length(int row) {
            return values.get(row).numbers.length;
        }

        @Override
        public void vector(int row, double[] into) {
            System.arraycopy(values.get(row).numbers, 0, into, 0, into.length);
        }

        @Override
        public void terms(int row, ObjDoubleConsumer<String> consumer) {
            Value bag = values.get(row);
            for (int term = 0; term < bag.terms.length; term++) {
                consumer.accept(bag.terms[term], bag.numbers[term]);
            }
        }

        @Override
        public void termIds(int row, TermIds consumer) {
            values.get(row).termIds.forEach(term -> consumer.accept(term.id, term.weight));
        }

        @Override
        public long heapBytes(int row) {
            return isNull(row)
                    ? 0
                    : EncodingMemory.bytesFor(0, values.get(row).termIds.size());
        }

        @Override
        public long hash(int row) {
            return isNull(row) ? 0 : values.get(row).hash;
        }
    }

    /** One row, without the number of its copies. Terms are sorted, since equal maps can have their entries in any order. */
    public static byte[] write(List<SourceColumn> columns, RowPage page, int row) {
        try (var _ = EncodingMemory.reserve(EncodingMemory.ofRow(page.columns(), row))) {
            ByteArrayDataOutput out = ByteStreams.newDataOutput();
            for (int position = 0; position < columns.size(); position++) {
                Cells cells = page.column(position);
                out.writeBoolean(cells.isNull(row));
                if (!cells.isNull(row)) {
                    out.writeLong(cells.hash(row));
                    writeTermIds(columns.get(position), cells, row, out);
                    writeValue(columns.get(position), cells, row, out);
                }
            }
            return out.toByteArray();
        }
    }

    public static StoredRows read(List<SourceColumn> columns, byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        List<Column> cells =
                columns.stream().map(_ -> new Column(new ArrayList<>())).toList();
        LongStream.Builder copies = LongStream.builder();
        while (in.hasRemaining()) {
            copies.add(in.getLong());
            for (int position = 0; position < columns.size(); position++) {
                cells.get(position).values.add(in.get() != 0 ? null : readValue(columns.get(position), in));
            }
        }
        long[] counts = copies.build().toArray();
        return new StoredRows(new RowPage(counts.length, List.copyOf(cells)), counts);
    }

    /** A column of rows that were {@linkplain #read read}, in which row i has the value of row {@code positions[i]}. */
    public static Cells reordered(Cells column, int[] positions) {
        return new Column(
                Arrays.stream(positions).mapToObj(((Column) column).values::get).toList());
    }

    private static void writeTermIds(SourceColumn column, Cells cells, int row, ByteArrayDataOutput out) {
        if (hasTermIds(column)) {
            List<TermId> terms = new ArrayList<>();
            cells.termIds(row, (id, weight) -> terms.add(new TermId(id, weight)));
            terms.sort(Comparator.comparingLong(TermId::id).thenComparingDouble(TermId::weight));
            out.writeInt(terms.size());
            for (TermId term : terms) {
                out.writeLong(term.id);
                out.writeDouble(term.weight);
            }
        }
    }

    /** Whether the column is an array or a map that can be embedded. */
    private static boolean hasTermIds(SourceColumn column) {
        return KeyType.isBag(column) && KeyType.of(column).isPresent();
    }

    private static void writeValue(SourceColumn column, Cells cells, int row, ByteArrayDataOutput out) {
        switch (column.kind()) {
            case NUMBER, DATE -> {
                out.writeDouble(cells.number(row));
                writeText(cells.text(row), out);
            }
            case TIMESTAMP, TIME -> out.writeDouble(cells.number(row));
            case CATEGORY -> writeText(cells.text(row), out);
            case VECTOR, SERIES -> {
                double[] vector = new double[cells.length(row)];
                cells.vector(row, vector);
                out.writeInt(vector.length);
                Arrays.stream(vector)
                        .forEach(isOfReals(column) ? element -> out.writeFloat((float) element) : out::writeDouble);
            }
            case BAG -> {
                List<Map.Entry<String, Double>> terms = new ArrayList<>();
                cells.terms(row, (term, weight) -> terms.add(Map.entry(term, weight)));
                terms.sort(Map.Entry.<String, Double>comparingByKey().thenComparing(Map.Entry.comparingByValue()));
                out.writeInt(terms.size());
                for (var term : terms) {
                    writeText(term.getKey(), out);
                    out.writeDouble(term.getValue());
                }
            }
            case UNSUPPORTED -> {}
        }
    }

    private static Value readValue(SourceColumn column, ByteBuffer in) {
        long hash = in.getLong();
        List<TermId> ids = Stream.generate(() -> new TermId(in.getLong(), in.getDouble()))
                .limit(hasTermIds(column) ? lengthIn(in) : 0)
                .toList();
        return switch (column.kind()) {
            case NUMBER, DATE -> new Value(hash, ids, in.getDouble(), readText(in), null, null);
            case TIMESTAMP, TIME -> new Value(hash, ids, in.getDouble(), null, null, null);
            case CATEGORY -> new Value(hash, ids, Double.NaN, readText(in), null, null);
            case VECTOR, SERIES -> {
                double[] vector = new double[lengthIn(in)];
                Arrays.setAll(vector, isOfReals(column) ? _ -> in.getFloat() : _ -> in.getDouble());
                yield new Value(hash, ids, Double.NaN, null, vector, null);
            }
            case BAG -> {
                String[] terms = new String[lengthIn(in)];
                double[] weights = new double[terms.length];
                for (int term = 0; term < terms.length; term++) {
                    terms[term] = readText(in);
                    weights[term] = in.getDouble();
                }
                yield new Value(hash, ids, Double.NaN, null, weights, terms);
            }
            case UNSUPPORTED -> new Value(hash, ids, Double.NaN, null, null, null);
        };
    }

    private static boolean isOfReals(SourceColumn column) {
        return column.type().equals("array(real)");
    }

    private static void writeText(String text, ByteArrayDataOutput out) {
        byte[] bytes = text.getBytes(UTF_8);
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    private static String readText(ByteBuffer in) {
        byte[] bytes = new byte[lengthIn(in)];
        in.get(bytes);
        return new String(bytes, UTF_8);
    }

    private static int lengthIn(ByteBuffer in) {
        return Objects.checkIndex(in.getInt(), in.remaining() + 1);
    }
}
