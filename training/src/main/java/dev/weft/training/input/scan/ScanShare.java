package dev.weft.training.input.scan;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Store;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/** What one node holds of one scan. */
final class ScanShare implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;

    final String gateway;
    final SourceScan.Task task;
    final ScanCollector collector;
    final Shelves shelves;

    /** How many rows it was handed, or how many saved shares. */
    final AtomicLong taken = new AtomicLong();

    volatile long usedAtNanos = System.nanoTime();

    ScanShare(SourceScan scan, ScanCollector collector, Shelves shelves) {
        gateway = scan.gateway();
        task = scan.task();
        this.collector = collector;
        this.shelves = shelves;
    }

    /** Only a node that has neither forgotten rows, nor taken some twice from a repeated query, has the count that its gateway expects. */
    ScanShare checked(long expected) {
        if (taken.get() != expected) {
            throw new ClusterException("A node was disturbed while it read the model's source");
        }
        return this;
    }

    /** Only the job's own release reads the file, since an upgrade ends the job. */
    FileRef save(FileWriter file) throws IOException {
        var out = new DataOutputStream(new BufferedOutputStream(file, BUFFER_BYTES));
        ((KeptCollector) collector).save(out);
        for (SpoolPieceWriter shelf : shelves.all()) {
            shelf.save(out);
        }
        out.flush();
        return file.finish().ref();
    }

    /** @throws UnreadableFileException after which this share is of no more use */
    void load(Store store, FileRef file) throws IOException {
        var in = new DataInputStream(new BufferedInputStream(bytesOf(store, file), BUFFER_BYTES));
        ((KeptCollector) collector).load(in);
        for (SpoolPieceWriter shelf : shelves.all()) {
            shelf.load(in);
        }
        taken.incrementAndGet();
    }

    private static InputStream bytesOf(Store store, FileRef file) {
        return new InputStream() {
            private long position;

            @Override
            public int read(byte[] into, int offset, int length) {
                int count = (int) Math.min(length, file.size() - position);
                store.read(file, position, ByteBuffer.wrap(into, offset, count).slice());
                position += count;
                return count == 0 && length > 0 ? -1 : count;
            }

            @Override
            public int read() {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
            }
        };
    }

    @Override
    public void close() {
        collector.close();
        shelves.close();
    }
}
