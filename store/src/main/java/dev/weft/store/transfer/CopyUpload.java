package dev.weft.store.transfer;

import static dev.weft.store.transfer.FileCalls.PIECE_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.store.disk.DraftCopy;
import dev.weft.store.transfer.FileCalls.Piece;
import dev.weft.store.transfer.FileCalls.Receipt;
import dev.weft.store.transfer.FileCalls.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Sends a sealed draft to one other node, piece by piece. */
final class CopyUpload {
    private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(5);
    private static final long LIVENESS_CHECK_MILLIS = 250;

    /**
     * A few buffers for reuse. Native buffers save two copies of every byte, but are too costly to allocate for each
     * file.
     */
    private static final Queue<ByteBuffer> SPARE_BUFFERS = new ArrayBlockingQueue<>(8);

    private final ClusterNode cluster;
    private final Member peer;
    private final boolean wasFit;
    private final Runnable moved = ProgressWatch.signOfProgress();
    private final FutureTask<Receipt> sending;

    /** @param first the piece at position 0 */
    CopyUpload(ClusterNode cluster, Executor executor, Member peer, DraftCopy draftCopy, Piece first) {
        this.cluster = cluster;
        this.peer = peer;
        this.wasFit = isPeerFit();
        this.sending = new FutureTask<>(() -> send(draftCopy, first));
        executor.execute(sending);
    }

    Member peer() {
        return peer;
    }

    /** Waits as long as a slow disk may need, but no longer than it takes to hear that the peer is down or has fallen sick. */
    Receipt await() throws InterruptedException {
        while (true) {
            try {
                return sending.get(LIVENESS_CHECK_MILLIS, MILLISECONDS);
            } catch (TimeoutException _) {
                if (!cluster.membership().isAlive(peer.id())) {
                    return new Receipt(Verdict.FAILED, "Machine " + peer.machine() + " is down");
                }
                if (wasFit && !isPeerFit()) {
                    return new Receipt(Verdict.FELL_SICK, "Machine " + peer.machine() + " is unwell");
                }
            } catch (ExecutionException e) {
                if (e.getCause() instanceof RpcException failure) {
                    return new Receipt(Verdict.FAILED, failure.getMessage());
                }
                throw new StoreException(
                        Reason.DISK_FAILED,
                        "Machine %s cannot read back a file that it wrote: %s"
                                .formatted(
                                        cluster.self().machine(), e.getCause().getMessage()),
                        e.getCause());
            }
        }
    }

    private boolean isPeerFit() {
        return cluster.membership().isFitFor(Duty.NEW_FILES, peer.id());
    }

    void cancel() {
        sending.cancel(true);
    }

    private Receipt send(DraftCopy draftCopy, Piece first) throws IOException {
        FileRef file = first.file();
        ByteBuffer buffer = borrowBuffer(file.size());
        long position = 0;
        Receipt receipt;
        do {
            int length = (int) Math.min(PIECE_BYTES, file.size() - position);
            draftCopy.read(file, position, buffer.clear().limit(length));
            var piece = new Piece(file, first.attempt(), first.groupRevision(), position);
            position += length;
            Duration timeout = position < file.size() ? PIECE_TIMEOUT : FileWriter.syncTimeMax(file.size());
            receipt = cluster.rpc()
                    .exchange(peer, FileCalls.APPEND, new RpcMessage<>(piece, buffer.flip()), timeout)
                    .value();
            if (receipt.verdict() == Verdict.TAKEN) {
                moved.run();
            }
        } while (receipt.verdict() == Verdict.TAKEN && position < file.size());
        // The buffer is not reused after an exception, when a call that timed out may still be reading it.
        if (buffer.isDirect()) {
            SPARE_BUFFERS.offer(buffer);
        }
        return receipt;
    }

    private static ByteBuffer borrowBuffer(long fileBytes) {
        if (fileBytes < PIECE_BYTES) {
            return ByteBuffer.allocate((int) fileBytes);
        }
        ByteBuffer spare = SPARE_BUFFERS.poll();
        return spare == null ? ByteBuffer.allocateDirect(PIECE_BYTES) : spare;
    }
}
