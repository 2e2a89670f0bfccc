package dev.weft.training.input.scan;

import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.FeedException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds what decides a row's side of a holdout by share. No row may ever change sides. A stored model without exact hashes was split by
 * rounded values, and with all copies of a row on one side, so it is refused as soon as that could make a difference.
 */
final class HoldoutSides {
    /** Decimals of over 15 digits, and timestamps that are finer than microseconds, or than milliseconds if they have a zone. */
    private static final Pattern ROUNDED_TYPES = Pattern.compile(
            "decimal\\((1[6-9]|[23]\\d),.*|timestamp\\(([7-9]|1\\d)\\)|timestamp\\(([4-9]|1\\d)\\) with time zone");

    private final Holdout holdout;
    private final boolean exactHashes;
    private final int idColumn;
    private final int[] hashed;
    private final Optional<SourceColumn> rounded;

    /** @param idColumn its position, or -1 */
    HoldoutSides(Holdout holdout, boolean exactHashes, int idColumn, List<SourceColumn> columns) {
        this.holdout = holdout;
        this.exactHashes = exactHashes;
        this.idColumn = idColumn;
        hashed = holdout.columns().isEmpty()
                ? IntStream.range(0, columns.size()).toArray()
                : holdout.columns().stream()
                        .mapToInt(name -> SourceColumn.positionOf(name, columns))
                        .toArray();
        rounded = columns.stream().filter(this::wasRounded).findFirst();
        if (idColumn >= 0 && wasRounded(columns.get(idColumn))) {
            throw refusalOf(columns.get(idColumn));
        }
    }

    private boolean wasRounded(SourceColumn column) {
        return !exactHashes && ROUNDED_TYPES.matcher(column.type()).matches();
    }

    /** A row with an id goes by that alone, so that it stays on its side when it is updated. */
    Lot.Side sideOf(RowPage page, int row) {
        if (idColumn >= 0 && !page.column(idColumn).isNull(row)) {
            return holdout.takes(page.sideHash(idColumn, row)) ? Lot.Side.HELD_OUT : Lot.Side.TRAINED;
        }
        if (rounded.isPresent()) {
            throw refusalOf(rounded.get());
        }
        return Lot.Side.BY_COPY;
    }

    /** @param content the hash of all of the row's values, in today's types */
    long sideHash(RowPage page, int row, long content) {
        if (holdout.columns().isEmpty() && page.retyped().isEmpty()) {
            return content;
        }
        long hash = 0;
        for (int column : hashed) {
            hash = RowHashes.combine(hash, page.sideHash(column, row));
        }
        return hash;
    }

    private static FeedException refusalOf(SourceColumn column) {
        return refusal("by rounded values of column '%s'".formatted(column.name()));
    }

    static FeedException refusal(String how) {
        return new FeedException(
                "An older release split this model's holdout %s, so training on would move rows between the sides. Its versions still score. To train, fit the model again: run what SHOW CREATE MODEL prints, under a new name"
                        .formatted(how));
    }
}
