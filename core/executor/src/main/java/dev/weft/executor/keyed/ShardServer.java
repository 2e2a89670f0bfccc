package dev.weft.executor.keyed;

import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.PinnedBlocks;
import dev.weft.executor.memory.PooledMatrix;
import dev.weft.language.KeyedTable;
import dev.weft.language.KeyedUpdate;
import dev.weft.language.Operator;
import dev.weft.language.Step;
import dev.weft.tensor.Rect;
import dev.weft.tensor.sparse.SparseProducts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Serves one {@link Shard}, iteration by iteration. It answers an iteration's lookups only when the update of the one before
 * has been made, and makes the next update only when it has answered them all, so no reader ever sees a stale or an early
 * row. It knows that it has heard from everyone when their messages speak for all examples of the batch.
 */
final class ShardServer {
    private final KeyExchange exchange;
    private final KeyedTable table;
    private final Shard shard;
    private final MemoryPool pool;
    private final Map<Long, Deque<KeyMessage>> inbox = new HashMap<>();

    /** The last iteration whose update has been made. */
    private long updated = -1;

    /** The last iteration whose version has been frozen, or is not wanted. */
    private long passed;

    ShardServer(KeyExchange exchange, KeyedTable table, Shard shard, MemoryPool pool, long fromVersion) {
        this.exchange = exchange;
        this.table = table;
        this.shard = shard;
        this.pool = pool;
        this.passed = fromVersion;
    }

    Shard shard() {
        return shard;
    }

    /** The lookups of a step in a table, each at the position by which messages name it. */
    static List<Operator.Lookup> lookups(Step step, KeyedTable table) {
        return step.operators().stream()
                .flatMap(operator -> operator instanceof Operator.Lookup lookup && table.has(lookup.slot())
                        ? Stream.of(lookup)
                        : Stream.empty())
                .toList();
    }

    /** Does the shard's whole part in one iteration. Iteration 0 has none. */
    void serve(long iteration, Step step) throws InterruptedException {
        List<Operator.Lookup> lookups = lookups(step, table);
        Optional<KeyedUpdate> update =
                step.updates().stream().filter(each -> each.table() == table).findFirst();
        long examplesLeft =
                lookups.stream().mapToLong(lookup -> lookup.shape().rows()).sum();
        for (KeyedUpdate.Operand operand : update.map(KeyedUpdate::operands).orElse(List.of())) {
            examplesLeft += step.operators().get(operand.operator()).shape().rows();
        }
        List<KeyMessage> operands = new ArrayList<>();
        while (examplesLeft > 0) {
            KeyMessage message = take(iteration);
            examplesLeft -= message.examples().length();
            if (message.kind() == KeyMessage.Kind.REQUEST) {
                answer(iteration, message, lookups.get(message.port()));
            } else {
                operands.add(message);
            }
        }
        awaitPassed(iteration - 1);
        update.ifPresent(rule -> update(iteration, rule, operands));
        setUpdated(iteration);
    }

    synchronized void receive(long iteration, KeyMessage message) {
        inbox.computeIfAbsent(iteration, _ -> new ArrayDeque<>()).add(message);
        notifyAll();
    }

    synchronized void awaitUpdated(long iteration) throws InterruptedException {
        while (updated < iteration) {
            wait();
        }
    }

    /** Lets the update after this iteration be made. */
    synchronized void pass(long iteration) {
        passed = iteration;
        notifyAll();
    }

    private synchronized void awaitPassed(long iteration) throws InterruptedException {
        while (passed < iteration) {
            wait();
        }
    }

    private synchronized void setUpdated(long iteration) {
        inbox.remove(iteration);
        updated = iteration;
        notifyAll();
    }

    private synchronized KeyMessage take(long iteration) throws InterruptedException {
        Deque<KeyMessage> messages = inbox.computeIfAbsent(iteration, _ -> new ArrayDeque<>());
        while (messages.isEmpty()) {
            wait();
        }
        return messages.remove();
    }

    private void answer(long iteration, KeyMessage request, Operator.Lookup lookup) {
        long[] keys = keysOf(request);
        request.block().release();
        KeyMessage answer = exchange.newMessage(
                KeyMessage.Kind.ANSWER,
                request.table(),
                request.port(),
                request.examples(),
                keys.length,
                lookup.shape().cols());
        shard.read(lookup.slot(), keys, answer.rows());
        exchange.send(iteration, answer, request.sender());
    }

    private void update(long iteration, KeyedUpdate update, List<KeyMessage> messages) {
        // The blocks of a sum are added in the order of their examples, not of their arrival.
        messages.sort(Comparator.comparingInt(message -> message.examples().from()));
        KeyPositions met =
                new KeyPositions(messages.stream().mapToInt(KeyMessage::count).sum());
        List<int[]> positions = messages.stream()
                .map(message -> update.operands().get(message.port()).isScattered() ? met.of(keysOf(message)) : null)
                .toList();
        long[] keys = met.keys();
        PooledMatrix[] operands = new PooledMatrix[update.operands().size()];
        for (int index = 0; index < messages.size(); index++) {
            KeyMessage message = messages.get(index);
            int[] targets = positions.get(index);
            if (operands[message.port()] == null) {
                Rect rect = Rect.of(targets == null ? 1 : keys.length, message.width());
                operands[message.port()] = pool.patiently(() -> PooledMatrix.allocate(pool, rect));
                operands[message.port()].matrix().clear();
            }
            try (var _ = PinnedBlocks.of(message.block(), pool)) {
                if (targets == null) {
                    message.rows().copyTo(operands[message.port()].matrix());
                } else {
                    SparseProducts.addRows(message.rows(), targets, operands[message.port()].matrix());
                }
            }
            message.block().release();
        }
        shard.update(
                iteration,
                update,
                keys,
                Arrays.stream(operands).map(PooledMatrix::matrix).toList());
        Arrays.stream(operands).forEach(PooledMatrix::release);
    }

    private long[] keysOf(KeyMessage message) {
        try (var _ = PinnedBlocks.of(message.block(), pool)) {
            return message.keys();
        }
    }
}
