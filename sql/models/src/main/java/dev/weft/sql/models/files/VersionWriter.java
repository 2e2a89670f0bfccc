package dev.weft.sql.models.files;

import dev.weft.executor.FrozenRows;
import dev.weft.language.Program;
import dev.weft.store.CopyPlacement;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.CoverageCheck;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.PartWriter;
import dev.weft.training.version.ShardWriter;
import dev.weft.training.version.StoredTile;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.VersionPart;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Stores a version 0 from one node, in files that are spread over the cluster. */
final class VersionWriter implements AutoCloseable {
    private static final long FILE_BYTES = 128 << 20;

    /** Yields a matrix's rows from top to bottom. */
    interface Rows {
        void fill(Matrix band) throws IOException;
    }

    private final Store store;
    private final Lease lease;
    private final BlockShape block;
    private final MemorySegment stage;
    private final List<VersionPart> parts = new ArrayList<>();
    private final List<ShardWriter.Written> shards = new ArrayList<>();
    private PartWriter file;
    private long fileBytes;

    VersionWriter(Store store, Lease lease, BlockShape block) {
        this.store = store;
        this.lease = lease;
        this.block = block;
        this.stage = PartWriter.newStage(block);
        startFile();
    }

    /** Gives the same values to some matrices of one shape. */
    void add(List<Parameter> alike, Rows rows) throws IOException {
        for (Rect band : alike.getFirst().bands(block.rows())) {
            if (fileBytes >= FILE_BYTES) {
                parts.add(file.finish());
                startFile();
            }
            try (Arena arena = Arena.ofConfined()) {
                Matrix values =
                        Matrix.allocate(arena, band.rows().length(), band.cols().length());
                rows.fill(values);
                for (Parameter parameter : alike) {
                    file.add(parameter.slot(), band, values);
                }
            }
            fileBytes += band.bytes() * alike.size();
        }
    }

    void add(FrozenRows rows) {
        shards.add(new ShardWriter(store, rows.table(), rows.buckets()).write(rows, lease));
    }

    /** Ends the version's files and writes its manifest. It returns once every copy is synced. */
    Version finish(Program program) {
        parts.add(file.finish().with(shards));
        List<StoredTile> tiles = VersionPart.tilesOf(parts);
        VersionManifest contents = VersionManifest.of(tiles, VersionPart.shardsOf(parts), LossHistory.EMPTY);
        CoverageCheck.check(program.step(0), tiles);
        CoverageCheck.checkKeyed(program.keyedTables(), contents);
        StoredFile manifest = store.writeManifest(lease, CopyPlacement.modelVersion(), contents.toManifest());
        return Version.of(0, parts, manifest, Optional.empty(), Version.NO_JOB);
    }

    @Override
    public void close() {
        file.close();
    }

    private void startFile() {
        CopyPlacement anywhere =
                CopyPlacement.modelVersion().byKey(ThreadLocalRandom.current().nextLong());
        file = new PartWriter(store.create(lease, anywhere), block, stage);
        fileBytes = 0;
    }
}
