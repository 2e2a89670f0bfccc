package dev.weft.training.source;

import java.util.Objects;
import java.util.UUID;

/**
 * The identity of a table, a view or an attached catalog.
 *
 * @param lineage stays the same when it is renamed, replaced, dropped and brought back, or restored with its whole cluster
 * @param edition changes when it is replaced, and only then
 */
public record SourceId(String lineage, String edition) {
    /** No object has this edition. */
    private static final String UNKNOWN = "?";

    /** Stands for what cannot be identified. */
    public static final SourceId NOTHING = new SourceId(UNKNOWN, UNKNOWN);

    public SourceId {
        Objects.requireNonNull(lineage);
        Objects.requireNonNull(edition);
    }

    public static SourceId fresh() {
        return new SourceId(UUID.randomUUID().toString(), "");
    }

    public SourceId replaced() {
        return new SourceId(lineage, UUID.randomUUID().toString());
    }

    public SourceId inUnknownEdition() {
        return new SourceId(lineage, UNKNOWN);
    }
}
