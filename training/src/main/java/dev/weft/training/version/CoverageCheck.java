package dev.weft.training.version;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.language.KeyBuckets;
import dev.weft.language.KeyedTable;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The last check before a commit: a version with a hole in it would be worse than none. */
public final class CoverageCheck {
    private CoverageCheck() {}

    /** @throws IllegalStateException unless each element of the step's state is in exactly one tile of whole blocks */
    public static void check(Step step, List<StoredTile> tiles) {
        Map<Slot, List<StoredTile>> bySlot = tiles.stream().collect(Collectors.groupingBy(StoredTile::slot));
        checkState(
                bySlot.keySet().equals(step.state().keySet()),
                "the nodes saved %s, but the state is %s",
                bySlot.keySet(),
                step.state().keySet());
        step.state()
                .forEach((slot, operator) ->
                        check(slot, step.operators().get(operator).shape().whole(), bySlot.get(slot)));
    }

    /** @throws IllegalStateException unless each key of each table belongs to exactly one shard */
    public static void checkKeyed(List<KeyedTable> tables, VersionManifest version) {
        for (KeyedTable table : tables) {
            int covered = 0;
            for (StoredShard shard : version.shardsOf(table)) {
                checkState(
                        shard.buckets().from() == covered, "the shards of %s overlap or leave a hole", table.slots());
                covered = shard.buckets().to();
            }
            checkState(covered == KeyBuckets.ALL.to(), "the shards of %s leave a hole", table.slots());
        }
    }

    private static void check(Slot slot, Rect whole, List<StoredTile> tiles) {
        long elements = 0;
        for (int index = 0; index < tiles.size(); index++) {
            Rect rect = tiles.get(index).rect();
            BlockShape block = tiles.get(index).block();
            checkState(
                    whole.contains(rect)
                            && isWholeBlocks(rect.rows(), block.rows(), whole.rows())
                            && isWholeBlocks(rect.cols(), block.cols(), whole.cols()),
                    "tile %s of %s is not made of its blocks",
                    rect,
                    slot);
            for (StoredTile earlier : tiles.subList(0, index)) {
                checkState(!earlier.rect().overlaps(rect), "tiles %s and %s of %s overlap", earlier.rect(), rect, slot);
            }
            elements += rect.elements();
        }
        checkState(elements == whole.elements(), "the tiles of %s leave a hole", slot);
    }

    private static boolean isWholeBlocks(Span span, int size, Span whole) {
        return span.from() % size == 0 && (span.to() % size == 0 || span.to() == whole.to());
    }
}
