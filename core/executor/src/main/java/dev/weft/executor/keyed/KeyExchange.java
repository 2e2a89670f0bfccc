package dev.weft.executor.keyed;

import dev.weft.executor.FrozenRows;
import dev.weft.executor.RunCallbacks;
import dev.weft.executor.RunSpec;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.OutOfBudgetException;
import dev.weft.executor.memory.PinnedBlocks;
import dev.weft.executor.memory.PooledMatrix;
import dev.weft.executor.memory.RowMemory;
import dev.weft.language.KeyBuckets;
import dev.weft.language.KeyedTable;
import dev.weft.language.KeyedUpdate;
import dev.weft.language.Operator;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.KeyedMemory;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseProducts;
import dev.weft.tensor.sparse.SparseRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A node's part in a run's keyed tables. Each node owns an equal span of every table's keys. A node that has examples asks
 * each owner once for the distinct keys among them, and later sends each owner their scattered sums. So a key that half of
 * the batch has costs its owner no more than a few rare ones.
 */
public final class KeyExchange {
    /** In place of a transfer's number in a {@link BlockMessage}, whose frame is then an iteration. */
    public static final int TRANSFER = -1;

    /** Sends a message to another node, and takes over the hold on its block. */
    public interface Sender {
        void send(long iteration, MemoryPool.Block block, int length, int node);
    }

    /** The keyed tables of one version. They can be read until this is released. */
    public record FrozenTables(List<FrozenRows> rows, Runnable release) {}

    private record LookupId(long iteration, int table, int port, int firstExample) {}

    /** Some examples' keys, and for each entry, where its key is among those that were asked for. */
    private record Entries(SparseRows input, int[] positions) {}

    /**
     * A lookup whose requests have been sent.
     *
     * @param kept is empty if the examples must be read again, which they must if many keys are under way
     */
    private record Pending(
            long[] keys, Optional<Entries> kept, Queue<KeyMessage> answers, AtomicInteger awaited, Runnable answered) {}

    /** A block of a piece of examples, whose rows are summed together. */
    private record Summands(SparseRows input, Matrix values, Span block, SparseRows.Distinct distinct) {}

    private final RunSpec spec;
    private final RunCallbacks callbacks;
    private final KeyReader reader;
    private final MemoryPool pool;
    private final Sender sender;
    private final List<KeyedTable> tables;
    private final List<ShardServer> servers = new ArrayList<>();
    private final Map<LookupId, Pending> pending = new ConcurrentHashMap<>();
    private final AtomicLong keptEntries = new AtomicLong();

    public KeyExchange(RunSpec spec, RunCallbacks callbacks, MemoryPool pool, Sender sender) {
        this.spec = spec;
        this.callbacks = callbacks;
        this.reader = new KeyReader(callbacks);
        this.pool = pool;
        this.sender = sender;
        this.tables = spec.program().keyedTables();
        long stateBytes =
                tables.isEmpty() ? 0 : ArithmeticProfile.of(spec.program()).stateBytes();
        RowMemory memory = new RowMemory(
                pool, spec.account(), KeyedMemory.bytesMax(spec.memoryBytes(), stateBytes, spec.layout()));
        for (KeyedTable table : tables) {
            servers.add(new ShardServer(
                    this, table, new Shard(table, bucketsOf(spec.self()), memory), pool, spec.fromVersion()));
        }
    }

    public int tableCount() {
        return tables.size();
    }

    /**
     * Loads this node's rows of a table, and serves them until the thread is interrupted.
     *
     * @param served is called after each iteration
     */
    public void serve(int table, Runnable served) throws InterruptedException {
        ShardServer server = servers.get(table);
        if (spec.fromVersion() >= 0) {
            callbacks.readRows(tables.get(table), bucketsOf(spec.self()), server.shard()::load);
        }
        for (long iteration = spec.fromVersion() + 1; ; iteration++) {
            server.serve(iteration, spec.program().step(iteration));
            served.run();
        }
    }

    /**
     * Waits until this node's rows are those of a version. It must be called for every iteration in turn, since the next
     * update waits for it.
     *
     * @param kept whether the version is to be saved; if not, the result is empty
     */
    public FrozenTables finish(long iteration, boolean kept) throws InterruptedException {
        List<Shard.Frozen> frozen = new ArrayList<>();
        for (ShardServer server : servers) {
            server.awaitUpdated(iteration);
            if (kept) {
                frozen.add(server.shard().freeze(iteration));
            }
            server.pass(iteration);
        }
        return new FrozenTables(List.copyOf(frozen), () -> frozen.forEach(Shard.Frozen::release));
    }

