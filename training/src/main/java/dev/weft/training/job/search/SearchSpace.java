package dev.weft.training.job.search;

import com.google.common.math.LongMath;
import dev.weft.training.job.records.Search;
import dev.weft.training.job.records.Trial;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelOptions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Chooses a search's trials. They depend only on the statement and on the model's options. */
public final class SearchSpace {
    public static final int TRIALS_MAX = 96;

    /** With a budget of time and no number of trials, a search has up to so many, of which the later ones are its reserve. */
    private static final int TRIALS_WITH_RESERVE = 4 * Search.PLACES;

    /** A network up to this wide is also tried at four times its width. */
    private static final int NARROW = 256;

    private SearchSpace() {}

    /**
     * Gives the trials of a search.
     *
     * @param given for each option to vary, a list of values. If there is none, the trials lie around the model's own options, which the first has
     * @throws ModelException if the model cannot be searched, or a value does not suit it
     */
    public static List<Trial> trials(Model model, Map<String, Object> given, Optional<Integer> count, boolean timed) {
        if (model.options().validation().isEmpty()) {
            throw ModelException.invalid(
                    "A search compares its trials on held-out rows, and model '%s' has none; they cannot be added, so create a model with holdout = 0.1 among its options, and search that",
                    model.name());
        }
        SortedMap<String, List<?>> space = given.isEmpty() ? around(model.options()) : checked(given);
        int wanted = count.orElse(timed ? TRIALS_WITH_RESERVE : Search.PLACES);
        List<Map<String, Object>> points =
                draw(space, wanted, new Random(model.options().seed()));
        List<Trial> trials = new ArrayList<>();
        for (Map<String, Object> options : points) {
            boolean reserve = count.isEmpty() && trials.size() >= Search.PLACES;
            trials.add(Trial.of(trials.size() + 1, options, reserve ? Trial.State.RESERVE : Trial.State.WAITING));
            var _ = model.definition().reshaped(options);
        }
        return trials;
    }

    private static SortedMap<String, List<?>> checked(Map<String, Object> given) {
        SortedMap<String, List<?>> space = new TreeMap<>();
        given.forEach((name, values) -> {
            if (!ModelOptions.SEARCHABLE.contains(name)) {
                throw ModelException.invalid(
                        "Option '%s' cannot be searched; these can: %s",
                        name, String.join(", ", ModelOptions.SEARCHABLE));
            }
            if (!(values instanceof List<?> list)
                    || list.isEmpty()
                    || (name.equals("hidden") && !list.stream().allMatch(List.class::isInstance))) {
                throw ModelException.invalid(
                        "SEARCH needs an array of the values to try for '%s', as in learning_rate = ARRAY[0.001, 0.01] or hidden = ARRAY[ARRAY[64], ARRAY[256, 256]]",
                        name);
            }
            space.put(name, list.stream().distinct().toList());
        });
        return space;
    }

    private static SortedMap<String, List<?>> around(ModelOptions options) {
        SortedMap<String, Stream<?>> others = new TreeMap<>();
        BigDecimal rate = BigDecimal.valueOf(options.learningRate());
        others.put(
                "learning_rate",
                Stream.of("0.3", "3")
                        .map(factor -> rate.multiply(new BigDecimal(factor)).doubleValue()));
        long batchSize = options.batchSize();
        others.put(
                "batch_size",
                Stream.of(batchSize / 2, batchSize * 4)
                        .filter(size -> size >= 1 && size <= ModelOptions.BATCH_SIZE_MAX));
        // Muon differs from Adam only between two hidden layers.
        if (options.optimization().isPresent()
                && options.network().map(network -> network.hidden().size() > 1).orElse(true)) {
            others.put("optimizer", Stream.of("adam", "muon"));
        }
        options.network().filter(network -> !network.hidden().isEmpty()).ifPresent(network -> {
            others.put("hidden", shapesAround(network));
            others.put("dropout", Stream.of(0.0, 0.1));
        });
        SortedMap<String, List<?>> space = new TreeMap<>();
        others.forEach((name, values) -> space.put(
                name,
                Stream.concat(Stream.of(options.values().get(name)), values)
                        .distinct()
                        .toList()));
        return space;
    }

    /** Narrower, wider and deeper networks. A deeper one repeats the last layer, or the last residual block. */
    private static Stream<List<Long>> shapesAround(ModelOptions.Network network) {
        List<Integer> own = network.hidden();
        List<Integer> deeper = new ArrayList<>(own);
        deeper.addAll(own.subList(own.size() - Math.max(1, network.design().blockLayers()), own.size()));
        return Stream.of(
                scaled(own, 0.5),
                scaled(own, 2),
                scaled(deeper, 1),
                scaled(deeper, 2),
                Collections.max(own) <= NARROW ? scaled(own, 4) : scaled(deeper, 0.5));
    }

    private static List<Long> scaled(List<Integer> widths, double factor) {
        return widths.stream().map(width -> (long) Math.ceil(width * factor)).toList();
    }

    /**
     * Draws different points, or all if there are no more. The first has each option's first value. Values are then dealt like cards, so each
     * is tried about as often as the others.
     */
    private static List<Map<String, Object>> draw(SortedMap<String, List<?>> space, int wanted, Random random) {
        long all = space.values().stream().mapToLong(List::size).reduce(1, LongMath::saturatedMultiply);
        Set<Map<String, Object>> points = new LinkedHashSet<>();
        Map<String, List<Object>> decks = new HashMap<>();
        while (points.size() < Math.min(wanted, all)) {
            Map<String, Object> point = new TreeMap<>();
            space.forEach((name, values) -> {
                List<Object> deck = decks.computeIfAbsent(name, _ -> new ArrayList<>());
                if (deck.isEmpty()) {
                    deck.addAll(values);
                    Collections.shuffle(deck.subList(points.isEmpty() ? 1 : 0, deck.size()), random);
                }
                point.put(name, deck.removeFirst());
            });
            points.add(point);
        }
        return List.copyOf(points);
    }
}
