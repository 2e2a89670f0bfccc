package dev.weft.sql.models.files;

import dev.weft.language.KeyedTable;
import dev.weft.language.Slot;
import dev.weft.sql.spi.web.WebService.Body;
import dev.weft.store.Store;
import dev.weft.training.encoding.KeyEncoder;
import dev.weft.training.model.Model;
import dev.weft.training.version.RowCursor;
import dev.weft.training.version.StoredShard;
import dev.weft.training.version.VersionManifest;
import java.io.BufferedOutputStream;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Function;

/**
 * A keyed table as files have it: a tensor with the ids of its stored keys, and for each slot a matrix with a row for each
 * of those.
 *
 * @param slots those that are not the optimizer's
 */
record KeyedParameter(KeyedTable table, List<Slot> slots) {
    private static final int BUFFER_BYTES = 1 << 16;

    static List<KeyedParameter> allOf(Model model) {
        return model.program().keyedTables().stream()
                .map(table -> new KeyedParameter(
                        table,
                        table.slots().stream()
                                .filter(slot -> !Parameter.isOptimizers(model, slot))
                                .toList()))
                .filter(parameter -> !parameter.slots.isEmpty())
                .toList();
    }

    /** The name of the tensor of ids, such as {@code embeddings.1.keys}. */
    String keysName() {
        return Parameter.nameOf(slots.getFirst()) + ".keys";
    }

    long count(VersionManifest version) {
        return version.shardsOf(table).stream().mapToLong(StoredShard::keys).sum();
    }

    /** The ids of the stored keys, little-endian, in ascending order of their keys. */
    Body ids(Store store, VersionManifest version) {
        ByteBuffer id = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        return body(
                store,
                version,
                Long.BYTES,
                rows -> id.putLong(0, KeyEncoder.idOf(rows.key())).array());
    }

    /** A slot's rows as little-endian floats, in the order of the ids. */
    Body vectors(Store store, VersionManifest version, Slot slot) {
        long from = (long) table.columnsOf(slot).from() * Float.BYTES;
        int bytes = table.widthOf(slot) * Float.BYTES;
        return body(
                store,
                version,
                bytes,
                rows -> rows.row().data().asSlice(from, bytes).toArray(ValueLayout.JAVA_BYTE));
    }

    private Body body(Store store, VersionManifest version, int rowBytes, Function<RowCursor, byte[]> bytes) {
        return new Body(count(version) * rowBytes, out -> {
            var buffered = new BufferedOutputStream(out, BUFFER_BYTES);
            for (StoredShard shard : version.shardsOf(table)) {
                for (RowCursor rows = shard.rows(store, shard.buckets()); rows.next(); ) {
                    buffered.write(bytes.apply(rows));
                }
            }
            buffered.flush();
        });
    }
}
