package dev.weft.training.input.scan;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A collector whose state can go to the store, and be added to that of another, on any node. What it has on {@link Shelves} goes with it. */
interface KeptCollector extends ScanCollector {
    default void save(DataOutput out) throws IOException {}

    default void load(DataInput in) throws IOException {}

    /** How many held-out rows it has seen, which tells a scan's next piece how few it need keep. */
    default long heldOutRows() {
        return 0;
    }

    static void write(byte[] bytes, DataOutput out) throws IOException {
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    static byte[] read(DataInput in) throws IOException {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        return bytes;
    }
}
