package dev.weft.training.input.scan;

import com.google.common.base.Throwables;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.BucketReader.Bucket;
import dev.weft.training.input.scan.Shelves.Shelf;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;

/**
 * Does a node's part in giving each copy of a row a segment of its own. That takes the number of the row's copies in the whole
 * source, which is known only where a bucket has been brought together.
 */
final class CopyDealer {
    /** Finds what repeats in a bucket of hashes, and shelves the filter of its strays. */
    static final Endpoint<TallyRequest, Tally> TALLY = new Endpoint<>("feed.tally", TallyRequest.class, Tally.class);

    /** Deals the copies in a bucket of rows, and shelves those that fall in the window. */
    static final Endpoint<DealRequest, Void> DEAL = new Endpoint<>("feed.deal", DealRequest.class, Void.class);

    /** Finds the hashes that come twice in a bucket. */
    static final Endpoint<Bucket, RepeatedHashes> REPEATS =
            new Endpoint<>("feed.repeats", Bucket.class, RepeatedHashes.class);

    record TallyRequest(Bucket bucket, int buckets, Window window, StrayRows.Sizing strays) {}

    record DealRequest(Bucket bucket, Window window) {}

    private final BucketReader buckets;
    private final Function<String, Shelves> shelvesOfScan;

    CopyDealer(Rpc rpc, Function<String, Shelves> shelvesOfScan) {
        this.shelvesOfScan = shelvesOfScan;
        buckets = new BucketReader(rpc, shelvesOfScan);
    }

    void serve(Rpc rpc) {
        rpc.handle(REPEATS, bucket -> onOwnThread(() -> repeats(bucket)));
        rpc.handle(TALLY, request -> onOwnThread(() -> tally(request)));
        rpc.handle(
                DEAL,
                request -> onOwnThread(() -> {
                    deal(request);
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

    private RepeatedHashes repeats(Bucket bucket) {
        var counter = new RepeatedHashes.Counter();
        buckets.forEachPart(
                bucket, part -> part.forEachRow((record, copies, _) -> counter.add(part.content(record), copies)));
        return counter.found();
    }

    private Tally tally(TallyRequest request) {
        var counter = new Counter(request.window, new StrayRows(request.strays));
        buckets.forEachPart(
                request.bucket,
                part -> part.forEachRow((record, copies, records) -> {
                    counter.records += records;
                    if (copies > 1) {
                        counter.add(part.content(record), copies, records);
                    }
                }));
        if (counter.tally.strays() == 0) {
            return counter.tally;
        }
        shelvesOfScan
                .apply(request.bucket.scan())
                .open(Shelf.STRAYS, request.buckets)
                .add(request.bucket.slot(), counter.strays.toBytes());
        long mistaken = (long) (counter.records * counter.strays.errorRate());
        return counter.tally.plus(new Tally(0, 0, 0, mistaken, 0, 0));
    }

    private static final class Counter {
        final Window window;
        final StrayRows strays;
        Tally tally = Tally.NONE;
        long records;

        Counter(Window window, StrayRows strays) {
            this.window = window;
            this.strays = strays;
        }

        void add(long content, long copies, int recordsOfRow) {
            Shuffle shuffle = window.shuffle();
            SegmentRange range = window.segments();
            long before = 0;
            long inside = 0;
            for (long copy = 0; copy < copies; copy++) {
                int segment = shuffle.segmentOf(content, copy);
                before += range.startsAfter(shuffle, segment) ? 1 : 0;
                inside += range.contains(shuffle, segment) ? 1 : 0;
            }
            boolean drawn = window.isHomeOf(content);
            boolean stray = inside > 0 && !drawn;
            if (stray) {
                strays.add(content);
            }
            tally = tally.plus(new Tally(
                    1,
                    inside > 0 ? 1 : 0,
                    stray ? 1 : 0,
                    stray ? recordsOfRow : 0,
                    before - (range.startsAfter(shuffle, shuffle.homeOf(content)) ? copies : 0),
                    inside - (drawn ? copies : 0)));
        }
    }

    private void deal(DealRequest request) {
        SpoolPieceWriter dealt = shelvesOfScan.apply(request.bucket.scan()).open(Shelf.DEALT, request.window.size());
        buckets.forEachPart(request.bucket, part -> {
            var hand = new Hand(request.window, part, dealt);
            part.forEachRow(hand);
            dealt.take(hand.batch);
        });
    }

    /** Deals the rows of one part. Different rows that share a hash come one after another, and their copies are numbered on. */
    private static final class Hand implements SpoolRecords.RowVisitor {
        final SpoolPieceWriter.Batch batch = new SpoolPieceWriter.Batch();
        private final Window window;
        private final SpoolRecords part;
        private final SpoolPieceWriter dealt;
        private final ByteSink payload = new ByteSink();
        private final int[] copiesBySlot;
        private final int[] slotsReached;
        private long content;
        private long nextCopy;

        Hand(Window window, SpoolRecords part, SpoolPieceWriter dealt) {
            this.window = window;
            this.part = part;
            this.dealt = dealt;
            copiesBySlot = new int[window.size()];
            slotsReached = new int[window.size()];
        }

        @Override
        public void visit(int record, long copies, int records) {
            long hash = part.content(record);
            long first = hash == content ? nextCopy : 0;
            content = hash;
            nextCopy = first + copies;
            int reached = 0;
            for (long copy = first; copy < first + copies; copy++) {
                int slot = window.slotOf(hash, copy);
                if (slot < copiesBySlot.length && copiesBySlot[slot]++ == 0) {
                    slotsReached[reached++] = slot;
                }
            }
            payload.clear();
            payload.put(part.payload(record));
            for (int index = 0; index < reached; index++) {
                int slot = slotsReached[index];
                batch.add(slot, hash, copiesBySlot[slot], payload, 0, payload.size());
                copiesBySlot[slot] = 0;
                if (batch.isFull()) {
                    dealt.take(batch);
                }
            }
        }
    }
}
