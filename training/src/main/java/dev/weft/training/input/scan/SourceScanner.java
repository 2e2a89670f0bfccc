package dev.weft.training.input.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.scoring.Scorers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Runs this node's part of every scan, and keeps the result until the scan's gateway asks for it. */
public final class SourceScanner {
    static final Endpoint<ReportRequest, Void> REPORT = new Endpoint<>("feed.report", ReportRequest.class, Void.class);
    static final Endpoint<PieceRequest, Void> PIECE = new Endpoint<>("feed.piece", PieceRequest.class, Void.class);
    static final Endpoint<SealRequest, SealedPiece> SEAL =
            new Endpoint<>("feed.seal", SealRequest.class, SealedPiece.class);
    static final Endpoint<RanksRequest, LowestRanks> RANKS =
            new Endpoint<>("holdout.ranks", RanksRequest.class, LowestRanks.class);
    static final Endpoint<HoldRequest, HoldoutCollector.Sealed> SEAL_HELD_OUT =
            new Endpoint<>("holdout.seal", HoldRequest.class, HoldoutCollector.Sealed.class);
    static final Endpoint<SaveRequest, Saved> SAVE = new Endpoint<>("feed.save", SaveRequest.class, Saved.class);

    /** Answers with the bytes in each slot of a shelf. */
    static final Endpoint<ShelfRequest, long[]> SHELVED =
            new Endpoint<>("feed.shelved", ShelfRequest.class, long[].class);

    /** Answers whether the file could be read. */
    static final Endpoint<LoadRequest, Boolean> LOAD = new Endpoint<>("feed.load", LoadRequest.class, Boolean.class);

    static final Endpoint<String, Void> DROP = new Endpoint<>("feed.drop", String.class, Void.class);

    private static final Endpoint<String, Boolean> IS_OPEN =
            new Endpoint<>("feed.is-open", String.class, Boolean.class);
    private static final Duration IS_OPEN_TIMEOUT = Duration.ofSeconds(2);

    /**
     * How long an unused scan is kept. A gateway that dies cannot drop its scans, but a live one may wait this long for
     * its slowest node.
     */
    private static final Duration ABANDONED_AFTER = Duration.ofHours(1);

    /** A node that is to leave waits no longer for a scan that has not used it. */
    private static final Duration AWAITED_FOR = Duration.ofSeconds(30);

    private static final int SCANS_MAX = 64;

    /** Pieces get two copies, since the second costs little beside the scan that it can save. */
    private static final CopyPlacement PLACEMENT = CopyPlacement.upTo(2);

    /** @param rows how many rows the query handed to this node */
    record ReportRequest(String scan, long rows, boolean ofHeldOut) {}

    record ShelfRequest(String scan, Shelves.Shelf shelf) {}

    /** @param heldOut see {@link KeptCollector#heldOutRows} */
    record Saved(FileRef file, long heldOut) {}

    record PieceRequest(String scan, int index) {}

    record SealRequest(String scan, Shelves.Shelf shelf, Lease lease) {}

    record RanksRequest(String scan, RankBounds bounds) {}

    record HoldRequest(String scan, RankBounds bounds, Lease lease) {}

    record SaveRequest(String scan, long rows, Lease lease) {}

    record LoadRequest(SourceScan scan, FileRef file) {}

    private final ClusterNode node;
    private final Store store;
    private final Scorers scorers;
    private final Path scratch;
    private final Cache<String, ScanShare> shares = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(ABANDONED_AFTER)
            .maximumSize(SCANS_MAX)
            .removalListener((RemovalNotification<String, ScanShare> removal) ->
                    removal.getValue().close())
            .build();

    /** A failed query's tasks may still open lanes, and nobody would drop again what those hold. */
    private final Cache<String, Boolean> dropped =
            CacheBuilder.newBuilder().maximumSize(16 * SCANS_MAX).build();

    public SourceScanner(ClusterNode node, Store store, Scorers scorers, Path scratch) {
        this.node = node;
        this.scorers = scorers;
        this.store = store;
        this.scratch = scratch;
        Rpc rpc = node.rpc();
        rpc.handle(IS_OPEN, ScanResult::isOpenSurvey);
        rpc.handleWithBytes(REPORT, request -> new RpcMessage<>(null, ByteBuffer.wrap(report(request.value()))));
        rpc.handleWithBytes(
                PIECE,
                request -> new RpcMessage<>(
                        null,
                        ByteBuffer.wrap(((SurveyCollector) share(request.value().scan()).collector)
                                .piece(request.value().index()))));
        rpc.handle(SEAL, this::seal);
        rpc.handle(SAVE, this::save);
        rpc.handle(
                SHELVED,
                request -> share(request.scan()).shelves.get(request.shelf()).bytesBySlot());
        rpc.handle(LOAD, request -> CopyDealer.onOwnThread(() -> load(request)));
        new CopyDealer(rpc, this::share).serve(rpc);
        rpc.handle(RANKS, request -> heldOut(request.scan()).ranksUpTo(request.bounds()));
        rpc.handle(
                SEAL_HELD_OUT,
                request -> heldOut(request.scan())
                        .seal(
                                request.bounds(),
                                bytes -> store.write(
                                                request.lease(),
                                                CopyPlacement.upTo(3)
                                                        .byKey(ThreadLocalRandom.current()
                                                                .nextLong()),
                                                bytes)
                                        .ref()));
        rpc.handle(DROP, scan -> {
            drop(scan);
            return null;
        });
    }

