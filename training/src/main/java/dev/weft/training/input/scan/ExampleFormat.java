package dev.weft.training.input.scan;

import dev.weft.training.encoding.Cross;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.InputConsumer;
import dev.weft.training.encoding.KeyEncoder;
import dev.weft.training.encoding.KeyType;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowHashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How an example lies in a spool: its label, perhaps its weight, and then its features, each in a form about as small as the column's own value.
 * The ids of its crosses come last. It is all that a reader has to know of an encoding. {@link ExampleWriter} writes what this reads.
 *
 * <p>Values are {@linkplain Feature#maskRate masked} as they are read, by a <em>draw</em> that follows from the seed and the example's
 * place in the model's order. So every node masks alike, and the copies of a row are masked each by itself, anew in every pass.
 *
 * @param classified whether the label is the number of a class, as a varint, rather than a float
 * @param weighted whether the example's weight follows the label, as a float
 */
public record ExampleFormat(boolean classified, boolean weighted, List<Field> fields, List<SparseInput> sparseInputs) {
    public enum Form {
        /** A float for each input. Neighbouring features of this form make one field. */
        FLOATS,
        /** Two floats: the scaled number, and its {@linkplain Feature.Numeric#placeOf place} among its knots. */
        BINNED,
        /** The position of the one input that is 1, as a varint. */
        ONE_HOT,
        /**
         * The number of entries, and for each a varint and perhaps a float. The varint is twice the distance from the entry before,
         * plus one if a weight follows. Otherwise the weight is 1.
         */
        SPARSE,
        /** The days since 1970 as a double, from which the reader computes the sines and cosines. */
        MOMENT,
        /** A float for each input of a series' summaries, or of its steps. An example's series are masked together. */
        SERIES,
        /** See {@link SpooledKeys}. The one dense input says whether there are none. */
        KEYS;

        private boolean isMostlyZeros() {
            return this == BINNED || this == ONE_HOT || this == SPARSE;
        }
    }

    /**
     * A part of a spooled example. Its {@code binned}, {@code moment} and {@code embedded} are present only for the forms
     * BINNED, MOMENT and KEYS.
     *
     * @param maskedAt for the forms ONE_HOT and SPARSE, the only input of a masked example, which is 1. For SERIES, the first of the last inputs, which are
     */
    public record Field(
            Form form,
            int width,
            Optional<Feature.Numeric> binned,
            Optional<Feature.Moment> moment,
            Optional<Feature.Embedded> embedded,
            double maskRate,
            int maskedAt) {
        /** A number from 0 to 1, below whose rate the field is masked. */
        private double chance(long draw, int offset) {
            return maskRate == 0 || draw == UNMASKED ? 1 : RowHashes.chance(draw, offset);
        }

        private boolean isMasked(long draw, int offset) {
            return chance(draw, offset) < maskRate;
        }
    }

    /**
     * An embedded column or a cross.
     *
     * @param place among the fields, after which the crosses are counted on
     * @param masks each of which hides its keys
     */
    public record SparseInput(int place, List<Mask> masks, int rareRows, boolean words) {}

    /** @param offset of the masked field's first input, by which its chance is drawn */
    public record Mask(int offset, double rate) {}

    /** A draw that masks no field. */
    public static final long UNMASKED = 0;

    /** Keeps the masks unrelated to the order of the examples, which comes from the same seed. */
    private static final long MASK_SALT = 0x6D61_736BL;

    /** Stands for the offset of every series, since its summaries and its steps lie apart. */
    private static final int MASK_OF_SERIES = -1;

    /** journal/series-and-text.md has the trials behind these two. */
    private static final double WORDS_RARER_BY_PASS = 1.5;

    private static final double WORDS_RARER_MAX = 64;

    /** @param position of the example in the model's endless order */
    public static long draw(long seed, long position) {
        return RowHashes.combine(RowHashes.combine(MASK_SALT, seed), position);
    }

    public interface KeyConsumer {
        void accept(long key, float weight);
    }

    public static ExampleFormat of(Encoding encoding) {
        List<Field> fields = new ArrayList<>();
        SortedMap<Integer, SparseInput> sparse = new TreeMap<>();
        Map<String, Mask> masks = new HashMap<>();
        int offset = 0;
        for (Feature feature : encoding.fed()) {
            Mask mask = new Mask(offset, feature.maskRate());
            masks.put(feature.column(), mask);
            offset += feature.width();
            if (feature instanceof Feature.Embedded keys) {
                sparse.put(
                        keys.input(),
                        new SparseInput(
                                fields.size(), List.of(mask), keys.rareRows(), keys.keyType() == KeyType.WORDS));
            }
            Form form = formOf(feature);
            boolean joins =
                    form == Form.FLOATS && !fields.isEmpty() && fields.getLast().form() == Form.FLOATS;
            int width = feature.width() + (joins ? fields.removeLast().width() : 0);
            fields.add(new Field(
                    form,
                    width,
                    form == Form.BINNED ? Optional.of((Feature.Numeric) feature) : Optional.empty(),
                    feature instanceof Feature.Moment moment ? Optional.of(moment) : Optional.empty(),
                    feature instanceof Feature.Embedded embedded ? Optional.of(embedded) : Optional.empty(),
                    feature.maskRate(),
                    maskedAt(feature, width)));
        }
        int place = fields.size();
        for (Cross cross : encoding.crosses()) {
            // A value that was never seen makes a combination that was never seen, so the two are hidden together.
            List<Mask> all =
                    new ArrayList<>(cross.columns().stream().map(masks::get).toList());
            all.add(new Mask(offset++, cross.maskRate()));
            sparse.put(sparse.size(), new SparseInput(place++, all, cross.rareRows(), false));
        }
        return new ExampleFormat(
                encoding.target().orElse(null) instanceof PredictionTarget.Classes,
                encoding.sampleWeight().isPresent(),
                fields,
                List.copyOf(sparse.values()));
    }

    private static int maskedAt(Feature feature, int width) {
        return switch (feature) {
            case Feature.Category category -> category.positionOfOthers();
            case Feature.Series series -> series.summaries().elements().size();
            case Feature.Steps _ -> width;
            default -> width - 1;
        };
    }

    private static Form formOf(Feature feature) {
        return switch (feature) {
            case Feature.Numeric numeric when numeric.bins().isPresent() -> Form.BINNED;
            case Feature.Category _ -> Form.ONE_HOT;
            case Feature.Bag _ -> Form.SPARSE;
            case Feature.Moment _ -> Form.MOMENT;
            case Feature.Embedded _ -> Form.KEYS;
            case Feature.Series _, Feature.Steps _ -> Form.SERIES;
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
            if (field.form().isMostlyZeros()) {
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
            if (field.form().isMostlyZeros()) {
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
        if (field.form() == Form.BINNED) {
            field.binned().orElseThrow().expand(example.getFloat(), example.getFloat(), offset, consumer);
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
            case SERIES -> {
                example.getFloats(into, offset, field.width());
                if (field.isMasked(draw, MASK_OF_SERIES)) {
                    Arrays.fill(into, offset, offset + field.maskedAt(), 0);
                    Arrays.fill(into, offset + field.maskedAt(), offset + field.width(), 1);
                }
            }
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
            case BINNED, ONE_HOT, SPARSE -> throw new IllegalArgumentException(field.form() + " is not dense");
        }
    }

    /** Reads on from the label, and gives the example's keys of a sparse input, unless they are masked. */
    public void readKeys(ByteCursor example, long draw, int input, KeyConsumer keys) {
        if (!masksKeys(draw, input)) {
            readAllKeys(example, input, keys);
        }
    }

    private boolean masksKeys(long draw, int input) {
        SparseInput sparse = sparseInputs.get(input);
        for (Mask mask : sparse.masks()) {
            if (RowHashes.chance(draw, mask.offset()) < mask.rate()) {
                return true;
            }
        }
        return false;
    }

    /** Does as {@link #readKeys} does, but masks nothing. */
    public void readAllKeys(ByteCursor example, int input, KeyConsumer keys) {
        int place = sparseInputs.get(input).place();
        for (int field = 0; field < Math.min(place, fields.size()); field++) {
            skip(fields.get(field), example);
        }
        if (place < fields.size()) {
            SpooledKeys.read(example, fields.get(place).embedded().orElseThrow().bag(), keys);
        } else {
            example.skip((long) (place - fields.size()) * Long.BYTES);
            keys.accept(KeyEncoder.keyOf(example.getLong()), 1);
        }
    }

    /** See {@link Feature.Embedded}. */
    public int rareRows(int input) {
        return sparseInputs.get(input).rareRows();
    }

    /** The same in a later pass. Words count as rare for longer with each, since a text has enough of them to be memorised by the others. */
    public double rareRows(int input, long pass) {
        return rareRows(input)
                * (sparseInputs.get(input).words() ? Math.clamp(WORDS_RARER_BY_PASS * pass, 1, WORDS_RARER_MAX) : 1);
    }

    private static void skip(Field field, ByteCursor example) {
        switch (field.form()) {
            case FLOATS, SERIES -> example.skip((long) field.width() * Float.BYTES);
            case BINNED -> example.skip(2 * Float.BYTES);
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