    /**
     * Asks the owners of some examples' keys for their vectors.
     *
     * @param answered is called, perhaps at once and by any thread, when {@link #lookUp} need not wait
     */
    public void request(long iteration, Operator.Lookup lookup, Span examples, Runnable answered) {
        LookupId id = idOf(iteration, lookup, examples);
        long[] keys = {};
        Optional<Entries> kept = Optional.empty();
        for (Span piece : reader.pieces(iteration, lookup.input(), examples)) {
            SparseRows input = reader.read(iteration, lookup.input(), piece);
            SparseRows.Distinct distinct = input.distinct(Span.of(input.rows()));
            keys = union(keys, distinct.keys());
            if (piece.equals(examples) && keptEntries.get() + distinct.positions().length <= KeyReader.PIECE_ENTRIES) {
                keptEntries.addAndGet(distinct.positions().length);
                kept = Optional.of(new Entries(input, distinct.positions()));
            }
        }
        pending.put(id, new Pending(keys, kept, new ConcurrentLinkedQueue<>(), new AtomicInteger(owners()), answered));
        for (int owner = 0; owner < owners(); owner++) {
            Span owned = KeyBuckets.among(keys, bucketsOf(owner));
            KeyMessage request =
                    newMessage(KeyMessage.Kind.REQUEST, id.table(), id.port(), examples, owned.length(), 0);
            request.putKeys(0, keys, owned);
            send(iteration, request, owner);
        }
    }

    /**
     * Fills a matrix from the answers to a {@link #request}. It changes nothing unless it gets all the memory that it
     * needs, so it can be tried again.
     */
    public void lookUp(long iteration, Operator.Lookup lookup, Span examples, Matrix into) {
        LookupId id = idOf(iteration, lookup, examples);
        Pending asked = pending.get(id);
        long[] keys = asked.keys();
        PooledMatrix vectors = PooledMatrix.allocate(pool, Rect.of(keys.length, into.cols()));
        try {
            for (KeyMessage answer : asked.answers()) {
                try (var _ = PinnedBlocks.of(answer.block(), pool)) {
                    copyRows(
                            answer.rows(),
                            Span.of(answer.count()),
                            vectors.matrix(),
                            KeyBuckets.among(keys, bucketsOf(answer.sender())).from());
                }
            }
            if (asked.kept().orElse(null) instanceof Entries(SparseRows input, int[] positions)) {
                SparseProducts.multiply(input, positions, vectors.matrix(), into);
            } else {
                for (Span piece : reader.pieces(iteration, lookup.input(), examples)) {
                    SparseRows input = reader.read(iteration, lookup.input(), piece);
                    int[] positions = new int[input.starts()[input.rows()]];
                    Arrays.setAll(positions, entry -> Arrays.binarySearch(keys, input.keys()[entry]));
                    SparseProducts.multiply(input, positions, vectors.matrix(), rowsOf(into, piece, examples));
                }
            }
        } finally {
            vectors.release();
        }
        pending.remove(id).answers().forEach(answer -> answer.block().release());
        asked.kept().ifPresent(kept -> keptEntries.addAndGet(-kept.positions().length));
    }

    /** Merges two ascending lists of different keys. */
    private static long[] union(long[] some, long[] others) {
        if (some.length == 0) {
            return others;
        }
        long[] all = new long[some.length + others.length];
        int count = 0;
        for (int one = 0, other = 0; one < some.length || other < others.length; count++) {
            all[count] = other == others.length || one < some.length && some[one] <= others[other]
                    ? some[one]
                    : others[other];
            one += one < some.length && some[one] == all[count] ? 1 : 0;
            other += other < others.length && others[other] == all[count] ? 1 : 0;
        }
        return Arrays.copyOf(all, count);
    }

    /** The rows of a piece, in a matrix that has a row for each of some examples. */
    private static Matrix rowsOf(Matrix matrix, Span piece, Span examples) {
        return matrix.window(new Rect(piece.shift(-examples.from()), Span.of(matrix.cols())));
    }

    /**
     * Sums some examples' rows by key, and sends the sums to the keys' owners. Like {@link #lookUp}, it can be tried
     * again.
     */
    public void scatter(long iteration, Work.Scatter scatter, Span examples, Matrix values) {
        KeyedUpdate.Operand operand = scatter.update().operands().get(scatter.operand());
        int table = tables.indexOf(scatter.update().table());
        List<KeyMessage> messages = new ArrayList<>();
        IntConsumer addMessage = count -> messages.add(
                newMessage(KeyMessage.Kind.OPERAND, table, scatter.operand(), examples, count, values.cols()));
        try {
            if (operand.isScattered()) {
                sumByKey(summands(iteration, operand.input(), examples, values), values.cols(), addMessage, messages);
            } else {
                IntStream.range(0, owners()).forEach(_ -> addMessage.accept(1));
                messages.forEach(message -> values.copyTo(message.rows()));
            }
        } catch (OutOfBudgetException e) {
            messages.forEach(message -> message.block().release());
            throw e;
        }
        for (int owner = 0; owner < owners(); owner++) {
            send(iteration, messages.get(owner), owner);
        }
    }

