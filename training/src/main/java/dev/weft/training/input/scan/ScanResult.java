package dev.weft.training.input.scan;

import com.google.common.collect.Iterables;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.executor.ScratchException;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.training.encoding.fit.SplitProfile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** A finished scan, as its gateway sees it. Closing it frees what the nodes hold. */
public final class ScanResult implements AutoCloseable {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SEAL_TIMEOUT = Duration.ofMinutes(10);
    private static final int NODES_ASKED_AT_ONCE = 8;

    private static final Set<String> OPEN_SURVEYS = ConcurrentHashMap.newKeySet();

    private final ClusterNode node;
    private final String scan;
    private final Map<String, Long> rowsByNode;
    private boolean closed;

    private ScanResult(ClusterNode node, String scan, Map<String, Long> rowsByNode) {
        this.node = node;
        this.scan = scan;
        this.rowsByNode = rowsByNode;
    }

    /** @param handOver returns how much each node has been handed */
    static ScanResult of(ClusterNode node, SourceScan.Task task, Function<SourceScan, Map<String, Long>> handOver) {
        SourceScan scan =
                new SourceScan(UUID.randomUUID().toString(), node.self().id(), task);
        if (task instanceof SourceScan.Survey) {
            OPEN_SURVEYS.add(scan.id());
        }
        try {
            return new ScanResult(node, scan.id(), handOver.apply(scan));
        } catch (RuntimeException e) {
            drop(node, scan.id(), node.membership().alive());
            throw e;
        }
    }

    static boolean isOpenSurvey(String scan) {
        return OPEN_SURVEYS.contains(scan);
    }

    /** Hands over each node's id and report, one at a time and in any order. */
    public <T> void forEachReport(Class<T> type, BiConsumer<String, T> consumer) {
        forEachReport(false, type, consumer);
    }

    /** Does the same for what the nodes have made of the held-out rows. */
    public <T> void forEachHeldOutReport(Class<T> type, Consumer<T> consumer) {
        forEachReport(true, type, (_, report) -> consumer.accept(report));
    }

    private <T> void forEachReport(boolean ofHeldOut, Class<T> type, BiConsumer<String, T> consumer) {
        Object oneAtATime = new Object();
        onEach(rowsByNode.keySet(), member -> {
            var request = new SourceScanner.ReportRequest(scan, rowsByNode.get(member.id()), ofHeldOut);
            byte[] json = fetch(member, SourceScanner.REPORT, request);
            synchronized (oneAtATime) {
                consumer.accept(member.id(), Json.read(json, type));
            }
        });
    }

    SplitProfile.Piece pieceOfSurvey(String nodeId, int index) {
        Member member = node.membership().member(nodeId).orElseThrow(ScanResult::nodeLost);
        return Json.read(
                fetch(member, SourceScanner.PIECE, new SourceScanner.PieceRequest(scan, index)),
                SplitProfile.Piece.class);
    }

    private <R> byte[] fetch(Member member, Endpoint<R, Void> endpoint, R request) {
        ByteBuffer data = node.rpc()
                .exchange(member, endpoint, RpcMessage.of(request), REPORT_TIMEOUT)
                .data();
        byte[] json = new byte[data.remaining()];
        data.get(json);
        return json;
    }

    /**
     * What all nodes have on one shelf.
     *
     * @param bySlot in bytes. It has no slots if there are none
     * @param holders the nodes that have any
     */
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    record Shelved(long[] bySlot, List<String> holders) {}

    Shelved shelved(Shelves.Shelf shelf) {
        Map<String, long[]> byNode = new ConcurrentHashMap<>();
        var request = new SourceScanner.ShelfRequest(scan, shelf);
        onEach(
                rowsByNode.keySet(),
                member -> byNode.put(
                        member.id(), node.rpc().call(member, SourceScanner.SHELVED, request, REPORT_TIMEOUT)));
        byNode.values().removeIf(bytes -> Arrays.stream(bytes).sum() == 0);
        long[] sums = new long
                [byNode.values().stream().findAny().map(bytes -> bytes.length).orElse(0)];
        byNode.values().forEach(bytes -> DrawCounts.addUp(sums, bytes));
        return new Shelved(sums, List.copyOf(byNode.keySet()));
    }

    /** Has each node put all that it holds in the store. */
    KeptPieces.Made save(Lease lease) {
        List<SourceScanner.Saved> saved = new CopyOnWriteArrayList<>();
        onEach(
                rowsByNode.keySet(),
                member -> saved.add(node.rpc()
                        .call(
                                member,
                                SourceScanner.SAVE,
                                new SourceScanner.SaveRequest(scan, rowsByNode.get(member.id()), lease),
                                SEAL_TIMEOUT)));
        return new KeptPieces.Made(
                saved.stream().map(SourceScanner.Saved::file).toList(),
                saved.stream().mapToLong(SourceScanner.Saved::heldOut).sum());
    }

    /** Has the nodes take up what others have saved, and returns the files that they could not read. */
    Set<FileRef> load(SourceScan.Task task, Map<String, List<FileRef>> filesByNode) {
        Set<FileRef> unreadable = ConcurrentHashMap.newKeySet();
        Runnable progress = ProgressWatch.signOfProgress();
        onAllTogether(member -> {
            for (FileRef file : filesByNode.get(member.id())) {
                if (!node.rpc()
                        .call(
                                member,
                                SourceScanner.LOAD,
                                new SourceScanner.LoadRequest(
                                        new SourceScan(scan, node.self().id(), task), file),
                                SEAL_TIMEOUT)) {
                    unreadable.add(file);
                }
                progress.run();
            }
        });
        return unreadable;
    }

