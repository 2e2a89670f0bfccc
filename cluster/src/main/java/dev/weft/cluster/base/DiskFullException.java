package dev.weft.cluster.base;

import java.io.IOException;

/** Something was not written, because it would have taken room that the disk keeps for others. */
public final class DiskFullException extends IOException {
    public DiskFullException() {
        super("the disk is full");
    }
}
