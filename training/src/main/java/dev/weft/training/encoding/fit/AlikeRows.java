package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import java.util.Arrays;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A sample of the sets of rows that have equal features: those with the lowest hashes, so it depends on no order. It tells whether a
 * source's copies are separate observations, which a holdout must divide, or one observation that was stored again, which it must not.
 * See journal/judging-soundly.md.
 */
public final class AlikeRows {
    private static final int SETS_MAX = 1024;

    /** Of fewer different rows than this, training can spare none. */
    private static final int SETS_MIN = 64;

    private static final int TOGETHER_MIN = 32;

    /** So much more than what is usual counts as far more. */
    private static final int FAR = 4;

    /** @param leastLabel of the labels' hashes */
    private record Alike(long rows, long leastLabel, long greatestLabel) {
        Alike plus(Alike other) {
            return new Alike(
                    rows + other.rows,
                    Math.min(leastLabel, other.leastLabel),
                    Math.max(greatestLabel, other.greatestLabel));
        }

        boolean agree() {
            return leastLabel == greatestLabel;
        }
    }

    @JsonProperty
    private TreeMap<Long, Alike> sets = new TreeMap<>();

    void add(RowPage page, ColumnRoles roles) {
        add(page, roles.features(), roles.label(), row -> !roles.isWeightless(page, row));
    }

    /** Adds those rows that count and have a label. The features and the label go by their positions. */
    public void add(RowPage page, int[] features, int label, IntPredicate counts) {
        long[] hashes = RowHashes.ofEach(new RowPage(
                page.size(), Arrays.stream(features).mapToObj(page::column).toList()));
        Cells labels = page.column(label);
        for (int row = 0; row < page.size(); row++) {
            if ((sets.size() < SETS_MAX || hashes[row] <= sets.lastKey()) && !labels.isNull(row) && counts.test(row)) {
                add(hashes[row], new Alike(1, labels.hash(row), labels.hash(row)));
            }
        }
    }

    void add(AlikeRows other) {
        other.sets.forEach(this::add);
    }

    private void add(long hash, Alike alike) {
        sets.merge(hash, alike, Alike::plus);
        if (sets.size() > SETS_MAX) {
            sets.pollLastEntry();
        }
    }

    /** The encoding with its holdout, which keeps copies together if they are no separate observations. */
    public Encoding split(Encoding encoding, Holdout holdout) {
        if (sets.size() < SETS_MIN) {
            return encoding.holdingOut(Optional.of(holdout));
        }
        long usual = sets.values().stream().mapToLong(Alike::rows).sorted().toArray()[sets.size() * 9 / 10];
        if (usual > 1 && labelsVary()) {
            return encoding.holdingOut(Optional.of(holdout));
        }
        if (usual > 1 && isOneKey(encoding)) {
            String label = encoding.target().orElseThrow().column();
            return encoding.holdingOut(Optional.of(holdout))
                    .withReports(encoding.reports().stream()
                            .map(report -> report.column().name().equals(label)
                                    ? report.warningOf(
                                            "Rows repeat, and the holdout divides their copies, so its loss says nothing of new keys; if they are duplicates, remove them or give an id")
                                    : report)
                            .toList());
        }
        return encoding.holdingOut(Optional.of(holdout.keepingTogether(Math.max(TOGETHER_MIN, FAR * usual))));
    }

    /** Whether rows with equal features disagree on the label about as often as any rows do. Duplicates never disagree. */
    public boolean labelsVary() {
        long[] agreed = sets.values().stream()
                .filter(Alike::agree)
                .mapToLong(Alike::leastLabel)
                .toArray();
        double differing = IntStream.range(1, agreed.length)
                .mapToDouble(at -> agreed[at] == agreed[at - 1] ? 0 : 1)
                .average()
                .orElse(0);
        double byChance = sets.values().stream()
                .mapToDouble(alike -> Math.min(1, differing * (alike.rows - 1) / 2))
                .sum();
        return FAR * (sets.size() - agreed.length) > byChance;
    }

    /** Whether a row is little but one key, of which training would learn nothing if all its copies were held out. */
    private boolean isOneKey(Encoding encoding) {
        double different = sets.size() < SETS_MAX ? sets.size() : SETS_MAX / (0.5 + sets.lastKey() * 0x1p-64);
        long[] keys = encoding.features().stream()
                .mapToLong(feature -> switch (feature) {
                    case Feature.Category category -> category.values().size();
                    case Feature.Embedded embedded -> embedded.distinct();
                    default -> -1;
                })
                .sorted()
                .toArray();
        return keys[0] >= 0 && different < FAR * keys[keys.length - 1];
    }
}
