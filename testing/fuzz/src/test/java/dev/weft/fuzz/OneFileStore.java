package dev.weft.fuzz;

import dev.weft.cluster.ClusterNode;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** A real store on one node in this process, with one file in it. */
public record OneFileStore(ClusterNode node, Store store, FileRef file) implements AutoCloseable {
    public static OneFileStore of(Path directory, ByteBuffer content) {
        ClusterNode node = new MemoryCluster().addNode();
        Store store = StoreNode.start(node, directory);
        return new OneFileStore(
                node,
                store,
                store.write(store.openLease("fuzzing").lease(), CopyPlacement.scratch(), content)
                        .ref());
    }

    @Override
    public void close() {
        store.close();
        node.close();
    }
}
