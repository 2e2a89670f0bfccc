package dev.weft.training.input.scan;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Peer;
import dev.weft.store.Lease;
import dev.weft.training.input.order.Window;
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
public final class Dealing {
    /** A lost node is noticed long before this. */
    private static final Duration BUCKET_TIMEOUT = Duration.ofHours(1);

    private static final int BUCKETS_AT_ONCE_MAX = 4;
    private static final long NODE_BYTES_FOR_A_BUCKET = 1L << 30;

    /** The filters of strays, which every scanning node holds, take at most one part in this many of its memory. */
    private static final int SHARE_OF_MEMORY = 64;

    private static final long FILTER_BYTES_MIN = 1 << 20;

    private final ClusterNode node;
    private final ScanResult scan;

    private final Set<String> nodesWithStrays = ConcurrentHashMap.newKeySet();

    public Dealing(ClusterNode node, ScanResult scan) {
        this.node = node;
        this.scan = scan;
    }

    /** Counts the copies of every row of a {@link SourceScan.Draw}, from its buckets of hashes. */
    public Tally tally(Window window, long sourceRows, long[] hashBytes) {
        long memory =
                scan.members().stream().mapToLong(Member::memoryBytes).min().orElse(0);
        var sizing = StrayRows.Sizing.of(
                sourceRows, window.share(), hashBytes.length, Math.max(FILTER_BYTES_MIN, memory / SHARE_OF_MEMORY));
        Queue<Tally> tallies = new ConcurrentLinkedQueue<>();
        forEachBucket(Shelf.HASHES, hashBytes, (member, bucket) -> {
            var request = new CopyDealer.TallyRequest(bucket, hashBytes.length, window, sizing);
            Tally tally = node.rpc().call(member, CopyDealer.TALLY, request, BUCKET_TIMEOUT);
            tallies.add(tally);
            if (tally.strays() > 0) {
                nodesWithStrays.add(member.id());
            }
        });
        return tallies.stream().reduce(Tally.NONE, Tally::plus);
    }

    /** Counts the buckets of a {@link SourceScan.Repeats}. */
    RepeatedHashes findRepeats(long[] hashBytes) {
        Queue<RepeatedHashes> found = new ConcurrentLinkedQueue<>();
        forEachBucket(
                Shelf.HASHES,
                hashBytes,
                (member, bucket) -> found.add(node.rpc().call(member, CopyDealer.REPEATS, bucket, BUCKET_TIMEOUT)));
        return RepeatedHashes.union(found);
    }

    /** Puts the filters that {@link #tally} has made in the store. */
    public List<StrayRows.Stored> storeStrays(Lease lease) {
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

    /** Deals every copy of the rows that the scan has kept, and puts those that fall in the window in the store. */
    public List<SealedPiece> deal(Window window, long[] rowBytes, Lease lease) {
        Set<String> dealers = ConcurrentHashMap.newKeySet();
        forEachBucket(Shelf.ROWS, rowBytes, (member, bucket) -> {
            node.rpc().call(member, CopyDealer.DEAL, new CopyDealer.DealRequest(bucket, window), BUCKET_TIMEOUT);
            dealers.add(member.id());
        });
        return scan.seal(Shelf.DEALT, dealers, lease);
    }

    private static int bucketsAtOnce(Member member) {
        return Math.clamp(
                Math.min(member.cores(), member.memoryBytes() / NODE_BYTES_FOR_A_BUCKET), 1, BUCKETS_AT_ONCE_MAX);
    }

    /** Each node takes the next bucket when it has finished one, so a slow node takes fewer. */
    private void forEachBucket(Shelf shelf, long[] bytes, BiConsumer<Member, Bucket> work) {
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