    /** Whether stopping this node would cost a scan some of its work. */
    public boolean holdsRows() {
        return shares.asMap().values().stream()
                .anyMatch(share -> System.nanoTime() - share.usedAtNanos < AWAITED_FOR.toNanos());
    }

    private ScanShare begin(SourceScan scan) {
        if (scan.task() instanceof SourceScan.Survey && shares.getIfPresent(scan.id()) == null) {
            dropAbandonedSurveys();
        }
        return shares.asMap().computeIfAbsent(scan.id(), _ -> {
            var shelves = new Shelves(scratch);
            return new ScanShare(scan, collector(scan, shelves), shelves);
        });
    }

    /** A survey whose gateway has died would keep its {@link SurveyMemory} from the same statement, sent again. */
    private void dropAbandonedSurveys() {
        shares.asMap().forEach((scan, share) -> {
            if (share.collector instanceof SurveyCollector && !isAwaited(scan, share.gateway)) {
                drop(scan);
            }
        });
    }

    private boolean isAwaited(String scan, String gateway) {
        try {
            return node.membership()
                    .member(gateway)
                    .map(member -> node.rpc().call(member, IS_OPEN, scan, IS_OPEN_TIMEOUT))
                    .orElse(false);
        } catch (RpcException _) {
            return node.membership().isAlive(gateway);
        }
    }

    private void drop(String scan) {
        dropped.put(scan, true);
        shares.invalidate(scan);
    }

    private void dropIfLate(SourceScan scan) {
        if (dropped.getIfPresent(scan.id()) != null) {
            shares.invalidate(scan.id());
        }
    }

    public ScanLane open(SourceScan scan, List<SourceColumn> columns) {
        ScanLane lane = begin(scan).collector.open(columns);
        dropIfLate(scan);
        return new ScanLane() {
            @Override
            public void add(RowPage rows) {
                share(scan.id()).taken.addAndGet(rows.size());
                lane.add(rows);
            }

            @Override
            public void countIds(long[] ids) {
                lane.countIds(ids);
            }

            @Override
            public void finish() {
                lane.finish();
            }
        };
    }

    public StageLane openStage(SourceScan scan) {
        var collector = (StageCollector) begin(scan).collector;
        dropIfLate(scan);
        return new StageLane(collector.keys(), (slot, chunk) -> {
            share(scan.id()).taken.incrementAndGet();
            collector.add(slot, chunk);
        });
    }

    private ScanCollector collector(SourceScan scan, Shelves shelves) {
        return switch (scan.task()) {
            case SourceScan.Stage stage -> new StageCollector(stage, shelves, store);
            case SourceScan.Survey survey -> new SurveyCollector(survey);
            case SourceScan.Sample sample -> lowest(sample, Optional.empty());
            case SourceScan.Draw draw ->
                new DrawCollector(draw, shelves, draw.heldOut().map(task -> use(task, draw)));
            case SourceScan.Gather gather ->
                new GatherCollector(gather, shelves, store, gather.heldOut().map(task -> use(task, gather.draw())));
        };
    }

    private HeldOutUse use(SourceScan.OfHeldOut task, SourceScan.Draw draw) {
        return switch (task) {
            case SourceScan.Hold hold -> lowest(hold, draw.encoding().target());
            case SourceScan.Validate validate -> new ValidateCollector(validate, scorers);
            case SourceScan.Compare compare -> new CompareCollector(compare, scorers);
        };
    }

    private HoldoutCollector lowest(SourceScan.Lowest task, Optional<PredictionTarget> target) {
        return new HoldoutCollector(task, target, scratch.resolve("holdout-" + UUID.randomUUID()));
    }

    private byte[] report(ReportRequest request) {
        ScanCollector collector = share(request.scan()).checked(request.rows()).collector;
        return request.ofHeldOut() ? collector.heldOut().orElseThrow().report() : collector.report();
    }

    private Saved save(SaveRequest request) throws IOException {
        ScanShare share = share(request.scan()).checked(request.rows());
        try (FileWriter file = store.create(request.lease(), PLACEMENT)) {
            return share.collector instanceof StageCollector stage
                    ? new Saved(stage.save(file), 0)
                    : new Saved(share.save(file), ((KeptCollector) share.collector).heldOutRows());
        }
    }

    private boolean load(LoadRequest request) throws IOException {
        try {
            begin(request.scan());
            dropIfLate(request.scan());
            share(request.scan().id()).load(store, request.file());
            return true;
        } catch (UnreadableFileException _) {
            return false;
        }
    }

    private SealedPiece seal(SealRequest request) throws IOException {
        SpoolPieceWriter piece = share(request.scan()).shelves.get(request.shelf());
        try (FileWriter file = store.create(request.lease(), PLACEMENT)) {
            return new SealedPiece(piece.writeTo(file), piece.rowsBySlot());
        }
    }

    private HoldoutCollector heldOut(String scan) {
        return (HoldoutCollector) share(scan).collector.heldOut().orElseThrow();
    }

    private ScanShare share(String scan) {
        ScanShare share = shares.getIfPresent(scan);
        if (share == null) {
            throw new ClusterException("A node lost what it had read of the model's source");
        }
        share.usedAtNanos = System.nanoTime();
        return share;
    }
}
