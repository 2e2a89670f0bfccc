package dev.weft.sql.tables.catalog.manifest;

import com.google.common.collect.Maps;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The summaries of an entry's columns, kept as they are stored. One is decoded each time that it is asked for, so a cache holds three times as many. */
final class PackedColumns extends AbstractMap<String, ColumnSummary> {
    private static final int NO_KEY = 255;
    private static final int ABSENT = -1;

    private final Map<String, Integer> fields;
    private final int[] offsets;
    private final byte[] bytes;

    /** @param fields all those of the manifest, numbered in their stored order */
    PackedColumns(ByteBuffer in, Map<String, Integer> fields) {
        this.fields = fields;
        offsets = new int[fields.size()];
        int start = in.position();
        for (int field = 0; field < offsets.length; field++) {
            offsets[field] = in.get() == 0 ? ABSENT : in.position() - start;
            if (offsets[field] != ABSENT) {
                in.position(in.position() + 3 * Long.BYTES);
                skipKey(in);
                skipKey(in);
            }
        }
        bytes = new byte[in.position() - start];
        in.get(start, bytes);
    }

    static void write(DataOutput out, Map<String, ColumnSummary> columns, Collection<String> fields)
            throws IOException {
        for (String field : fields) {
            ColumnSummary column = columns.get(field);
            out.writeBoolean(column != null);
            if (column != null) {
                out.writeLong(column.values());
                out.writeLong(column.nulls());
                out.writeLong(column.bytes());
                writeKey(out, column.min());
                writeKey(out, column.max());
            }
        }
    }

    int heapBytes() {
        return bytes.length + Integer.BYTES * offsets.length;
    }

    @Override
    public boolean containsKey(Object field) {
        return fields.get(field) instanceof Integer index && offsets[index] != ABSENT;
    }

    @Override
    public @Nullable ColumnSummary get(Object field) {
        if (!(fields.get(field) instanceof Integer index) || offsets[index] == ABSENT) {
            return null;
        }
        ByteBuffer in = ByteBuffer.wrap(bytes).position(offsets[index]);
        return new ColumnSummary(in.getLong(), in.getLong(), in.getLong(), readKey(in), readKey(in));
    }

    @Override
    public Set<String> keySet() {
        return Maps.filterValues(fields, index -> offsets[index] != ABSENT).keySet();
    }

    @Override
    public Set<Entry<String, ColumnSummary>> entrySet() {
        return Maps.asMap(keySet(), field -> Objects.requireNonNull(get(field))).entrySet();
    }

    private static void writeKey(DataOutput out, byte @Nullable [] key) throws IOException {
        out.writeByte(key == null ? NO_KEY : key.length);
        if (key != null) {
            out.write(key);
        }
    }

    private static void skipKey(ByteBuffer in) {
        int length = Byte.toUnsignedInt(in.get());
        in.position(in.position() + (length == NO_KEY ? 0 : length));
    }

    private static byte @Nullable [] readKey(ByteBuffer in) {
        int length = Byte.toUnsignedInt(in.get());
        if (length == NO_KEY) {
            return null;
        }
        byte[] key = new byte[length];
        in.get(key);
        return key;
    }
}