    String id() {
        return scan;
    }

    List<Member> members() {
        return rowsByNode.keySet().stream()
                .map(id -> node.membership().member(id).orElseThrow(ScanResult::nodeLost))
                .toList();
    }

    /** Tells some nodes to put a shelf in the store as it is. */
    List<SealedPiece> seal(Shelves.Shelf shelf, Collection<String> nodes, Lease lease) {
        List<SealedPiece> pieces = new CopyOnWriteArrayList<>();
        var request = new SourceScanner.SealRequest(scan, shelf, lease);
        onEach(nodes, member -> pieces.add(node.rpc().call(member, SourceScanner.SEAL, request, SEAL_TIMEOUT)));
        return List.copyOf(pieces);
    }

    /** Asks the nodes a few at a time, and each only for the ranks that can still be among the lowest, so little travels however many there are. */
    LowestRanks lowestRanks(SourceScan.Lowest task) {
        // A report also shows that its node has neither lost rows nor seen any twice.
        forEachHeldOutReport(Boolean.class, _ -> {});
        LowestRanks lowest = LowestRanks.none(task);
        for (List<String> nodes : Iterables.partition(rowsByNode.keySet(), NODES_ASKED_AT_ONCE)) {
            List<LowestRanks> ranks = new CopyOnWriteArrayList<>();
            var request = new SourceScanner.RanksRequest(scan, lowest.candidates(task));
            onEach(nodes, member -> ranks.add(node.rpc().call(member, SourceScanner.RANKS, request, REPORT_TIMEOUT)));
            lowest = ranks.stream().reduce(lowest, (some, more) -> some.plus(more, task));
        }
        return lowest;
    }

    /** Has the nodes put the rows of the lowest ranks among them all in the store. */
    public List<FileRef> sealLowest(SourceScan.Sample sample, Lease lease) {
        return sealLowest(sample, lowestRanks(sample), lease).files();
    }

    LowestRows sealLowest(SourceScan.Lowest task, LowestRanks ranks, Lease lease) {
        List<HoldoutCollector.Sealed> parts = new CopyOnWriteArrayList<>();
        var request = new SourceScanner.HoldRequest(scan, ranks.sample(task), lease);
        onEach(
                rowsByNode.keySet(),
                member -> parts.add(node.rpc().call(member, SourceScanner.SEAL_HELD_OUT, request, SEAL_TIMEOUT)));
        List<FileRef> files =
                parts.stream().flatMap(part -> part.files().stream()).toList();
        long[] drawn = new long[task.strata()];
        Arrays.setAll(
                drawn,
                stratum ->
                        parts.stream().mapToLong(part -> part.drawn()[stratum]).sum());
        return ranks.isUniform(task)
                ? new LowestRows(files, List.of())
                : LowestRows.weighted(
                        files,
                        task instanceof SourceScan.Hold hold && hold.byId()
                                ? ranks.rowsBehind(task, drawn)
                                : Arrays.stream(ranks.seen()).asDoubleStream().toArray(),
                        drawn);
    }

    /**
     * Calls each node, and fails once one has been down for a while. A node that falls silent would otherwise hold the
     * scan up until its call timed out.
     */
    private void onEach(Collection<String> nodes, Consumer<Member> call) {
        Set<String> awaited = ConcurrentHashMap.newKeySet();
        awaited.addAll(nodes);
        call(nodes, awaited, member -> {
            call.accept(member);
            awaited.remove(member.id());
        });
    }

    /** Calls every node, for work in which each needs all the others until the end. */
    void onAllTogether(Consumer<Member> call) {
        call(rowsByNode.keySet(), rowsByNode.keySet(), call);
    }

    private void call(Collection<String> nodes, Set<String> needed, Consumer<Member> call) {
        var watch = new DownWatch(node.membership()::isAlive, node.clock());
        FanOut.run(
                nodes,
                id -> {
                    Member member = node.membership().member(id).orElseThrow(ScanResult::nodeLost);
                    try {
                        call.accept(member);
                    } catch (RemoteFailure e) {
                        throw naming(member, e);
                    }
                },
                () -> {
                    if (watch.hasLostAnyOf(needed)) {
                        throw nodeLost();
                    }
                });
    }

    /** A node does not say whose disk it is that has damaged its temporary file. */
    static ClusterException naming(Peer node, RemoteFailure failure) {
        return failure.is(ScratchException.class)
                ? new ClusterException("The node at %s: %s".formatted(node.address(), failure.getMessage()), failure)
                : failure;
    }

    private static ClusterException nodeLost() {
        return new ClusterException("A node was lost while it read the model's source");
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        drop(
                node,
                scan,
                node.membership().alive().stream()
                        .filter(member -> rowsByNode.containsKey(member.id()))
                        .toList());
    }

    private static void drop(ClusterNode node, String scan, List<Member> members) {
        OPEN_SURVEYS.remove(scan);
        for (Member member : members) {
            Thread.startVirtualThread(() -> {
                try {
                    node.rpc().call(member, SourceScanner.DROP, scan, REPORT_TIMEOUT);
                } catch (RpcException e) {
                    // The node will find the scan abandoned.
                }
            });
        }
    }
}
