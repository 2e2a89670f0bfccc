package dev.weft.training.scoring;

import com.google.common.collect.Lists;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.wire.MatrixCodec;
import dev.weft.training.version.VersionManifest;
import io.airlift.log.Logger;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Multiplies by weights that stay where they are stored. It sends activations and partial sums to the nodes that hold a
 * product's tiles, and serves such requests from other nodes.
 */
final class RemoteProducts {
    private static final Logger LOG = Logger.get(RemoteProducts.class);

    /**
     * The bytes are the activations and then, unless they are all zeros, the sums; the answer is the new sums. Each is a
     * message of {@link MatrixCodec}, after its length.
     */
    private static final Endpoint<Visit, Answer> MULTIPLY = new Endpoint<>("score.multiply", Visit.class, Answer.class);

    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int VISITS_AT_ONCE = 6;

    private static final Duration BACK_OFF_MIN = Duration.ofMillis(50);
    private static final Duration BACK_OFF_MAX = Duration.ofSeconds(5);

    enum Answer {
        SUMS,
        BUSY
    }

    /**
     * A request to multiply by one tile.
     *
     * @param paced whether it is a client's, and so must keep to the holder's quota of processor time
     */
    record Visit(RightOperand factor, int rows, boolean paced) {
        /** The matrices that travel with it. Before a product's first tiles, the sums are all zeros. */
        List<Matrix> sent(Matrix activations, Matrix sums) {
            return factor.inner().from() > 0 ? List.of(activations, sums) : List.of(activations);
        }
    }

    /** @param preferred the id of the holder to ask first, or null if none was up when the version's were chosen */
    private record Call(Visit visit, ByteBuffer bytes, String preferred) {}

    /** A holder fell silent while it was being waited for. */
    private static final class HolderLost extends RuntimeException {}

    private final ClusterNode node;
    private final Store store;
    private final PanelCache panelCache;
    private final ScoringThreads scoringThreads;

    RemoteProducts(ClusterNode node, Store store, PanelCache panelCache, ScoringThreads scoringThreads) {
        this.node = node;
        this.store = store;
        this.panelCache = panelCache;
        this.scoringThreads = scoringThreads;
        node.rpc().handleWithBytes(MULTIPLY, this::receive);
    }

    /** The products of one version. */
    interface OfVersion {
        /** @param factors in ascending order of the inner index */
        void multiply(Matrix left, List<RightOperand> factors, Matrix product);
    }

    /** Every node that sees the same holders up makes the same choice among them, so only one of them caches a tile. */
    OfVersion of(VersionManifest version) {
        Map<FileRef, String> preferred = EvenShares.choose(
                version.tileFiles(),
                FileRef::size,
                file -> store.holders(file).stream().map(Member::id).toList());
        return (left, factors, product) -> multiply(left, factors, product, preferred);
    }

    private void multiply(Matrix left, List<RightOperand> factors, Matrix product, Map<FileRef, String> preferred) {
        Span rows = Span.of(left.rows());
        for (List<RightOperand> wave : waves(factors)) {
            for (List<RightOperand> together : Lists.partition(wave, VISITS_AT_ONCE)) {
                Map<RightOperand, ByteBuffer> answers = new ConcurrentHashMap<>();
                List<Call> calls = together.stream()
                        .map(factor -> call(
                                left,
                                factor,
                                product,
                                preferred.get(factor.tile().file())))
                        .toList();
                FanOut.run(
                        calls,
                        call -> visit(call)
                                .ifPresent(sums -> answers.put(call.visit().factor(), sums)));
                for (RightOperand factor : together) {
                    Matrix sums = product.window(new Rect(rows, factor.outer()));
                    if (answers.containsKey(factor)) {
                        decode(answers.get(factor), List.of(sums));
                    } else {
                        // No holder would do it. The store may still find a copy, and if not, it says why.
                        panelCache.multiply(left.window(new Rect(rows, factor.inner())), factor, sums);
                    }
                }
            }
        }
    }

    /**
     * Groups the tiles into waves. A tile waits for the earlier ones that add to any of its columns, so the tiles of
     * one wave are independent.
     */
    static List<List<RightOperand>> waves(List<RightOperand> factors) {
        List<List<RightOperand>> waves = new ArrayList<>();
        for (RightOperand factor : factors) {
            int wave = waves.size();
            while (wave > 0
                    && waves.get(wave - 1).stream()
                            .noneMatch(other -> other.outer().overlaps(factor.outer()))) {
                wave--;
            }
            if (wave == waves.size()) {
                waves.add(new ArrayList<>());
            }
            waves.get(wave).add(factor);
        }
        return waves;
    }

