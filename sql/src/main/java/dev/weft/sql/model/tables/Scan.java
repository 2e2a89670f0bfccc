package dev.weft.sql.model.tables;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weft.tensor.Rect;
import dev.weft.trainer.version.History;
import dev.weft.trainer.version.Tile;
import java.util.List;

/** One node's share of a scan. It names files, not a model, so it reads its version whatever is committed meanwhile. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "of")
@JsonSubTypes({@Type(Scan.Blocks.class), @Type(Scan.Losses.class)})
sealed interface Scan {
    record Blocks(long version, List<Piece> pieces) implements Scan {}

    /** @param rect whole blocks of the tile */
    record Piece(Tile tile, Rect rect) {}

    record Losses(History history, int batchSize) implements Scan {}
}
