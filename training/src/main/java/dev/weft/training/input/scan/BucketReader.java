package dev.weft.training.input.scan;

import com.google.common.collect.Lists;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.executor.memory.RandomAccessBytes;
import dev.weft.training.input.scan.Shelves.Shelf;
import dev.weft.training.input.scan.SpoolPieceWriter.Chunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;

/** Brings one bucket's records together from all nodes of a scan, in parts that are small enough to sort in memory. */
final class BucketReader {
    private static final Endpoint<ChunkRequest, Integer> CHUNK =
            new Endpoint<>("feed.chunk", ChunkRequest.class, Integer.class);
    private static final Duration CHUNK_TIMEOUT = Duration.ofMinutes(2);
    private static final int NODES_ASKED_AT_ONCE = 8;

    /** Sorting takes up to twice this on the heap. */
    private static final long PART_BYTES = 8 << 20;

    private static final int PARTS_MAX = 4096;
    private static final int COMBINED_RECORDS = 1 << 14;

    /**
     * One slot of a shelf, on all of a scan's nodes.
     *
     * @param bytes on all of them together
     */
    record Bucket(String scan, Shelf shelf, int slot, long bytes, List<Peer.Named> nodes) {}

    record ChunkRequest(String scan, Shelf shelf, int slot, int start) {}

    private record Answer(Peer node, Chunk chunk) {}

    private final Rpc rpc;
    private final Function<String, Shelves> shelvesOfScan;

    BucketReader(Rpc rpc, Function<String, Shelves> shelvesOfScan) {
        this.rpc = rpc;
        this.shelvesOfScan = shelvesOfScan;
        rpc.handleWithBytes(CHUNK, message -> {
            ChunkRequest request = message.value();
            Chunk chunk = shelvesOfScan.apply(request.scan).get(request.shelf).read(request.slot, request.start);
            return new RpcMessage<>(chunk.next(), chunk.records());
        });
    }

    /** All records of one hash are in the same part. A part is valid only while the consumer has it. */
    void forEachPart(Bucket bucket, Consumer<SpoolRecords> consumer) {
        if (bucket.bytes <= PART_BYTES) {
            load(bucket.bytes, into -> fetch(bucket, into), consumer);
            return;
        }
        Shelves shelves = shelvesOfScan.apply(bucket.scan);
        int count = (int) Math.min(PARTS_MAX, Math.ceilDiv(bucket.bytes, PART_BYTES));
        try (SpoolPieceWriter parts = shelves.loose(count)) {
            var combiner = new RecordCombiner(parts, COMBINED_RECORDS);
            fetch(
                    bucket,
                    chunk -> load(
                            chunk.records().remaining(),
                            into -> into.accept(chunk),
                            records -> records.addTo(
                                    combiner, content -> Bucketing.PARTS_OF_A_BUCKET.of(content, count))));
            combiner.flush();
            long[] bytes = parts.bytesBySlot();
            for (int part = 0; part < count; part++) {
                shelves.checkOpen();
                int slot = part;
                load(bytes[part], into -> read(parts, slot, into), consumer);
            }
        }
    }

    /** The records go off the heap, as a segment's do, so that the code which reads batches is compiled for one kind of memory. */
    private static void load(long bytes, Consumer<Consumer<Chunk>> chunks, Consumer<SpoolRecords> consumer) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = arena.allocate(bytes);
            var filled = memory.asByteBuffer();
            chunks.accept(chunk -> filled.put(chunk.records()));
            consumer.accept(new SpoolRecords(new RandomAccessBytes.InMemory(memory), filled.position()));
        }
    }

    private static void read(SpoolPieceWriter parts, int slot, Consumer<Chunk> consumer) {
        try {
            for (int start = 0; start >= 0; ) {
                Chunk chunk = parts.read(slot, start);
                consumer.accept(chunk);
                start = chunk.next();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read sampled rows from disk: " + e.getMessage(), e);
        }
    }

    /** Each bucket begins at another node, so that they are not all asked in the same order. */
    private void fetch(Bucket bucket, Consumer<Chunk> consumer) {
        List<Peer.Named> nodes = new ArrayList<>(bucket.nodes);
        Collections.rotate(nodes, bucket.slot);
        for (List<Peer.Named> some : Lists.partition(nodes, NODES_ASKED_AT_ONCE)) {
            Queue<Answer> firsts = new ConcurrentLinkedQueue<>();
            FanOut.run(some, node -> firsts.add(new Answer(node, chunk(node, bucket, 0))));
            for (Answer first : firsts) {
                Chunk chunk = first.chunk;
                consumer.accept(chunk);
                while (chunk.next() >= 0) {
                    chunk = chunk(first.node, bucket, chunk.next());
                    consumer.accept(chunk);
                }
            }
        }
    }

    private Chunk chunk(Peer node, Bucket bucket, int start) {
        var request = new ChunkRequest(bucket.scan, bucket.shelf, bucket.slot, start);
        try {
            RpcMessage<Integer> answer = rpc.exchange(node, CHUNK, RpcMessage.of(request), CHUNK_TIMEOUT);
            return new Chunk(answer.data(), Objects.requireNonNull(answer.value()));
        } catch (RemoteFailure e) {
            throw ScanResult.naming(node, e);
        }
    }
}
