package dev.weft.training.input.scan;

import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.PredictionTarget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * How an example lies in a spool: its label, perhaps its weight, and then its features, each in a form about as small as the column's own value.
 * It is all that a reader has to know of an encoding. {@link ExampleWriter} writes what this reads.
 *
 * @param classified whether the label is the number of a class, as a varint, rather than a float
 * @param weighted whether the example's weight follows the label, as a float
 */
public record ExampleFormat(boolean classified, boolean weighted, List<Field> fields) {
    public enum Form {
        /** A float for each input. Neighbouring features of this form make one field. */
        FLOATS,
        /** The position of the one input that is 1, as a varint. */
        ONE_HOT,
        /**
         * The number of entries, and for each a varint and perhaps a float. The varint is twice the distance from the entry before,
         * plus one if a weight follows. Otherwise the weight is 1.
         */
        SPARSE,
        /** The days since 1970 as a double, from which the reader computes the sines and cosines. */
        MOMENT,
        /** See {@link SpooledKeys}. The one dense input says whether there are none. */
        KEYS
    }

    /**
     * A part of a spooled example. Its {@code moment} and {@code embedded} are present only for the forms MOMENT and
     * KEYS.
     */
    public record Field(Form form, int width, Optional<Feature.Moment> moment, Optional<Feature.Embedded> embedded) {}

    public interface InputConsumer {
        void accept(int position, float value);
    }

    public static ExampleFormat of(Encoding encoding) {
        List<Field> fields = new ArrayList<>();
        for (Feature feature : encoding.features()) {
            Form form = formOf(feature);
            boolean joins =
                    form == Form.FLOATS && !fields.isEmpty() && fields.getLast().form() == Form.FLOATS;
            int width = feature.width() + (joins ? fields.removeLast().width() : 0);
            fields.add(new Field(
                    form,
                    width,
                    feature instanceof Feature.Moment moment ? Optional.of(moment) : Optional.empty(),
                    feature instanceof Feature.Embedded embedded ? Optional.of(embedded) : Optional.empty()));
        }
        return new ExampleFormat(
                encoding.target().orElse(null) instanceof PredictionTarget.Classes,
                encoding.sampleWeight().isPresent(),
                fields);
    }

    private static Form formOf(Feature feature) {
        return switch (feature) {
            case Feature.Category _ -> Form.ONE_HOT;
            case Feature.Bag _ -> Form.SPARSE;
            case Feature.Moment _ -> Form.MOMENT;
            case Feature.Embedded _ -> Form.KEYS;
            default -> Form.FLOATS;
        };
    }

    public int width() {
        return fields.stream().mapToInt(Field::width).sum();
    }

    /** Reads the label, and leaves the cursor at the features. */
    public float readLabel(ByteCursor example) {
        float label = classified ? example.getVarint() : example.getFloat();
        example.skip(weighted ? Float.BYTES : 0);
        return label;
    }

    /**
     * Reads what {@link #readLabel} does, and gives the example's own weight times that of its class.
     *
     * @param classWeights one for each class, if the label is one
     */
    public float readWeight(ByteCursor example, List<Double> classWeights) {
        float label = classified ? example.getVarint() : example.getFloat();
        float ofClass =
                classWeights.isEmpty() ? 1 : classWeights.get((int) label).floatValue();
        return weighted ? ofClass * example.getFloat() : ofClass;
    }

    /** Reads on from the label, and overwrites all of the array, which has an element for each input. */
    public void readFeatures(ByteCursor example, float[] into) {
        int offset = 0;
        for (Field field : fields) {
            if (field.form() == Form.ONE_HOT || field.form() == Form.SPARSE) {
                Arrays.fill(into, offset, offset + field.width(), 0);
                readEntries(field, example, offset, (position, value) -> into[position] = value);
            } else {
                readDense(field, example, into, offset);
            }
            offset += field.width();
        }
    }

    /**
     * Reads on from the label, and gives the inputs that are not zero, in order. Its time does not depend on how many values
     * a category has, or how many terms a bag may have.
     *
     * @param scratch has an element for each input
     */
    public void readNonZeros(ByteCursor example, float[] scratch, InputConsumer consumer) {
        int offset = 0;
        for (Field field : fields) {
            if (field.form() == Form.ONE_HOT || field.form() == Form.SPARSE) {
                readEntries(field, example, offset, consumer);
            } else {
                readDense(field, example, scratch, offset);
                for (int position = offset; position < offset + field.width(); position++) {
                    if (scratch[position] != 0) {
                        consumer.accept(position, scratch[position]);
                    }
                }
            }
            offset += field.width();
        }
    }

    private static void readEntries(Field field, ByteCursor example, int offset, InputConsumer consumer) {
        if (field.form() == Form.ONE_HOT) {
            consumer.accept(offset + example.getVarint(), 1);
            return;
        }
        int position = offset;
        for (int entries = example.getVarint(); entries > 0; entries--) {
            int entry = example.getVarint();
            position += entry >>> 1;
            consumer.accept(position, (entry & 1) == 0 ? 1 : example.getFloat());
        }
    }

    private static void readDense(Field field, ByteCursor example, float[] into, int offset) {
        switch (field.form()) {
            case FLOATS -> example.getFloats(into, offset, field.width());
            case KEYS ->
                into[offset] =
                        SpooledKeys.read(example, field.embedded().orElseThrow().bag(), null) ? 0 : 1;
            case MOMENT ->
                field.moment().orElseThrow().expand(Double.longBitsToDouble(example.getLong()), into, offset);
            case ONE_HOT, SPARSE -> throw new IllegalArgumentException(field.form() + " is not dense");
        }
    }

    /** Reads on from the label, and adds the example's row of a sparse input. */
    public void readKeys(ByteCursor example, int input, SparseRows.Builder into) {
        for (Field field : fields) {
            switch (field.form()) {
                case FLOATS -> example.skip((long) field.width() * Float.BYTES);
                case ONE_HOT -> example.getVarint();
                case SPARSE -> {
                    for (int entries = example.getVarint(); entries > 0; entries--) {
                        example.skip((example.getVarint() & 1) * Float.BYTES);
                    }
                }
                case MOMENT -> example.skip(Double.BYTES);
                case KEYS -> {
                    Feature.Embedded embedded = field.embedded().orElseThrow();
                    SpooledKeys.read(example, embedded.bag(), embedded.input() == input ? into : null);
                    if (embedded.input() == input) {
                        into.endRow();
                        return;
                    }
                }
            }
        }
    }
}
