package dev.weft.training.scoring;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Chooses which of each file's holders multiplies by its tiles. Every row passes through all the chosen nodes, so the one with
 * the most bytes sets the pace.
 */
final class EvenShares {
    /** The second pass mends the choices that were made before the later files were known. */
    private static final int PASSES = 2;

    private EvenShares() {}

    /** Returns a node for each file that has a holder. The order in which holders are listed does not matter. */
    static <F> Map<F, String> choose(List<F> files, ToLongFunction<F> bytes, Function<F, Collection<String>> holders) {
        Map<F, String> chosen = new HashMap<>();
        Map<String, Long> shares = new HashMap<>();
        Comparator<String> leastBusy = Comparator.<String>comparingLong(node -> shares.getOrDefault(node, 0L))
                .thenComparing(Comparator.naturalOrder());
        for (int pass = 0; pass < PASSES; pass++) {
            for (F file : files) {
                Collection<String> candidates = holders.apply(file);
                if (candidates.isEmpty()) {
                    continue;
                }
                if (chosen.containsKey(file)) {
                    shares.merge(chosen.get(file), -bytes.applyAsLong(file), Long::sum);
                }
                chosen.put(file, Collections.min(candidates, leastBusy));
                shares.merge(chosen.get(file), bytes.applyAsLong(file), Long::sum);
            }
        }
        return chosen;
    }
}
