package dev.weft.sql.models.tables;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weft.language.Slot;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.StoredShard;
import dev.weft.training.version.StoredTile;
import java.util.List;

/** One node's share of a scan. It names files, not a model, so it reads its version whatever is committed meanwhile. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "of")
@JsonSubTypes({@Type(VersionScan.Blocks.class), @Type(VersionScan.Losses.class), @Type(VersionScan.Rows.class)})
sealed interface VersionScan {
    record Blocks(long version, List<Piece> pieces) implements VersionScan {}

    /** @param rect whole blocks of the tile */
    record Piece(StoredTile tile, Rect rect) {}

    record Losses(LossHistory history, int batchSize) implements VersionScan {}

    /** A scan of one slot of a keyed table, in some of its buckets of keys. */
    record Rows(long version, StoredShard shard, Slot slot, Span buckets) implements VersionScan {}
}
