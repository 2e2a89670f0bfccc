package dev.weft.training.model;

import static dev.weft.training.model.ModelException.invalid;

import dev.weft.training.encoding.InputOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/** Reads and prints the {@link InputOptions}. */
final class InputOptionValues {
    static final List<String> NAMES = List.of(
            "embed",
            "embedding_size",
            "inputs",
            "max_categories",
            "max_terms",
            "mask_rate",
            "max_bins",
            "crosses",
            "rare_key_rows",
            "text",
            "series",
            "max_steps");

    private static final int EMBEDDING_SIZE_DEFAULT = 16;
    private static final int EMBEDDING_SIZE_MAX = 4096;
    private static final int VALUES_MAX = 1 << 16;
    private static final int BINS_DEFAULT = 512;
    private static final int BINS_MAX = 4096;
    private static final int RARE_KEY_ROWS_MAX = 1000;

    /** The names that a group of inputs cannot have: the tables of the batch, and the stems of the names of their widths. */
    private static final Set<String> TAKEN = Set.of("features", "feature", "labels", "label", "class_weights", "keys");

    private InputOptionValues() {}

    /** @param network empty if the model brings its own program */
    static InputOptions from(OptionValues values, Optional<ModelOptions.Network> network, boolean standardize) {
        boolean ownProgram = network.isEmpty();
        if (ownProgram && values.has("embedding_size")) {
            throw invalid("Option 'embedding_size' describes the standard network, which USING RECURSIVE replaces");
        }
        if (!ownProgram && values.has("inputs")) {
            throw invalid("Option 'inputs' names tables for a program of your own, so it needs USING RECURSIVE");
        }
        // An embedded column gets a learned vector for every key, also for keys that come later. It is off until the
        // user names columns, though the standard network embeds text of over 256 values by itself. Name the columns
        // that are keys or bags of keys. See journal/embeddings.md.
        List<String> embed = values.names("embed").orElse(List.of());
        List<String> text = values.names("text").orElse(List.of());
        Optional<Integer> size = values.count("embedding_size", EMBEDDING_SIZE_MAX);
        SortedMap<String, List<String>> groups = values.groups("inputs");
        for (String name : groups.keySet()) {
            if (!name.matches("[a-z][a-z0-9_]*") || TAKEN.contains(name)) {
                throw invalid(
                        "Option 'inputs' cannot name a table '%s'; choose a plain name in lower case that is not taken",
                        name);
            }
        }
        // A cross gives each combination of some columns a vector. It is off because only the user knows which columns
        // matter together. Name those that identify something, as two airports do a route. See
        // journal/bins-and-rare-keys.md.
        List<List<String>> crosses = values.combinations("crosses");
        int maxBins = values.whole("max_bins", 0, BINS_MAX).orElse(defaultBins(network, standardize));
        if (maxBins > 0 && !standardize) {
            throw invalid("Option 'max_bins' needs standardize = true");
        }
        return new InputOptions(
                embed,
                ownProgram || (embed.isEmpty() && text.isEmpty() && crosses.isEmpty())
                        ? size
                        : Optional.of(size.orElse(EMBEDDING_SIZE_DEFAULT)),
                groups,
                // This keeps text of many values as a category of its commonest ones, in place of learned vectors; no
                // gain was measured. It is off because a category cannot tell the other values apart, or learn a new
                // one. Set it when only the commonest values matter. See journal/embeddings.md for that problem, and
                // docs/embeddings.md for the option.
                values.count("max_categories", VALUES_MAX),
                values.count("max_terms", VALUES_MAX),
                values.number("mask_rate", rate -> rate >= 0 && rate < 0.5, "at least 0 and below 0.5"),
                maxBins,
                crosses,
                values.whole("rare_key_rows", 0, RARE_KEY_ROWS_MAX),
                text,
                values.names("series").orElse(List.of()),
                values.count("max_steps", InputOptions.STEPS_MAX));
    }

    /** A model without hidden layers is meant to be linear, and a program of its own may rely on one input for each number. */
    private static int defaultBins(Optional<ModelOptions.Network> network, boolean standardize) {
        return standardize && network.filter(shape -> !shape.hidden().isEmpty()).isPresent() ? BINS_DEFAULT : 0;
    }

    /** Adds the options that are set. */
    static void addTo(Map<String, Object> values, ModelOptions model) {
        InputOptions options = model.inputs();
        if (!options.embed().isEmpty()) {
            values.put("embed", options.embed());
        }
        if (!options.text().isEmpty()) {
            values.put("text", options.text());
        }
        if (!options.series().isEmpty()) {
            values.put("series", options.series());
        }
        options.maxSteps().ifPresent(most -> values.put("max_steps", (long) most));
        options.embeddingSize().ifPresent(size -> values.put("embedding_size", (long) size));
        if (!options.groups().isEmpty()) {
            values.put("inputs", options.groups());
        }
        options.maxCategories().ifPresent(most -> values.put("max_categories", (long) most));
        options.maxTerms().ifPresent(most -> values.put("max_terms", (long) most));
        options.maskRate().ifPresent(rate -> values.put("mask_rate", rate));
        if (options.maxBins() != defaultBins(model.network(), model.standardize())) {
            values.put("max_bins", (long) options.maxBins());
        }
        if (!options.crosses().isEmpty()) {
            values.put("crosses", options.crosses());
        }
    }
}
