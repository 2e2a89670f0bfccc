package dev.weft.store.node;

import dev.weft.cluster.base.DiskReserve;
import dev.weft.cluster.base.DiskRoom;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.store.disk.KeptCopies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Lets kept copies give way to what a node writes before its store runs, such as its log and its identity. */
public final class StartingRoom {
    private StartingRoom() {}

    /** Empties the disk's reserve again, as far as the kept copies go, if something has filled it while the node was down. */
    public static void make(Path nodeDirectory) throws IOException {
        Path store = StoreFolder.in(nodeDirectory);
        if (Files.isDirectory(store) && DiskRoom.under(nodeDirectory).freeBytes() < DiskReserve.BYTES) {
            try (var _ = KeptCopies.none(new DirectoryDisk(store))) {
                DiskRoom.under(nodeDirectory).make(DiskReserve.BYTES);
            }
        }
    }
}
