package dev.weft.sql.tables.connector.merge;

import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses which files of a chain to merge. Files that have been written equally often are joined when there are enough
 * of them, so each write makes a file many times larger. See journal/merging.md.
 */
record MergePolicy(int buckets, Urge urge) {
    /** Unasked, no row is written more often than this, counting the write that brought it. */
    static final int WRITES_MAX = 5;

    static final long STEP_BYTES_MAX = 128 << 20;
    static final int STEP_FILES_MAX = 1024;

    /** Loose files are joined only so often, which leaves writes for dealing them and for joining the buckets' files. */
    private static final int LOOSE_WRITES_MAX = WRITES_MAX - 2;

    /** Up to this size, a file of a table at rest is rewritten even to take in a far smaller neighbour. */
    private static final long CHEAP_BYTES = 4 << 20;

    /** A table at rest spends no last write on a file of less than this. */
    private static final long LAST_WRITE_BYTES_MIN = 8 << 10;

    enum Urge {
        /** More files are coming, so it pays to wait for them. */
        GROWING,
        /** No more files are expected soon. */
        AT_REST,
        /** A user wants as few files as possible, whatever that costs. */
        ASKED
    }

    /** @param chain oldest first */
    List<MergeStep> steps(List<UnfinishedFile> chain) {
        boolean loose = chain.getFirst().origin().kind() != FileOrigin.Kind.DEALT;
        if (urge == Urge.ASKED) {
            return cut(chain, loose ? 4 * dealBytes() : STEP_BYTES_MAX, loose);
        }
        return loose && buckets > 1 ? dealOrJoin(chain) : joins(chain, WRITES_MAX);
    }

    /** How many loose bytes are dealt at once. Every lookup reads the loose files, but every deal writes a file for each bucket. */
    private long dealBytes() {
        return Math.clamp(buckets * (16L << 10), 1L << 20, 8L << 20);
    }

    private List<MergeStep> dealOrJoin(List<UnfinishedFile> chain) {
        List<MergeStep> deals = cut(chain, dealBytes(), true);
        long spent =
                chain.stream().filter(file -> file.writes() >= LOOSE_WRITES_MAX).count();
        if (spent >= 16 || (urge == Urge.AT_REST && bytes(chain) >= dealBytes() / 16)) {
            return deals;
        }
        if (bytes(chain) >= dealBytes() && deals.getFirst().bytes() >= dealBytes()) {
            return deals.stream().takeWhile(deal -> deal.bytes() >= dealBytes()).toList();
        }
        // A second join is not worth a write if the deal is near.
        return joins(chain, LOOSE_WRITES_MAX).stream()
                .filter(join -> join.origin().writes() < LOOSE_WRITES_MAX || join.bytes() < dealBytes() / 4)
                .toList();
    }

    private List<MergeStep> joins(List<UnfinishedFile> chain, int writesMax) {
        List<UnfinishedFile> spent =
                chain.stream().filter(file -> file.writes() >= WRITES_MAX).toList();
        List<MergeStep> steps = new ArrayList<>();
        Set<UnfinishedFile> taken = new HashSet<>();
        for (int pass = 1; pass < writesMax; pass++) {
            // At rest the widest join comes first. Otherwise the youngest files do, whose result may then join the
            // others.
            int level = urge == Urge.AT_REST ? writesMax - pass : pass;
            for (List<UnfinishedFile> run : runs(chain, file -> file.writes() <= level && !taken.contains(file))) {
                for (List<UnfinishedFile> peers : withoutGiants(run)) {
                    for (MergeStep step : cut(peers, STEP_BYTES_MAX, false)) {
                        if (isDue(step, level, spent)) {
                            steps.add(step);
                            taken.addAll(step.inputs());
                        }
                    }
                }
            }
        }
        return steps;
    }

    /** @param spent the chain's small files that have had their last write. The more there are, the larger the next must be */
    private boolean isDue(MergeStep step, int level, List<UnfinishedFile> spent) {
        if (step.bytes() >= STEP_BYTES_MAX - ManifestEntry.FINISHED_BYTES) {
            return true;
        }
        boolean last = step.origin().writes() == WRITES_MAX;
        if (urge == Urge.AT_REST && (!last || step.bytes() >= Math.max(LAST_WRITE_BYTES_MIN, bytes(spent)))) {
            return true;
        }
        int wanted = Math.min(fanIn(step.origin().kind()) + 4 * spent.size(), 64) * (last ? 2 : 1);
        return step.inputs().stream().filter(file -> file.writes() == level).count() >= wanted;
    }

    /** A table has one chain of loose files, but a chain for each bucket, so those must stay shorter. */
    private int fanIn(FileOrigin.Kind kind) {
        return switch (kind) {
            case LOOSE -> 32;
            case CORRECTIONS, SCATTERED -> 16;
            case DEALT -> buckets > 1 ? 8 : 16;
        };
    }

    /** Splits a run at any file that has more rows than all the others, which would be rewritten for little gain. */
    private List<List<UnfinishedFile>> withoutGiants(List<UnfinishedFile> run) {
        long rows = run.stream().mapToLong(UnfinishedFile::rows).sum();
        Predicate<UnfinishedFile> modest = file -> file.rows() <= rows / 2;
        if (run.stream().allMatch(modest) || (urge == Urge.AT_REST && bytes(run) <= CHEAP_BYTES)) {
            return List.of(run);
        }
        return runs(run, modest).stream()
                .flatMap(part -> withoutGiants(part).stream())
                .toList();
    }

    /** The unbroken stretches of files that pass a test. */
    private static List<List<UnfinishedFile>> runs(List<UnfinishedFile> files, Predicate<UnfinishedFile> test) {
        List<List<UnfinishedFile>> runs = new ArrayList<>();
        int start = 0;
        for (int end = 0; end <= files.size(); end++) {
            if (end == files.size() || !test.test(files.get(end))) {
                if (end > start) {
                    runs.add(files.subList(start, end));
                }
                start = end + 1;
            }
        }
        return runs;
    }

    /** Cuts a run into steps. A deal ends once it has so many bytes, and a join before it would, to fit into one file. */
    private static List<MergeStep> cut(List<UnfinishedFile> run, long stepBytes, boolean deals) {
        List<MergeStep> steps = new ArrayList<>();
        int start = 0;
        long bytes = 0;
        for (int end = 1; end <= run.size(); end++) {
            bytes += run.get(end - 1).bytes();
            if (end == run.size()
                    || end - start == STEP_FILES_MAX
                    || bytes + (deals ? 0 : run.get(end).bytes()) >= stepBytes) {
                if (deals || end - start > 1) {
                    steps.add(new MergeStep(List.copyOf(run.subList(start, end)), deals));
                }
                start = end;
                bytes = 0;
            }
        }
        return steps;
    }

    private static long bytes(List<UnfinishedFile> files) {
        return files.stream().mapToLong(UnfinishedFile::bytes).sum();
    }
}
