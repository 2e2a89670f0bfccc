package dev.weft.training.input.scan;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.store.Lease;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.scan.BucketReader.Bucket;
import dev.weft.training.input.scan.Shelves.Shelf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Hands the buckets of a finished scan to its nodes' {@link CopyDealer}s, from the gateway. */
final class Dealing {
    /** A lost node is noticed long before this. */
    private static final Duration BUCKET_TIMEOUT = Duration.ofHours(1);

    private static final int BUCKETS_AT_ONCE_MAX = 4;
    private static final long NODE_BYTES_FOR_A_BUCKET = 1L << 30;

    /** The filters of strays, which every scanning node holds, take at most one part in this many of its memory. */
    private static final int SHARE_OF_MEMORY = 64;

    private static final long FILTER_BYTES_MIN = 1 << 20;

    private static final double STRAY_SHARE_MIN = 1e-3;

    private final ClusterNode node;
    private final ScanResult scan;

    private final Set<String> nodesWithStrays = ConcurrentHashMap.newKeySet();

    Dealing(ClusterNode node, ScanResult scan) {
        this.node = node;
        this.scan = scan;
    }

    /** Counts the copies of every row of a {@link SourceScan.Draw}, from its buckets of hashes. */
    Tally tally(SourceScan.Draw draw, long sourceRows) {
        long memory =
                scan.members().stream().mapToLong(Member::memoryBytes).min().orElse(0);
        // Any row may have copies on both sides.
        double share = Math.max(
                draw.examples().share(),
                draw.encoding().holdout().map(Holdout::share).orElse(STRAY_SHARE_MIN));
        var sizing = StrayRows.Sizing.of(
                sourceRows, share, draw.hashBuckets(), Math.max(FILTER_BYTES_MIN, memory / SHARE_OF_MEMORY));
        Tally[] total = {Tally.none(draw)};
        forEachBucket(Shelf.HASHES, (member, bucket) -> {
            Tally tally = call(member, CopyDealer.TALLY, new CopyDealer.TallyRequest(bucket, draw.heldOut(), sizing));
            synchronized (total) {
                total[0] = total[0].plus(tally);
            }
            if (tally.strays() + tally.heldOutStrays() > 0) {
                nodesWithStrays.add(member.id());
            }
        });
        return total[0];
    }

    /** Puts the filters that {@link #tally} has made in the store. */
    List<StrayRows.Stored> storeStrays(Lease lease) {
        List<StrayRows.Stored> filters = new ArrayList<>();
        for (SealedPiece sealed : scan.seal(Shelf.STRAYS, nodesWithStrays, lease)) {
            SpoolPiece piece = sealed.piece();
            for (int bucket = 0; bucket < sealed.rows().length; bucket++) {
                if (piece.bytes(bucket) > 0) {
                    filters.add(new StrayRows.Stored(
                            bucket, piece.file(), piece.offsets()[bucket], Math.toIntExact(piece.bytes(bucket))));
                }
            }
        }
        return filters;
    }

    /** Deals every copy of the examples that the scan has kept, corrects the counts, and puts those that fall in their windows in the store. */
    List<SealedPiece> deal(DrawCounts counts, Lease lease) {
        Set<String> dealers = ConcurrentHashMap.newKeySet();
        forEachBucket(Shelf.ROWS, (member, bucket) -> {
            DrawCounts correction = call(member, CopyDealer.DEAL, bucket);
            synchronized (counts) {
                counts.add(correction);
            }
            dealers.add(member.id());
        });
        return scan.seal(Shelf.DEALT, dealers, lease);
    }

    /** Hands the held-out copies that the scan has shelved to the nodes' collectors. */
    void handOnHeldOut(List<SourceColumn> columns) {
        forEachBucket(
                Shelf.HELD_OUT,
                (member, bucket) -> call(member, CopyDealer.HAND_ON, new CopyDealer.HandOnRequest(bucket, columns)));
    }

    /** What the user has to mend must not pass for a fault of the cluster. */
    private <Q, A> A call(Member member, Endpoint<Q, A> endpoint, Q request) {
        try {
            return node.rpc().call(member, endpoint, request, BUCKET_TIMEOUT);
        } catch (RemoteFailure e) {
            if (e.is(FeedException.class) || e.is(EncodingException.class)) {
                throw new FeedException(String.valueOf(e.getMessage()));
            }
            throw e;
        }
    }

    private static int bucketsAtOnce(Member member) {
        return Math.clamp(
                Math.min(member.cores(), member.memoryBytes() / NODE_BYTES_FOR_A_BUCKET), 1, BUCKETS_AT_ONCE_MAX);
    }

    /** Each node takes the next bucket when it has finished one, so a slow node takes fewer. */
    private void forEachBucket(Shelf shelf, BiConsumer<Member, Bucket> work) {
        long[] bytes = scan.shelved(shelf).bySlot();
        List<Peer.Named> peers = scan.members().stream()
                .map(member -> new Peer.Named(member.id(), member.address()))
                .toList();
        Queue<Bucket> left = new ConcurrentLinkedQueue<>();
        IntStream.range(0, bytes.length)
                .filter(slot -> bytes[slot] > 0)
                .forEach(slot -> left.add(new Bucket(scan.id(), shelf, slot, bytes[slot], peers)));
        Runnable progress = ProgressWatch.signOfProgress();
        scan.onAllTogether(member ->
                FanOut.run(IntStream.range(0, bucketsAtOnce(member)).boxed().toList(), _ -> {
                    for (Bucket bucket = left.poll(); bucket != null; bucket = left.poll()) {
                        work.accept(member, bucket);
                        progress.run();
                    }
                }));
    }
}
