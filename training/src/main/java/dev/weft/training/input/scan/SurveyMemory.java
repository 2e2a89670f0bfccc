package dev.weft.training.input.scan;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Heap;
import dev.weft.executor.NodeMemory;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.fit.ProfileSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;

/**
 * A part of the heap for the profiles of sources, which no query's account holds. Each use has a part of its own, so that a
 * gateway never waits for what its own scan holds. See journal/inputs-that-change.md.
 */
record SurveyMemory(NodeMemory memory, Duration patience) {
    /** For a node's share of each survey. It is a query's thread that waits, so it soon gives up. */
    static final SurveyMemory OF_SHARES = new SurveyMemory(new NodeMemory(Heap.BYTES / 4), Duration.ofSeconds(5));

    /** For threads to work side by side. They share one profile when this is used up. */
    static final SurveyMemory OF_LANES = new SurveyMemory(new NodeMemory(Heap.BYTES / 16), Duration.ZERO);

    /** For a gateway to merge the shares, and to fit the encoding. */
    static final SurveyMemory OF_WHOLES = new SurveyMemory(new NodeMemory(Heap.BYTES / 4), Duration.ofMinutes(1));

    /** A profile of up to one part in so many is not counted, so that wide sources never hold up narrow ones. */
    private static final int FREE_SHARE = 128;

    /** The memory of one profile. One thread at a time may enlarge it, and any may close it. */
    final class Claim implements AutoCloseable {
        private final List<NodeMemory.Loan> loans = new ArrayList<>();
        private long bytes;
        private boolean closed;

        void cover(ProfileSize size) {
            if (size.bytes() > memory.budgetBytes()) {
                throw new EncodingException(
                        "Fitting this source needs %d MB on a node, whose memory limit for that is %d MB; use fewer or shorter arrays and maps"
                                .formatted(Math.ceilDiv(size.bytes(), 1 << 20), memory.budgetBytes() >> 20));
            }
            if (!tryToCover(size)) {
                throw new EncodingException(
                        "Fitting this source needs %d MB on a node, and other statements hold its memory; try again when they have ended"
                                .formatted(Math.ceilDiv(size.bytes(), 1 << 20)));
            }
        }

        boolean tryToCover(ProfileSize size) {
            long wanted = size.bytes();
            if (wanted <= Math.max(bytes, memory.budgetBytes() / FREE_SHARE)) {
                return true;
            }
            try {
                Optional<NodeMemory.Loan> loan = memory.borrow(wanted - bytes, patience);
                loan.ifPresent(this::keep);
                bytes = loan.isPresent() ? wanted : bytes;
                return loan.isPresent();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new CancellationException("Cancelled while waiting for memory");
            }
        }

        private synchronized void keep(NodeMemory.Loan loan) {
            if (closed) {
                loan.close();
                throw new ClusterException("A node lost what it had read of the model's source");
            }
            loans.add(loan);
        }

        @Override
        public synchronized void close() {
            closed = true;
            loans.forEach(NodeMemory.Loan::close);
            loans.clear();
        }
    }

    Claim open() {
        return new Claim();
    }
}
