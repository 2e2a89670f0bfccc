package dev.weft.bench.night;

import dev.weft.harness.Command;
import dev.weft.harness.LocalNode;
import java.nio.file.Path;

/** The kilobytes that one or more nodes take on their disks, and the two logs' parts of them. */
record DiskUse(long all, long catalog, long audit) {
    static final DiskUse NONE = new DiskUse(0, 0, 0);

    static DiskUse of(LocalNode node) {
        return new DiskUse(
                kilobytesIn(node.dir()),
                kilobytesIn(node.dir().resolve("cluster")),
                kilobytesIn(node.dir().resolve("audit")));
    }

    DiskUse plus(DiskUse other) {
        return new DiskUse(all + other.all, catalog + other.catalog, audit + other.audit);
    }

    long besideTheLogs() {
        return all - catalog - audit;
    }

    /** Files come and go while they are counted, so du may complain, but it still gives a total. */
    private static long kilobytesIn(Path folder) {
        String total =
                Command.run("du", "-s", "-B1000", folder.toString()).out().split("\\s")[0];
        return total.isEmpty() ? 0 : Long.parseLong(total);
    }
}
