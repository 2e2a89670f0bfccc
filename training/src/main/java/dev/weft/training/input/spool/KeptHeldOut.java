package dev.weft.training.input.spool;

import dev.weft.cluster.base.Json;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.input.scan.LowestRows;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.HeldOutSample;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps the held-out rows that a job's first pass has drawn, until its first check takes them.
 *
 * @param name in the job's {@link Drawings}, of the rows once they have been taken. All that leads up to them is in a folder of that name
 */
public record KeptHeldOut(
        Store store, Drawings drawings, FrozenQuery source, Encoding encoding, SourceScan.Hold hold, String name) {
    public static KeptHeldOut of(Store store, Drawings drawings, FeedSpec spec) {
        HeldOutSample sample = spec.heldOut().orElseThrow();
        return of(store, drawings, spec.source().running(sample.source()), spec.encoding(), sample.rows());
    }

    /** @param source the query among whose rows the held-out ones are */
    public static KeptHeldOut of(Store store, Drawings drawings, FrozenQuery source, Encoding encoding, int rows) {
        return new KeptHeldOut(
                store,
                drawings,
                source,
                encoding,
                SourceScan.Hold.of(encoding, rows),
                "held-out/" + Drawings.nameOf(source, encoding, rows));
    }

    private String nameOfDrawn() {
        return name + "/drawn";
    }

    boolean isMissing() {
        return Collections.disjoint(drawings.all().keySet(), List.of(name, nameOfDrawn()));
    }

    void keep(ScanRunner scans, LowestRows.Taker taker, Lease lease) {
        LowestRows rows = taker.completed(keepingPieces(scans), source, encoding);
        FileRef file = store.writeManifest(lease, CopyPlacement.upTo(3), new Manifest(rows.files(), Json.toBytes(rows)))
                .ref();
        drawings.keep(nameOfDrawn(), file, lease, name + "/");
    }

    /** The rows that were kept, or else those of a pass of their own. */
    public LowestRows take(ScanRunner scans, Predicate<FileRef> isAtHand, Lease lease) {
        return Optional.ofNullable(drawings.all().get(nameOfDrawn()))
                .filter(isAtHand)
                .map(file -> Json.read(store.readManifest(file).payload(), LowestRows.class))
                .orElseGet(() -> LowestRows.of(keepingPieces(scans), source, encoding, hold, lease));
    }

    private ScanRunner keepingPieces(ScanRunner scans) {
        return scans.keepingIn(drawings, name + "/");
    }
}
