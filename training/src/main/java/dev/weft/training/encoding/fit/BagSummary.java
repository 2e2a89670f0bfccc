package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.Cells;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The weights in a column of bags. A weight of 0 is no term. The summaries of any parts add up to the same whole. */
final class BagSummary {
    @JsonProperty
    private NumberSummary weights = NumberSummary.ofColumn();

    /** For each row that has terms, how many. */
    @JsonProperty
    private NumberSummary lengths = NumberSummary.ofColumn();

    /** Is empty once the terms are too many to count. */
    @JsonProperty
    private Map<String, NumberSummary> byTerm = new HashMap<>();

    /** Adds a bag whose terms get inputs. A term that an array repeats has its count for a weight. */
    void addTerms(Cells cells, int row, double rowWeight, ValueCounts terms) {
        Map<String, Double> bag = new HashMap<>();
        cells.terms(row, (term, weight) -> {
            terms.add(term, 1);
            bag.merge(term, weight, Double::sum);
        });
        int length = 0;
        for (Map.Entry<String, Double> entry : bag.entrySet()) {
            float weight = entry.getValue().floatValue();
            if (weight != 0 && Float.isFinite(weight)) {
                length++;
                weights.add(weight, rowWeight);
                if (!terms.overflowed()) {
                    byTerm.computeIfAbsent(entry.getKey(), _ -> NumberSummary.ofPart())
                            .add(weight, rowWeight);
                }
            }
        }
        if (length > 0) {
            lengths.add(length);
        }
        forgetUncounted(terms);
    }

    /** Adds a bag that is embedded. */
    void addKeys(Cells cells, int row, double rowWeight) {
        long before = weights.count();
        cells.termIds(row, (_, weight) -> {
            if (weight != 0) {
                weights.add(weight, rowWeight);
            }
        });
        if (weights.count() > before) {
            lengths.add((double) (weights.count() - before));
        }
    }

    /** @param terms the counts of the terms of both */
    void add(BagSummary other, ValueCounts terms) {
        weights.add(other.weights);
        lengths.add(other.lengths);
        other.byTerm.forEach((term, theirs) ->
                byTerm.computeIfAbsent(term, _ -> NumberSummary.ofPart()).add(theirs));
        forgetUncounted(terms);
    }

    private void forgetUncounted(ValueCounts terms) {
        if (terms.overflowed() && !byTerm.isEmpty()) {
            byTerm.clear();
        }
    }

    NumberSummary weights() {
        return weights;
    }

    NumberSummary lengths() {
        return lengths;
    }

    Optional<NumberSummary> weightsOf(String term) {
        return Optional.ofNullable(byTerm.get(term));
    }

    Map<String, NumberSummary> byTerm() {
        return byTerm;
    }
}
