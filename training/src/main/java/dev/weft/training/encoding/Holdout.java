package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * Which rows are kept from training. A row's side depends on nothing but its own hash, so it never changes.
 *
 * @param columns those that a row without an id is hashed by, once the model has gained others. If there are none, all count
 */
public record Holdout(
        double share,
        long seed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> columns) {
    /**
     * The salt keeps the split unrelated to the order of the examples, which comes from the same seed and the same
     * hashes.
     */
    private static final long SALT = 0x686F_6C64_6F75_74L;

    /** The seed of every new model's split, so that models of the same rows are measured on the same ones. An encoding keeps its own. */
    public static final long COMMON_SEED = 0;

    public Holdout {
        columns = Objects.requireNonNullElse(columns, List.of());
    }

    public Holdout(double share, long seed) {
        this(share, seed, List.of());
    }

    public boolean takes(long rowHash) {
        long mixed = RowHashes.combine(RowHashes.combine(SALT, seed), rowHash);
        return (mixed >>> 11) * 0x1p-53 < share;
    }
}
