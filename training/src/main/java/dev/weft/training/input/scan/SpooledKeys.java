package dev.weft.training.input.scan;

import dev.weft.training.encoding.KeyEncoder;
import java.util.stream.IntStream;

/**
 * How the keys of an embedded column lie in a spooled example. A bag begins with twice its number of keys, plus one if each
 * is followed by a weight; any other column has just one key. A key is a varint: 0 for none, 1 before an id of eight bytes,
 * or else a small id plus 2.
 */
final class SpooledKeys {
    private static final int NO_KEY = 0;
    private static final int LONG_ID = 1;
    private static final int SMALL_IDS_FROM = 2;
    private static final long SMALL_ID_MAX = 1 << 30;

    private SpooledKeys() {}

    static void write(KeyEncoder keys, int count, boolean bag, ByteSink out) {
        boolean weighted = IntStream.range(0, bag ? count : 0).anyMatch(entry -> keys.weight(entry) != 1);
        if (bag || count == 0) {
            out.putVarint(2 * count + (weighted ? 1 : 0));
        }
        for (int entry = 0; entry < count; entry++) {
            long id = KeyEncoder.idOf(keys.key(entry));
            if (id >= 0 && id <= SMALL_ID_MAX) {
                out.putVarint((int) id + SMALL_IDS_FROM);
            } else {
                out.putVarint(LONG_ID);
                out.putLong(id);
            }
            if (weighted) {
                out.putFloat(keys.weight(entry));
            }
        }
    }

    /**
     * Returns whether there was any key.
     *
     * @param into takes the keys, unless it is null
     */
    static boolean read(ByteCursor example, boolean bag, ExampleFormat.KeyConsumer into) {
        int header = bag ? example.getVarint() : 2;
        for (int entry = 0; entry < header >>> 1; entry++) {
            int code = example.getVarint();
            if (code == NO_KEY) {
                return false;
            }
            long id = code == LONG_ID ? example.getLong() : code - SMALL_IDS_FROM;
            float weight = (header & 1) == 0 ? 1 : example.getFloat();
            if (into != null) {
                into.accept(KeyEncoder.keyOf(id), weight);
            }
        }
        return header > 0;
    }
}
