package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which rows are kept from training. A row's side depends on nothing but its own hash, so it never changes.
 *
 * @param columns those that a row without an id is hashed by, once the model has gained others. If there are none, all count
 * @param types by column, the SQL type in which it was first hashed. An encoding from before these has them in its reports
 * @param together so many copies of a row without an id are on the side of the first. Each further one has a side of its own
 */
public record Holdout(
        double share,
        long seed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> columns,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> types,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long together) {
    /**
     * The salt keeps the split unrelated to the order of the examples, which comes from the same seed and the same
     * hashes.
     */
    private static final long SALT = 0x686F_6C64_6F75_74L;

    /** The seed of every new model's split, so that models of the same rows are measured on the same ones. An encoding keeps its own. */
    public static final long COMMON_SEED = 0;

    public Holdout {
        columns = Objects.requireNonNullElse(columns, List.of());
        types = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(types, Map.of()), ColumnSpelling.ORDER);
    }

    public Holdout(double share, long seed) {
        this(share, seed, List.of(), Map.of(), 0);
    }

    public Holdout keepingTogether(long copies) {
        return new Holdout(share, seed, columns, types, copies);
    }

    public Holdout hashing(List<String> others) {
        return new Holdout(share, seed, others, types, together);
    }

    /** This share and seed, for a split that begins with the given encoding. */
    public Holdout firstOf(Encoding encoding) {
        return new Holdout(
                share,
                seed,
                List.of(),
                typesIn(encoding),
                encoding.holdout().map(Holdout::together).orElse(together));
    }

    /** An encoding's split, with its types even if it has not recorded them. */
    public static Optional<Holdout> of(Encoding encoding) {
        // Such a split has taken a REAL that was widened to DOUBLE as it came, without rounding it.
        return encoding.holdout()
                .map(split -> split.types.isEmpty()
                        ? new Holdout(
                                split.share,
                                split.seed,
                                split.columns,
                                Maps.filterValues(
                                        typesIn(encoding), type -> !type.equals("real") && !type.endsWith(" real)")),
                                split.together)
                        : split);
    }

    /** The columns whose values decide the sides. There are none without a share. */
    public static List<String> decidingColumns(Encoding encoding) {
        return encoding.holdout()
                .map(split -> encoding.id()
                        .map(id -> List.of(id.column()))
                        .orElse(split.columns.isEmpty() ? encoding.columns() : split.columns))
                .orElse(List.of());
    }

    private static Map<String, String> typesIn(Encoding encoding) {
        Map<String, String> types = new TreeMap<>(ColumnSpelling.ORDER);
        encoding.reports()
                .forEach(report ->
                        types.put(report.column().name(), report.column().type()));
        encoding.target().ifPresent(label -> types.putIfAbsent(label.column(), label.type()));
        encoding.id().ifPresent(id -> types.put(id.column(), id.type()));
        return types;
    }

    public static long saltOf(long seed) {
        return RowHashes.combine(SALT, seed);
    }

    public boolean takes(long rowHash) {
        long mixed = RowHashes.combine(saltOf(seed), rowHash);
        return (mixed >>> 11) * 0x1p-53 < share;
    }
}
