package dev.weft.training.input.order;

import com.google.common.primitives.Longs;
import dev.weft.training.source.ClassChances;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Merges the orders of some {@link Strata} into a model's endless order: first with some classes thinned, and then in their natural
 * shares. What comes at a position follows from how many examples each stratum has given, so it is the same however a run is cut into jobs.
 *
 * @param from the position before which the strata have given {@code drawn} examples
 */
public record Mix(long from, List<Long> drawn, Rota thinned, long thinnedUntil, Rota natural) {
    public static final Mix OF_ONE_STRATUM = new Mix(0, List.of(0L), new Rota(List.of()), 0, new Rota(List.of()));

    /** No run gets this far. */
    private static final long END = 1L << 60;

    /**
     * Thins until a stratum that gains by it has made its passes.
     *
     * @param examples in a pass of each stratum
     * @param drawn is empty if all before that position were drawn uniformly
     */
    public static Mix of(long[] examples, double[] chances, long from, Optional<long[]> drawn) {
        double[] sizes = Arrays.stream(examples).asDoubleStream().toArray();
        double[] kept = IntStream.range(0, sizes.length)
                .mapToDouble(at -> chances[at] * sizes[at])
                .toArray();
        Rota natural = Rota.inProportionTo(sizes);
        long[] uniformly = new long[sizes.length];
        natural.count(0, from, uniformly);
        var endless = new Mix(from, Longs.asList(drawn.orElse(uniformly)), Rota.inProportionTo(kept), END, natural);
        double meanChance = Arrays.stream(kept).sum() / Arrays.stream(sizes).sum();
        long until = endless.firstWhere((stratum, given) -> examples[stratum] > 0
                && chances[stratum] >= meanChance
                && given >= ClassChances.PASSES_MAX * examples[stratum]);
        return new Mix(from, endless.drawn, endless.thinned, until, natural);
    }

    /** Must stay true as the stratum gives more. */
    public interface Condition {
        boolean holds(int stratum, long given);
    }

    public int stratumAt(long position) {
        return (position < thinnedUntil ? thinned : natural).stratumAt(position);
    }

    /** How many examples each stratum has given before a position, which is its next one's position in its own order. */
    public long[] drawnBefore(long position) {
        long[] counts = Longs.toArray(drawn);
        thinned.count(from, Math.min(position, thinnedUntil), counts);
        natural.count(thinnedUntil, Math.max(position, thinnedUntil), counts);
        return counts;
    }

    /** The first position before which any stratum meets a condition, or a huge one. */
    public long firstWhere(Condition condition) {
        long low = from;
        for (long high = END; low < high; ) {
            long middle = (low + high) >>> 1;
            long[] counts = drawnBefore(middle);
            if (IntStream.range(0, counts.length).anyMatch(stratum -> condition.holds(stratum, counts[stratum]))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
