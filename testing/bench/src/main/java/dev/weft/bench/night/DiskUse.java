package dev.weft.bench.night;

import dev.weft.harness.Command;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;
import java.util.regex.Pattern;

/**
 * The kilobytes that one or more nodes take on their disks, and the parts of them that are the two logs and the unneeded files that are kept.
 *
 * @param catalog only the segments of the catalog's log, and nothing else that lies in their folders
 * @param catalogEntries the most entries that one node has in its closed segments
 */
record DiskUse(long all, long catalog, long audit, long kept, long catalogEntries) {
    static final DiskUse NONE = new DiskUse(0, 0, 0, 0, 0);

    /** Matches a line of du. A segment is named after its first entry. */
    private static final Pattern SEGMENT =
            Pattern.compile("(?m)^(\\d+)\\t.*/cluster/raft/[^/]+/current/log_(?:inprogress_)?(\\d+)(?:-\\d+)?$");

    /** Files come and go while they are counted, so du may complain, but it still gives its totals. */
    static DiskUse of(Path node) {
        String sizes = Command.run("du", "-a", "-B1000", node.toString()).out();
        long catalog = 0;
        var starts = new LongSummaryStatistics();
        for (var segment : SEGMENT.matcher(sizes).results().toList()) {
            catalog += Long.parseLong(segment.group(1));
            starts.accept(Long.parseLong(segment.group(2)));
        }
        return new DiskUse(
                kilobytesIn(node, sizes),
                catalog,
                kilobytesIn(node.resolve("audit"), sizes),
                kilobytesIn(node.resolve("store/kept"), sizes),
                starts.getCount() == 0 ? 0 : starts.getMax() - starts.getMin());
    }

    DiskUse plus(DiskUse other) {
        return new DiskUse(
                all + other.all,
                catalog + other.catalog,
                audit + other.audit,
                kept + other.kept,
                Math.max(catalogEntries, other.catalogEntries));
    }

    long besideTheLogs() {
        return all - catalog - audit;
    }

    private static long kilobytesIn(Path folder, String sizes) {
        return sizes.lines()
                .filter(line -> line.endsWith("\t" + folder))
                .mapToLong(line -> Long.parseLong(line.split("\t")[0]))
                .sum();
    }
}
