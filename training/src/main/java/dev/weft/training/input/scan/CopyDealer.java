package dev.weft.training.input.scan;

import com.google.common.base.Throwables;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.input.scan.BucketReader.Bucket;
import dev.weft.training.input.scan.Shelves.Shelf;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Does a node's part in giving each copy of a row a side, a rank and a segment of its own. That takes the number of the row's copies in the whole
 * source, which is known only where a bucket has been brought together.
 */
final class CopyDealer {
    /** Finds what repeats in a bucket of hashes, and shelves the filter of its strays. */
    static final Endpoint<TallyRequest, Tally> TALLY = new Endpoint<>("feed.tally", TallyRequest.class, Tally.class);

    /** Deals the copies in a bucket of examples, and answers with a correction of the counts. */
    static final Endpoint<Bucket, DrawCounts> DEAL = new Endpoint<>("feed.deal", Bucket.class, DrawCounts.class);

    /** Hands the held-out copies in a bucket to the node's {@link HeldOutUse}. */
    static final Endpoint<HandOnRequest, Void> HAND_ON =
            new Endpoint<>("feed.hand-on", HandOnRequest.class, Void.class);

    private static final int COPIES_AT_ONCE = 1024;
    private static final int BYTES_AT_ONCE = 1 << 20;

    /** @param heldOut in place of the draw's own */
    record TallyRequest(Bucket bucket, Optional<SourceScan.OfHeldOut> heldOut, StrayRows.Sizing strays) {}

    record HandOnRequest(Bucket bucket, List<SourceColumn> columns) {}

    private final BucketReader buckets;
    private final Function<String, ScanShare> shares;

    CopyDealer(Rpc rpc, Function<String, ScanShare> shares) {
        this.shares = shares;
        buckets = new BucketReader(rpc, scan -> shares.apply(scan).shelves);
    }

    void serve(Rpc rpc) {
        rpc.handle(TALLY, request -> onOwnThread(() -> tally(request)));
        rpc.handle(DEAL, bucket -> onOwnThread(() -> deal(bucket)));
        rpc.handle(
                HAND_ON,
                request -> onOwnThread(() -> {
                    handOn(request);
                    return null;
                }));
    }

    /** Sorting on a virtual thread would keep a small node's only carrier thread from its calls. */
    static <T> T onOwnThread(Callable<T> work) throws InterruptedException {
        var task = new FutureTask<>(work);
        Thread.ofPlatform().daemon().name("copy-dealer").start(task);
        try {
            return task.get();
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }

    private static SourceScan.Draw drawOf(ScanShare share) {
        return share.task instanceof SourceScan.Gather gather ? gather.draw() : (SourceScan.Draw) share.task;
    }

    private Tally tally(TallyRequest request) {
        ScanShare share = shares.apply(request.bucket.scan());
        SourceScan.Draw draw = drawOf(share);
        var counter = new CopyCounter(request.heldOut.map(draw::with).orElse(draw), request.strays);
        buckets.forEachPart(request.bucket, counter::add);
        Tally tally = counter.tally(request.bucket.bytes() / SpoolPiece.USUAL_HEADER_BYTES);
        if (tally.strays() + tally.heldOutStrays() > 0) {
            share.shelves.open(Shelf.STRAYS, draw.hashBuckets()).add(request.bucket.slot(), counter.filter.toBytes());
        }
        return tally;
    }

    private DrawCounts deal(Bucket bucket) {
        ScanShare share = shares.apply(bucket.scan());
        SourceScan.Draw draw = drawOf(share);
        var dealer = new ExampleDealer(
                draw, share.shelves.open(Shelf.DEALT, draw.examples().slots()));
        buckets.forEachPart(
                bucket,
                share.task instanceof SourceScan.Gather
                        ? dealer::dealGathered
                        : part -> dealer.dealDrawn(part, bucket.slot()));
        return dealer.correction;
    }

    private void handOn(HandOnRequest request) {
        ScanShare share = shares.apply(request.bucket.scan());
        var rules = new DrawRules(drawOf(share));
        var page =
                new HeldOutPage(share.collector.heldOut().orElseThrow().openHeldOut(request.columns), request.columns);
        buckets.forEachPart(
                request.bucket,
                part -> part.forEachHash(true, (content, rows) -> {
                    for (SpoolRecords.Row row : rows) {
                        ByteCursor in = part.open(row.record());
                        Lot lot = Lot.read(content, in);
                        rules.requireDivisible(lot, row.copies());
                        page.begin(in.memory().asSlice(in.offset()).toArray(ValueLayout.JAVA_BYTE));
                        LongStream.range(0, row.copies())
                                .filter(copy -> rules.holdsOut(lot, copy))
                                .forEach(copy -> page.addCopy(RowHashes.ofCopy(content, copy)));
                    }
                }));
        page.flush();
    }

    /** Makes pages of {@link StoredRows} again. */
    private static final class HeldOutPage {
        private final HeldOutUse.Lane lane;
        private final List<SourceColumn> columns;
        private final ByteSink stored = new ByteSink();
        private final int[] rows = new int[COPIES_AT_ONCE];
        private final long[] names = new long[COPIES_AT_ONCE];
        private byte[] values = {};
        private boolean isStored;
        private int size;
        private int copies;

        HeldOutPage(HeldOutUse.Lane lane, List<SourceColumn> columns) {
            this.lane = lane;
            this.columns = columns;
        }

        void begin(byte[] row) {
            if (stored.size() >= BYTES_AT_ONCE) {
                flush();
            }
            values = row;
            isStored = false;
        }

        void addCopy(long name) {
            if (!isStored) {
                // The number of its copies, which nobody reads.
                stored.putLong(0);
                stored.put(values);
                size++;
                isStored = true;
            }
            rows[copies] = size - 1;
            names[copies++] = name;
            if (copies == COPIES_AT_ONCE) {
                flush();
            }
        }

        void flush() {
            if (copies > 0) {
                RowPage page = StoredRows.read(
                                columns, Arrays.copyOf(stored.contents().array(), stored.size()))
                        .page();
                lane.add(page, Arrays.copyOf(rows, copies), Arrays.copyOf(names, copies));
            }
            stored.clear();
            size = 0;
            copies = 0;
            isStored = false;
        }
    }
}
