package dev.weft.training.input.scan;

import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowHashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * How an example lies in a spool: its label, perhaps its weight, and then its features, each in a form about as small as the column's own value.
 * It is all that a reader has to know of an encoding. {@link ExampleWriter} writes what this reads.
 *
 * <p>Values are {@linkplain Feature#maskRate masked} as they are read, by a <em>draw</em> that follows from the seed and the example's
 * place in the model's order. So every node masks alike, and the copies of a row are masked each by itself, anew in every pass.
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
     *
     * @param maskedAt for the forms ONE_HOT and SPARSE, the only input of a masked example, which is 1
     */
    public record Field(
            Form form,
            int width,
            Optional<Feature.Moment> moment,
            Optional<Feature.Embedded> embedded,
            double maskRate,
            int maskedAt) {
        /** A number from 0 to 1, below whose rate the field is masked. */
        private double chance(long draw, int offset) {
            return maskRate == 0 ? 1 : (RowHashes.combine(draw, offset) >>> 11) * 0x1p-53;
        }

        private boolean isMasked(long draw, int offset) {
            return chance(draw, offset) < maskRate;
        }
    }

    /** Keeps the masks unrelated to the order of the examples, which comes from the same seed. */
    private static final long MASK_SALT = 0x6D61_736BL;

    /** @param position of the example in the model's endless order */
    public static long draw(long seed, long position) {
        return RowHashes.combine(RowHashes.combine(MASK_SALT, seed), position);
    }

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
                    feature instanceof Feature.Embedded embedded ? Optional.of(embedded) : Optional.empty(),
                    feature.maskRate(),
                    feature instanceof Feature.Category category ? category.positionOfOthers() : width - 1));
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
    public void readFeatures(ByteCursor example, long draw, float[] into) {
        int offset = 0;
        for (Field field : fields) {
            if (field.form() == Form.ONE_HOT || field.form() == Form.SPARSE) {
                Arrays.fill(into, offset, offset + field.width(), 0);
                readEntries(field, example, draw, offset, (position, value) -> into[position] = value);
            } else {
                readDense(field, example, draw, into, offset);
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
    public void readNonZeros(ByteCursor example, long draw, float[] scratch, InputConsumer consumer) {
        int offset = 0;
        for (Field field : fields) {
            if (field.form() == Form.ONE_HOT || field.form() == Form.SPARSE) {
                readEntries(field, example, draw, offset, consumer);
            } else {
                readDense(field, example, draw, scratch, offset);
                for (int position = offset; position < offset + field.width(); position++) {
                    if (scratch[position] != 0) {
                        consumer.accept(position, scratch[position]);
                    }
                }
            }
            offset += field.width();
        }
    }

    private static void readEntries(Field field, ByteCursor example, long draw, int offset, InputConsumer consumer) {
        if (field.isMasked(draw, offset)) {
            skip(field, example);
            consumer.accept(offset + field.maskedAt(), 1);
            return;
        }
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

    private static void readDense(Field field, ByteCursor example, long draw, float[] into, int offset) {
        switch (field.form()) {
            case FLOATS -> example.getFloats(into, offset, field.width());
            case KEYS -> {
                Feature.Embedded embedded = field.embedded().orElseThrow();
                boolean hasKeys = SpooledKeys.read(example, embedded.bag(), null);
                double chance = field.chance(draw, offset);
                boolean noKey = chance < field.maskRate() ? chance < embedded.nullRate() : !hasKeys;
                into[offset] = noKey ? 1 : 0;
            }
            case MOMENT -> {
                double days = Double.longBitsToDouble(example.getLong());
                field.moment().orElseThrow().expand(field.isMasked(draw, offset) ? Double.NaN : days, into, offset);
            }
            case ONE_HOT, SPARSE -> throw new IllegalArgumentException(field.form() + " is not dense");
        }
    }

    /** Reads on from the label, and adds the example's row of a sparse input. */
    public void readKeys(ByteCursor example, long draw, int input, SparseRows.Builder into) {
        int offset = 0;
        for (Field field : fields) {
            if (field.form() == Form.KEYS && field.embedded().orElseThrow().input() == input) {
                if (!field.isMasked(draw, offset)) {
                    SpooledKeys.read(example, field.embedded().orElseThrow().bag(), into);
                }
                into.endRow();
                return;
            }
            skip(field, example);
            offset += field.width();
        }
    }

    private static void skip(Field field, ByteCursor example) {
        switch (field.form()) {
            case FLOATS -> example.skip((long) field.width() * Float.BYTES);
            case ONE_HOT -> example.getVarint();
            case SPARSE -> {
                for (int entries = example.getVarint(); entries > 0; entries--) {
                    example.skip((long) (example.getVarint() & 1) * Float.BYTES);
                }
            }
            case MOMENT -> example.skip(Double.BYTES);
            case KEYS ->
                SpooledKeys.read(example, field.embedded().orElseThrow().bag(), null);
        }
    }
}
