package dev.weft.sql.models.files;

import static dev.weft.training.model.ModelException.invalid;

import dev.weft.cluster.base.Heap;
import dev.weft.executor.FrozenRows;
import dev.weft.language.KeyBuckets;
import dev.weft.language.KeyedTable;
import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.KeyEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The rows of a keyed table, as they are read from a file. A file may have them in any order and a run needs them sorted, so
 * they are all held in memory.
 */
final class ImportedRows implements FrozenRows {
    private static final long BYTES_MAX = 1L << 30;
    private static final long KEYS_MAX = Heap.BYTES / 128;
    private static final int HEAP_BYTES_PER_KEY = 2 * Long.BYTES + Integer.BYTES;

    private final KeyedParameter parameter;
    private final Matrix values;
    private final long[] keys;
    private long[] sorted;
    private int[] sources;

    ImportedRows(KeyedParameter parameter, Safetensors head, ImportMemory.Claim memory, Arena arena) {
        this.parameter = parameter;
        Safetensors.Tensor ids = tensor(head, parameter.keysName());
        if (ids.element() != Safetensors.Element.I64
                || ids.shape().size() != 1
                || ids.shape().getFirst() < 0) {
            throw invalid("The model needs '%s' to be a vector of type I64", ids.name());
        }
        long count = ids.shape().getFirst();
        for (Slot slot : parameter.slots()) {
            Safetensors.Tensor vectors = tensor(head, Parameter.nameOf(slot));
            List<Long> shape = List.of(count, (long) table().widthOf(slot));
            if (!vectors.shape().equals(shape) || vectors.element() == Safetensors.Element.I64) {
                throw invalid(
                        "The model needs '%s' to be %s floats, a row for each key, not %s",
                        vectors.name(), shape, vectors.shape());
            }
        }
        long countMax = Math.min(KEYS_MAX, BYTES_MAX / Float.BYTES / table().width());
        if (count > countMax) {
            throw invalid("This gateway can import %d keys for '%s', not %d", countMax, ids.name(), count);
        }
        memory.addOnHeap(count * HEAP_BYTES_PER_KEY);
        keys = new long[(int) count];
        values = memory.allocate(arena, keys.length, table().width());
    }

    boolean owns(Safetensors.Tensor tensor) {
        return tensor.name().equals(parameter.keysName()) || slotOf(tensor).isPresent();
    }

    /** Reads one of the table's tensors. The stream must be at the tensor's first element. */
    void read(Safetensors.Tensor tensor, InputStream file) throws IOException {
        Optional<Slot> slot = slotOf(tensor);
        if (slot.isPresent()) {
            if (keys.length > 0) {
                tensor.element()
                        .read(file, values.window(new Rect(Span.of(keys.length), table().columnsOf(slot.get()))));
            }
            return;
        }
        for (int row = 0; row < keys.length; row++) {
            keys[row] = KeyEncoder.keyOf(Safetensors.readFully(file, Long.BYTES).getLong());
        }
        sorted = Arrays.stream(keys).sorted().toArray();
        sources = new int[keys.length];
        for (int row = 0; row < keys.length; row++) {
            if (row > 0 && sorted[row] == sorted[row - 1]) {
                throw invalid("Tensor '%s' has the key %d twice", tensor.name(), KeyEncoder.idOf(sorted[row]));
            }
            sources[Arrays.binarySearch(sorted, keys[row])] = row;
        }
    }

    @Override
    public KeyedTable table() {
        return parameter.table();
    }

    @Override
    public Span buckets() {
        return KeyBuckets.ALL;
    }

    @Override
    public long storedKeys() {
        return keys.length;
    }

    @Override
    public long[] changedKeys() {
        return sorted;
    }

    @Override
    public long replacedFingerprint() {
        return 0;
    }

    @Override
    public void read(Span among, Matrix into) {
        for (int row = 0; row < among.length(); row++) {
            MemorySegment.copy(
                    values.data(),
                    values.byteOffset(sources[among.from() + row], 0),
                    into.data(),
                    into.byteOffset(row, 0),
                    (long) values.cols() * Float.BYTES);
        }
    }

    private Optional<Slot> slotOf(Safetensors.Tensor tensor) {
        return parameter.slots().stream()
                .filter(slot -> Parameter.nameOf(slot).equals(tensor.name()))
                .findFirst();
    }

    private static Safetensors.Tensor tensor(Safetensors head, String name) {
        return head.tensors().stream()
                .filter(tensor -> tensor.name().equals(name))
                .findFirst()
                .orElseThrow(() -> invalid("The file lacks the tensor '%s'", name));
    }
}
