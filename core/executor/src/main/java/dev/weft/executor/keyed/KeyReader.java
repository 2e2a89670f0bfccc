package dev.weft.executor.keyed;

import dev.weft.executor.RunCallbacks;
import dev.weft.language.KeyedUpdate;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads examples' keys to the heap, in pieces that are bounded by how many keys the examples have turned out to have. */
final class KeyReader {
    /** An entry takes about 30 bytes while it is worked on. */
    static final int PIECE_ENTRIES = 1 << 20;

    private final RunCallbacks callbacks;
    private final Map<Integer, Integer> keysPerExampleByInput = new ConcurrentHashMap<>();

    KeyReader(RunCallbacks callbacks) {
        this.callbacks = callbacks;
    }

    /** Cuts some examples at the borders of the blocks in which their rows are summed. As a rule they are one piece. */
    List<Span> pieces(long iteration, int input, Span examples) {
        if (examples.length() <= KeyedUpdate.BLOCK_ROWS) {
            return List.of(examples);
        }
        if (!keysPerExampleByInput.containsKey(input)) {
            read(iteration, input, Span.of(KeyedUpdate.BLOCK_ROWS).shift(examples.from()));
        }
        int blocks = PIECE_ENTRIES / KeyedUpdate.BLOCK_ROWS / Math.max(1, keysPerExampleByInput.get(input));
        int rows = Math.max(1, blocks) * KeyedUpdate.BLOCK_ROWS;
        List<Span> pieces = new ArrayList<>();
        for (int first = examples.from(); first < examples.to(); first += rows) {
            pieces.add(new Span(first, Math.min(examples.to(), first + rows)));
        }
        return pieces;
    }

    SparseRows read(long iteration, int input, Span examples) {
        SparseRows keys = callbacks.readKeys(iteration, input, examples);
        keysPerExampleByInput.merge(input, keys.starts()[keys.rows()] / Math.max(1, keys.rows()), Math::max);
        return keys;
    }
}
