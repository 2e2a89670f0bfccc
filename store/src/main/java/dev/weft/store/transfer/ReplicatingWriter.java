package dev.weft.store.transfer;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Placement;
import dev.weft.store.StoredFile;
import dev.weft.store.disk.Draft;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Writes to a draft on this node's disk, and makes the other copies from it at the end. */
public final class ReplicatingWriter extends FileWriter {
    private static final int NO_GROUP_YET = -1;

    private final Replicator replicator;
    private final Draft draft;
    private final FileId id;
    private final Placement placement;
    private final boolean manifest;

    public ReplicatingWriter(Replicator replicator, Draft draft, FileId id, Placement placement, boolean manifest) {
        this.replicator = replicator;
        this.draft = draft;
        this.id = id;
        this.placement = placement;
        this.manifest = manifest;
    }

    @Override
    public void write(ByteBuffer bytes) {
        draft.write(bytes);
    }

    @Override
    public void write(MemorySegment bytes) {
        draft.write(bytes);
    }

    @Override
    public long position() {
        return draft.size();
    }

    @Override
    public StoredFile finish() {
        try (draft) {
            int checksum = draft.seal();
            return replicator.replicate(
                    draft, new FileRef(id, NO_GROUP_YET, draft.size(), checksum, manifest), placement);
        }
    }

    @Override
    public void close() {
        draft.close();
    }
}
