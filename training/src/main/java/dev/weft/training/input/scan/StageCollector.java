package dev.weft.training.input.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Store;
import dev.weft.training.encoding.SourceColumn;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Holds a node's part of a {@link SourceScan.Stage}. The engine hands it chunks of bytes, since only that knows the tables' types. */
final class StageCollector implements ScanCollector {
    /** All pieces of a stage use one filter. */
    private static final Cache<List<FileRef>, KeyFilter> FILTERS = CacheBuilder.newBuilder()
            .maximumSize(4)
            .expireAfterAccess(Store.CACHED_WHEN_IDLE)
            .softValues()
            .build();

    private final SourceScan.Stage stage;
    private final SpoolPieceWriter slots;
    private final Store store;
    private Optional<KeyFilter> keys = Optional.empty();

    StageCollector(SourceScan.Stage stage, Shelves shelves, Store store) {
        this.stage = stage;
        this.store = store;
        slots = shelves.open(Shelves.Shelf.ROWS, stage.slots());
    }

    synchronized Optional<KeyFilter> keys() {
        keys = keys.or(() -> stage.keys().map(parts -> FILTERS.asMap().computeIfAbsent(parts, this::read)));
        return keys;
    }

    private KeyFilter read(List<FileRef> parts) {
        return new KeyFilter(parts, (part, into) -> StageSlot.read(store, part, 0, into));
    }

    void add(int slot, byte[] chunk) {
        StageSlot.add(slots, slot, chunk);
    }

    FileRef save(FileWriter file) throws IOException {
        return StageSlot.write(slots, file);
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        throw new IllegalStateException("A stage takes no rows of the source");
    }

    @Override
    public byte[] report() {
        throw new IllegalStateException("A stage has no findings");
    }
}
