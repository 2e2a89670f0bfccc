package dev.weft.training.encoding;

import dev.weft.tensor.SplitMix;
import dev.weft.tensor.sparse.SparseRows;
import java.util.List;

/**
 * Computes the id of a {@link Cross} from a code for each of its features: a category's position, a key's id, or a number's whole
 * part. The id is a polynomial of the codes, modulo 2^64, since an exported graph can compute that too. Stored models depend on it.
 */
public final class CrossEncoder {
    public static final long MULTIPLIER = SplitMix.STEP;

    /** The code of a missing number or key. */
    public static final long MISSING = 0x6A09_E667_F3BC_C909L;

    /** A larger number counts as this, since runtimes differ in how they convert one that a long cannot hold. */
    public static final double NUMBER_MAX = Math.nextDown(0x1p63);

    private interface Code {
        long of(RowPage page, int row);
    }

    private final List<Code> codes;

    public CrossEncoder(Encoding encoding, Cross cross, List<SourceColumn> columns) {
        codes = encoding.featuresOf(cross).stream()
                .map(feature -> code(feature, SourceColumn.positionOf(feature.column(), columns)))
                .toList();
    }

    private static Code code(Feature feature, int column) {
        return switch (feature) {
            case Feature.Category category -> {
                FeatureEncoder.CategoryLookup lookup = FeatureEncoder.lookup(category);
                yield (page, row) -> category.codeOf(lookup.position(page.column(column), row));
            }
            case Feature.Embedded _ ->
                (page, row) -> page.column(column).isNull(row)
                        ? MISSING
                        : page.column(column).hash(row);
            case Feature.Numeric _ ->
                (page, row) -> {
                    double number = page.column(column).numberOrNaN(row);
                    return Double.isFinite(number) ? (long) Math.clamp(number, -NUMBER_MAX, NUMBER_MAX) : MISSING;
                };
            case Feature.Moment _, Feature.Vector _, Feature.Bag _, Feature.Series _, Feature.Steps _ ->
                throw new EncodingException("Column '%s' cannot be crossed".formatted(feature.column()));
        };
    }

    public long id(RowPage page, int row) {
        long id = 0;
        for (Code code : codes) {
            id = id * MULTIPLIER + code.of(page, row);
        }
        return id;
    }

    /** @param rowCount of the result, whose rows beyond the given ones are empty */
    SparseRows encode(RowPage page, int[] rows, int rowCount) {
        SparseRows.Builder builder = new SparseRows.Builder(rowCount);
        for (int row : rows) {
            builder.add(KeyEncoder.keyOf(id(page, row)), 1);
            builder.endRow();
        }
        return builder.build();
    }
}
