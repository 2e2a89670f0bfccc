package dev.weft.training.model;

import static dev.weft.training.model.ModelException.invalid;
import static dev.weft.training.model.OptionValues.nameOf;

import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.NetworkDesign.InitialWeights;
import dev.weft.language.network.NetworkDesign.Normalization;
import dev.weft.language.network.StandardNetwork.Task;
import java.util.List;
import java.util.Map;

/** Reads and prints the options that make the standard network more than a plain stack of layers. */
final class DesignOptions {
    static final List<String> NAMES =
            List.of("residual", "block_layers", "normalization", "initial_weights", "quantile");

    private static final int BLOCK_LAYERS_MAX = 1_000;

    private DesignOptions() {}

    static NetworkDesign from(OptionValues values, List<Integer> hidden) {
        // With residual blocks, 11 hidden layers reached the same loss in 75 to 125 iterations instead of 325 to 425.
        // They are off because the default network has too few layers for a block, and a step is slower: 83% of the
        // plain speed on 25 simulated nodes. Turn them on when a deep network learns worse than a shallow one. See
        // journal/derived-gradients.md.
        boolean residual = values.flag("residual").orElse(false);
        if (!residual && values.has("block_layers")) {
            throw invalid("Option 'block_layers' needs residual = true");
        }
        NetworkDesign design = new NetworkDesign(
                residual ? values.count("block_layers", BLOCK_LAYERS_MAX).orElse(hidden.size() > 2 ? 2 : 1) : 0,
                // Normalisation is off without residual blocks. It steadies a deep network, but 'layer' on every layer
                // left 88% of the plain speed on 25 simulated nodes. Try it on a deep network that cannot have blocks.
                // See journal/derived-gradients.md.
                values.choice("normalization", Normalization.class)
                        .orElse(residual ? Normalization.LAYER : Normalization.NONE),
                values.choice("initial_weights", InitialWeights.class).orElse(InitialWeights.AUTO),
                quantile(values));
        if (residual && design.blockEnds(hidden).isEmpty()) {
            throw invalid(
                    "Option 'residual' needs a block that ends as wide as it starts, as in hidden = ARRAY[256, 512, 256]");
        }
        return design;
    }

    /** What a regression estimates, or 0 for the mean. */
    static double quantile(OptionValues values) {
        // A quantile gives another estimate than the mean. It is off, so that a regression estimates the mean. Set it
        // for a bound, such as the day by which nine shipments in ten arrive. See docs/standard-network.md.
        double quantile = values.number("quantile", share -> share > 0 && share < 1, "above 0 and below 1")
                .orElse(0.0);
        if (quantile > 0 && values.choice("task", Task.class).orElse(null) != Task.REGRESSION) {
            throw invalid("Option 'quantile' needs task = 'regression'");
        }
        return quantile;
    }

    /** Adds the design's options, except those that a plain network has too. */
    static void addTo(Map<String, Object> values, NetworkDesign design) {
        if (design.blockLayers() > 0) {
            values.put("residual", true);
            values.put("block_layers", (long) design.blockLayers());
        }
        if (design.blockLayers() > 0 || design.normalization() != Normalization.NONE) {
            values.put("normalization", nameOf(design.normalization()));
        }
        if (design.initialWeights() != InitialWeights.AUTO) {
            values.put("initial_weights", nameOf(design.initialWeights()));
        }
        if (design.quantile() > 0) {
            values.put("quantile", design.quantile());
        }
    }
}
