package dev.weft.store.transfer;

import dev.weft.cluster.base.ProgressWatch;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.StoredFile;
import dev.weft.store.disk.DraftCopy;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Writes to a draft on this node's disk, and makes the other copies from it at the end. */
public final class ReplicatingWriter extends FileWriter {
    private static final int NO_GROUP_YET = -1;

    private final Replicator replicator;
    private final DraftCopy draftCopy;
    private final FileId id;
    private final CopyPlacement placement;
    private final boolean manifest;
    private final Runnable moved = ProgressWatch.signOfProgress();

    public ReplicatingWriter(
            Replicator replicator, DraftCopy draftCopy, FileId id, CopyPlacement placement, boolean manifest) {
        this.replicator = replicator;
        this.draftCopy = draftCopy;
        this.id = id;
        this.placement = placement;
        this.manifest = manifest;
    }

    @Override
    public void write(ByteBuffer bytes) {
        draftCopy.write(bytes);
        grown();
    }

    @Override
    public void write(MemorySegment bytes) {
        draftCopy.write(bytes);
        grown();
    }

    private void grown() {
        moved.run();
        replicator.checkDraft(draftCopy, placement);
    }

    @Override
    public long position() {
        return draftCopy.size();
    }

    @Override
    public StoredFile finish() {
        try (draftCopy) {
            int checksum = draftCopy.seal();
            return replicator.replicate(
                    draftCopy, new FileRef(id, NO_GROUP_YET, draftCopy.size(), checksum, manifest), placement);
        }
    }

    @Override
    public void close() {
        draftCopy.close();
    }
}
