package dev.weft.server.unload;

import java.io.IOException;

/** Makes one file of the small ones that the nodes have encoded. */
sealed interface PieceJoiner permits ParquetJoiner, TextJoiner {
    void add(byte[] piece) throws IOException;

    /** Completes the file, and closes its stream. */
    void finish() throws IOException;
}
