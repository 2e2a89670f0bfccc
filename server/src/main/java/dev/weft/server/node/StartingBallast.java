package dev.weft.server.node;

import dev.weft.cluster.base.DiskReserve;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that holds the room which a start needs, above all a gateway's, in case another program fills the disk. */
final class StartingBallast {
    private static final Logger LOG = Logger.get(StartingBallast.class);
    private static final String NAME = "ballast";
    private static final int BYTES = 8 << 20;

    private StartingBallast() {}

    static void dropIfNeeded(Path nodeDirectory) throws IOException {
        if (emptyBytes(nodeDirectory) < BYTES) {
            Files.deleteIfExists(nodeDirectory.resolve(NAME));
        }
    }

    static void takeOnIfThereIsRoom(Path nodeDirectory) {
        Path file = nodeDirectory.resolve(NAME);
        try {
            if (file.toFile().length() < BYTES && emptyBytes(nodeDirectory) > DiskReserve.BYTES + BYTES) {
                Files.write(file, new byte[BYTES]);
            }
        } catch (IOException e) {
            LOG.warn("Cannot write %s: %s", file, e.getMessage());
        }
    }

    private static long emptyBytes(Path directory) throws IOException {
        return Files.getFileStore(directory).getUsableSpace();
    }
}