    private static Call call(Matrix left, RightOperand factor, Matrix product, String preferred) {
        Visit visit = new Visit(factor, left.rows(), ScoringThrottle.isPacing());
        Span rows = Span.of(left.rows());
        Matrix activations = left.window(new Rect(rows, factor.inner()));
        Matrix sums = product.window(new Rect(rows, factor.outer()));
        return new Call(visit, encode(visit.sent(activations, sums)), preferred);
    }

    /** Asks a holder of the tile to multiply. */
    private Optional<ByteBuffer> visit(Call call) {
        List<Member> holders = store.holders(call.visit().factor().tile().file()).stream()
                .sorted(Comparator.comparing((Member holder) -> !holder.id().equals(call.preferred()))
                        .thenComparing(Member::id))
                .toList();
        for (Member holder : holders) {
            try {
                return Optional.of(visit(holder, call));
            } catch (RpcException | HolderLost e) {
                LOG.debug(e, "Node %s did not multiply by its tile", holder.id());
            }
        }
        return Optional.empty();
    }

    /** Asks one holder, and waits if it is busy, since fetching its tile instead would cost both nodes more. */
    private ByteBuffer visit(Member holder, Call call) {
        for (long pause = BACK_OFF_MIN.toNanos(); ; pause = Math.min(2 * pause, BACK_OFF_MAX.toNanos())) {
            RpcMessage<Answer> answer = ask(holder, call);
            if (answer.value() == Answer.SUMS) {
                return answer.data();
            }
            ScoringThrottle.nap(ThreadLocalRandom.current().nextLong(pause / 2, pause));
        }
    }

    private RpcMessage<Answer> ask(Member holder, Call call) {
        AtomicReference<RpcMessage<Answer>> answer = new AtomicReference<>();
        FanOut.run(
                List.of(new RpcMessage<>(call.visit(), call.bytes().duplicate())),
                request -> answer.set(node.rpc().exchange(holder, MULTIPLY, request, TIMEOUT)),
                () -> {
                    if (!node.membership().isAlive(holder.id())) {
                        throw new HolderLost();
                    }
                });
        return answer.get();
    }

    /**
     * Hands a request to a scoring thread. The call's virtual thread would keep its carrier from all other calls if it
     * did the arithmetic itself.
     */
    private RpcMessage<Answer> receive(RpcMessage<Visit> request) throws InterruptedException, ExecutionException {
        var sums = new FutureTask<>(() -> serve(request.value(), request.data()));
        try {
            (request.value().paced() ? scoringThreads.pacedVisits : scoringThreads.promptVisits).execute(sums);
        } catch (RejectedExecutionException _) {
            return RpcMessage.of(Answer.BUSY);
        }
        return new RpcMessage<>(Answer.SUMS, sums.get());
    }

    private ByteBuffer serve(Visit visit, ByteBuffer bytes) {
        try (Arena arena = Arena.ofConfined()) {
            Matrix left =
                    Matrix.allocate(arena, visit.rows(), visit.factor().inner().length());
            Matrix sums =
                    Matrix.allocate(arena, visit.rows(), visit.factor().outer().length());
            decode(bytes, visit.sent(left, sums));
            panelCache.multiply(left, visit.factor(), sums);
            return encode(List.of(sums));
        }
    }

    private static ByteBuffer encode(List<Matrix> matrices) {
        try (Arena arena = Arena.ofConfined()) {
            List<MemorySegment> messages = new ArrayList<>();
            int total = 0;
            for (Matrix matrix : matrices) {
                MemorySegment room =
                        arena.allocate(MatrixCodec.maxBytes(matrix.rows(), matrix.cols()), Matrix.ALIGNMENT);
                messages.add(room.asSlice(0, MatrixCodec.encode(matrix, null, MatrixCodec.Effort.TIGHT, room)));
                total += Integer.BYTES + (int) messages.getLast().byteSize();
            }
            ByteBuffer bytes = ByteBuffer.allocate(total);
            messages.forEach(message -> bytes.putInt((int) message.byteSize()).put(message.asByteBuffer()));
            return bytes.flip();
        }
    }

    private static void decode(ByteBuffer bytes, List<Matrix> into) {
        ByteBuffer rest = bytes.slice();
        for (Matrix matrix : into) {
            int length = rest.getInt();
            MemorySegment onHeap = MemorySegment.ofBuffer(rest).asSlice(0, length);
            try (Arena arena = Arena.ofConfined()) {
                MatrixCodec.decode(arena.allocate(length, Matrix.ALIGNMENT).copyFrom(onHeap), matrix);
            }
            rest.position(rest.position() + length);
        }
    }
}
