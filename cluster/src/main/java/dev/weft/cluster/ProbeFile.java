package dev.weft.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Random;

/** A small file that is synced and read as a copy is, to see how the disk does. */
final class ProbeFile {
    private static final int BYTES = 64 << 10;

    private final Path path;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(2 * BYTES).alignedSlice(BYTES);

    ProbeFile(Path path) {
        this.path = path;
        // A file system may store zeros as a hole, which it reads without the disk.
        byte[] noise = new byte[BYTES];
        new Random(0).nextBytes(noise);
        buffer.put(noise);
    }

    void sync() throws IOException {
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
            file.write(buffer.clear().limit(file.size() < BYTES ? BYTES : 1));
            file.force(true);
        }
    }

    void read() throws IOException {
        try {
            read(READ, pastTheCache());
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
            // Some file systems can be read only through their cache.
            read(READ);
        }
    }

    private void read(OpenOption... options) throws IOException {
        try (FileChannel file = FileChannel.open(path, options)) {
            file.read(buffer.clear().limit(BYTES), 0);
        }
    }

    /** The JDK exports this option, but naming it draws a warning that cannot be suppressed. */
    private static OpenOption pastTheCache() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }
}
