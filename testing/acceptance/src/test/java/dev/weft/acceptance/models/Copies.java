package dev.weft.acceptance.models;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Finds a stored file on the nodes' disks. */
final class Copies {
    private Copies() {}

    static List<Path> of(LocalCluster cluster, String file) {
        // A walk fails if something is deleted under it.
        return Await.value("a walk of the disks", () -> {
            try (Stream<Path> paths = Files.walk(cluster.dir())) {
                return paths.filter(path -> path.getFileName().toString().equals(file))
                        .toList();
            }
        });
    }
}
