package dev.weft.acceptance.storage;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Looks at the nodes' folders, rather than take the cluster's word for where its copies are. */
record Disks(LocalCluster cluster) {
    static final int COPIES = 3;

    static Path copy(LocalNode node, String file) {
        return node.dir().resolve("store").resolve(file);
    }

    List<String> filesOf(String table) {
        try (Sql sql = cluster.connect()) {
            return sql.column("SELECT file FROM \"" + table + "$files\"").stream()
                    .map(String::valueOf)
                    .toList();
        }
    }

    /** The running nodes that have the file. */
    List<LocalNode> holders(String file) {
        return cluster.nodes().stream()
                .filter(node -> Files.exists(copy(node, file)) && node.isRunning())
                .toList();
    }

    void awaitCopies(List<String> files, int copies) {
        Await.until(
                files.size() + " files have " + copies + " copies each",
                () -> files.stream().allMatch(file -> holders(file).size() == copies));
    }
}
