package dev.weft.training.model;

import static dev.weft.training.model.ModelException.invalid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;

/**
 * The values of a {@code WITH (...)} clause, checked as they are read. Each is a {@link String}, {@link Long}, {@link
 * Double}, {@link Boolean}, {@link List} or {@link Map}.
 */
public final class OptionValues {
    /** What other systems call some of our options. */
    private static final Map<String, String> SYNONYMS = Map.of(
            "model_type",
            "task",
            "objective",
            "task",
            "target",
            "label",
            "lr",
            "learning_rate",
            "layers",
            "hidden",
            "early_stop",
            "patience",
            "early_stopping",
            "patience",
            "validation_split",
            "holdout",
            "random_state",
            "seed");
    /** A name is no misspelling of another if more than this share of its letters would have to change. */
    private static final double MISSPELT_SHARE_MAX = 0.4;

    private final Map<String, Object> values;

    /** @throws ModelException if there is an option that is not known */
    public OptionValues(Map<String, Object> values, List<String> known) {
        for (String name : values.keySet()) {
            if (!known.contains(name)) {
                throw invalid(
                        "Unknown option '%s'; %s",
                        name,
                        nearest(name, known)
                                .map("did you mean '%s'?"::formatted)
                                .orElse("the options are " + String.join(", ", known)));
            }
        }
        this.values = values;
    }

    public boolean has(String name) {
        return values.containsKey(name);
    }

    public Optional<String> text(String name) {
        return get(name, String.class, "text in single quotes");
    }

    public Optional<Boolean> flag(String name) {
        return get(name, Boolean.class, "true or false");
    }

    public Optional<Long> integer(String name) {
        return get(name, Long.class, "a whole number");
    }

    public boolean isText(String name) {
        return values.get(name) instanceof String;
    }

    public Optional<Integer> count(String name, int max) {
        return whole(name, 1, max);
    }

    public Optional<Integer> whole(String name, int min, int max) {
        return get(name, Object.class, "").map(value -> {
            if (value instanceof Long number && number >= min && number <= max) {
                return number.intValue();
            }
            throw mustBe(name, "a whole number from %d to %d".formatted(min, max));
        });
    }

    public Optional<Double> number(String name, DoublePredicate allowed, String expected) {
        return get(name, Number.class, expected).map(number -> {
            if (!Double.isFinite(number.doubleValue()) || !allowed.test(number.doubleValue())) {
                throw mustBe(name, expected);
            }
            return number.doubleValue();
        });
    }

    public <E extends Enum<E>> Optional<E> choice(String name, Class<E> type) {
        List<E> choices = Arrays.asList(type.getEnumConstants());
        String expected =
                choices.stream().map(OptionValues::nameOf).collect(Collectors.joining("', '", "one of '", "'"));
        return get(name, String.class, expected)
                .map(text -> choices.stream()
                        .filter(choice -> choice.name().equalsIgnoreCase(text))
                        .findFirst()
                        .orElseThrow(() -> mustBe(name, expected)));
    }

    public Optional<List<Integer>> widths(String name) {
        String expected = "an array of positive whole numbers, such as ARRAY[256, 64]";
        return get(name, Object.class, expected).map(value -> {
            if (value instanceof List<?> items
                    && items.stream()
                            .allMatch(item -> item instanceof Long width && width >= 1 && width <= Integer.MAX_VALUE)) {
                return items.stream().map(item -> ((Long) item).intValue()).toList();
            }
            throw mustBe(name, expected);
        });
    }

    public SortedMap<String, Double> weights(String name) {
        String expected = "a map from classes to positive numbers, such as MAP(ARRAY['late'], ARRAY[5])";
        SortedMap<String, Double> weights = new TreeMap<>();
        Map<?, ?> given = get(name, Map.class, expected).orElse(Map.of());
        given.forEach((key, value) -> {
            if (!(value instanceof Number weight && weight.doubleValue() > 0 && Float.isFinite(weight.floatValue()))) {
                throw mustBe(name, expected);
            }
            weights.put(key.toString(), weight.doubleValue());
        });
        return weights;
    }

    @SafeVarargs
    static List<String> concat(List<String>... lists) {
        List<String> all = new ArrayList<>();
        for (List<String> list : lists) {
            all.addAll(list);
        }
        return List.copyOf(all);
    }

    public Optional<List<String>> names(String name) {
        return get(name, Object.class, "")
                .map(value -> namesIn(value)
                        .orElseThrow(() -> mustBe(name, "an array of column names, such as ARRAY['customer_id']")));
    }

    /** Reads arrays of two or more names each. */
    public List<List<String>> combinations(String name) {
        String expected = "an array of arrays of two or more columns, such as ARRAY[ARRAY['origin', 'destination']]";
        List<?> given = get(name, List.class, expected).orElse(List.of());
        return given.stream()
                .map(value ->
                        namesIn(value).filter(names -> names.size() > 1).orElseThrow(() -> mustBe(name, expected)))
                .toList();
    }

    public SortedMap<String, List<String>> groups(String name) {
        String expected =
                "a map from names to arrays of columns, such as MAP(ARRAY['cargo'], ARRAY[ARRAY['weight', 'volume']])";
        SortedMap<String, List<String>> groups = new TreeMap<>();
        Map<?, ?> given = get(name, Map.class, expected).orElse(Map.of());
        given.forEach((key, value) -> groups.put(
                key.toString(),
                namesIn(value).filter(columns -> !columns.isEmpty()).orElseThrow(() -> mustBe(name, expected))));
        return groups;
    }

    private static Optional<List<String>> namesIn(Object value) {
        return value instanceof List<?> items && items.stream().allMatch(String.class::isInstance)
                ? Optional.of(items.stream().map(String.class::cast).toList())
                : Optional.empty();
    }

    static String nameOf(Enum<?> choice) {
        return choice.name().toLowerCase(Locale.ROOT);
    }

    private <T> Optional<T> get(String name, Class<T> type, String expected) {
        if (has(name) && !type.isInstance(values.get(name))) {
            throw mustBe(name, expected);
        }
        return Optional.ofNullable(type.cast(values.get(name)));
    }

    private static ModelException mustBe(String name, String expected) {
        return invalid("Option '%s' must be %s", name, expected);
    }

    /**
     * The known option to suggest for an unknown one. A name that contains the other, as {@code hidden_units} contains
     * {@code hidden}, is nearer than any other.
     */
    private static Optional<String> nearest(String name, List<String> known) {
        Predicate<String> contained = other -> other.startsWith(name) || (other.length() > 2 && name.contains(other));
        return Optional.ofNullable(SYNONYMS.get(name))
                .filter(known::contains)
                .or(() -> known.stream()
                        .filter(contained.or(other -> difference(name, other) <= MISSPELT_SHARE_MAX))
                        .min(Comparator.comparing((String other) -> !contained.test(other))
                                .thenComparingDouble(other -> difference(name, other))));
    }

    private static double difference(String from, String to) {
        return (double) LevenshteinDistance.getDefaultInstance().apply(from, to) / Math.max(from.length(), to.length());
    }
}
