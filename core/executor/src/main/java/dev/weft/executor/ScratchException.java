package dev.weft.executor;

import dev.weft.cluster.base.DiskFullException;
import java.io.IOException;

/** This node's disk would not take a spilled block, or did not give it back as it was. */
public final class ScratchException extends RuntimeException {
    public ScratchException(String problem, Throwable cause) {
        super("its memory is short and its scratch disk failed (" + problem + ")", cause);
    }

    public ScratchException(IOException cause) {
        this(
                cause.getClass() == IOException.class || cause instanceof DiskFullException
                        ? cause.getMessage()
                        : cause.toString(),
                cause);
    }
}