    /** Takes over the hold on a message from another node. */
    public void receive(BlockMessage message) {
        deliver(message.frame(), KeyMessage.of(message, pool));
    }

    KeyMessage newMessage(KeyMessage.Kind kind, int table, int port, Span examples, int count, int width) {
        return KeyMessage.allocate(pool, kind, table, port, spec.self(), examples, count, width);
    }

    void send(long iteration, KeyMessage message, int node) {
        if (node == spec.self()) {
            deliver(iteration, message);
        } else {
            sender.send(iteration, message.block(), message.length(), node);
        }
    }

    private void deliver(long iteration, KeyMessage message) {
        if (message.kind() != KeyMessage.Kind.ANSWER) {
            servers.get(message.table()).receive(iteration, message);
            return;
        }
        Pending asked = pending.get(new LookupId(
                iteration, message.table(), message.port(), message.examples().from()));
        asked.answers().add(message);
        if (asked.awaited().decrementAndGet() == 0) {
            asked.answered().run();
        }
    }

    /** The blocks of some examples. If those are several pieces, each is read anew whenever they are gone through. */
    private Iterable<Summands> summands(long iteration, int input, Span examples, Matrix values) {
        List<Span> pieces = reader.pieces(iteration, input, examples);
        Function<Span, List<Summands>> blocksOf = piece -> {
            SparseRows keys = reader.read(iteration, input, piece);
            List<Summands> blocks = new ArrayList<>();
            for (int first = 0; first < keys.rows(); first += KeyedUpdate.BLOCK_ROWS) {
                Span block = new Span(first, Math.min(keys.rows(), first + KeyedUpdate.BLOCK_ROWS));
                blocks.add(new Summands(keys, rowsOf(values, piece, examples), block, keys.distinct(block)));
            }
            return blocks;
        };
        return pieces.size() == 1
                ? blocksOf.apply(examples)
                : () -> pieces.stream().map(blocksOf).flatMap(List::stream).iterator();
    }

    /** Makes a message for each owner, with the sums of its keys in the first block of examples, then in the next. */
    private void sumByKey(Iterable<Summands> blocks, int width, IntConsumer addMessage, List<KeyMessage> messages) {
        int[] counts = new int[owners()];
        int keysMax = 0;
        for (Summands summands : blocks) {
            long[] keys = summands.distinct().keys();
            keysMax = Math.max(keysMax, keys.length);
            Arrays.setAll(
                    counts,
                    owner -> counts[owner]
                            + KeyBuckets.among(keys, bucketsOf(owner)).length());
        }
        Arrays.stream(counts).forEach(addMessage);
        PooledMatrix scratch = PooledMatrix.allocate(pool, Rect.of(keysMax, width));
        int[] filled = new int[owners()];
        for (Summands summands : blocks) {
            SparseRows.Distinct distinct = summands.distinct();
            Matrix sums = scratch.matrix().window(Rect.of(distinct.keys().length, width));
            SparseProducts.multiplyTransposed(
                    summands.input(), summands.block(), distinct.positions(), summands.values(), sums);
            for (int owner = 0; owner < filled.length; owner++) {
                Span owned = KeyBuckets.among(distinct.keys(), bucketsOf(owner));
                messages.get(owner).putKeys(filled[owner], distinct.keys(), owned);
                copyRows(sums, owned, messages.get(owner).rows(), filled[owner]);
                filled[owner] += owned.length();
            }
        }
        scratch.release();
    }

    private static void copyRows(Matrix from, Span rows, Matrix to, int firstRow) {
        if (rows.length() > 0) {
            Span cols = Span.of(from.cols());
            from.window(new Rect(rows, cols))
                    .copyTo(to.window(new Rect(Span.of(rows.length()).shift(firstRow), cols)));
        }
    }

    private LookupId idOf(long iteration, Operator.Lookup lookup, Span examples) {
        int table = IntStream.range(0, tables.size())
                .filter(index -> tables.get(index).has(lookup.slot()))
                .findFirst()
                .orElseThrow();
        int port = ShardServer.lookups(spec.program().step(iteration), tables.get(table))
                .indexOf(lookup);
        return new LookupId(iteration, table, port, examples.from());
    }

    private int owners() {
        return spec.peers().size();
    }

    private Span bucketsOf(int owner) {
        return KeyBuckets.share(owner, owners());
    }
}
