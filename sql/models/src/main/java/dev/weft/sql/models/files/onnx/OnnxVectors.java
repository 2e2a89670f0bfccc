package dev.weft.sql.models.files.onnx;

import dev.weft.cluster.base.Heap;
import dev.weft.language.KeyedTable;
import dev.weft.language.RowRule;
import dev.weft.language.Slot;
import dev.weft.sql.spi.web.WebService.Body;
import dev.weft.tensor.Span;
import dev.weft.training.model.ModelException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * One slot of a keyed table, for an ONNX file.
 *
 * @param ids of its stored keys, as little-endian longs
 * @param rows a row of little-endian floats for each of those
 */
public record OnnxVectors(KeyedTable table, Slot slot, long count, Body ids, Body rows) {
    /** The most keys in an export. Their ids are part of a node's attributes, which are built in memory. */
    private static final long KEYS_MAX = Heap.BYTES / 256;

    /** Adds the table to a graph, and returns what adds a lookup of some keys in it. */
    Function<OnnxInputs.Keys, String> addTo(OnnxGraph graph) {
        if (count > KEYS_MAX) {
            throw ModelException.invalid(
                    "%s has %d keys, and this gateway writes at most %d to ONNX; export it as safetensors",
                    slot, count, KEYS_MAX);
        }
        // The row after the stored ones serves every key that is not known.
        String matrix = graph.matrix(
                slot.toString(), (int) count + 1, table.widthOf(slot), Body.of(List.of(rows, Body.of(initialRow()))));
        long[] known = count == 0 ? new long[1] : readIds();
        Map<String, Object> positions = Map.of(
                "keys_int64s",
                known,
                "values_int64s",
                LongStream.range(0, known.length).toArray(),
                "default_int64",
                (int) count);
        return keys -> {
            String found = graph.apply("Gather", matrix, graph.apply("LabelEncoder", positions, keys.ids()));
            String weighted = graph.apply("Mul", found, graph.apply("Unsqueeze", keys.weights(), graph.longs(2)));
            return graph.apply("ReduceSum", Map.of("keepdims", 0), weighted, graph.longs(1));
        };
    }

    private byte[] initialRow() {
        RowRule initial = new RowRule(table.initial());
        byte[][] ofKey = new byte[2][];
        for (int key = 0; key < ofKey.length; key++) {
            initial.run(0, new long[] {key}, Span.of(1));
            ofKey[key] = initial.output(slot)
                    .data()
                    .asSlice(0, (long) table.widthOf(slot) * Float.BYTES)
                    .toArray(ValueLayout.JAVA_BYTE);
        }
        // ONNX cannot draw the random row that an unseen key has in Weft, so there it gets zeros.
        return Arrays.equals(ofKey[0], ofKey[1]) ? ofKey[0] : new byte[ofKey[0].length];
    }

    private long[] readIds() {
        var bytes = new ByteArrayOutputStream((int) ids.length());
        try {
            ids.writer().writeTo(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return MemorySegment.ofArray(bytes.toByteArray())
                .toArray(ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN));
    }
}
