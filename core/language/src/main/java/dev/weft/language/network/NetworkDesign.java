package dev.weft.language.network;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What sets a standard network apart from a plain stack of layers.
 *
 * <p>In a residual network the first hidden layer starts a <em>stream</em>. Each block of further layers reads the stream,
 * normalised and activated, and adds its own output to it.
 *
 * @param blockLayers the number of layers in a residual block, or 0 if the network is not residual
 * @param quantile what a regression is to estimate, or 0 for the mean
 */
public record NetworkDesign(
        int blockLayers, Normalization normalization, InitialWeights initialWeights, double quantile) {
    public static final NetworkDesign PLAIN = new NetworkDesign(0, Normalization.NONE, InitialWeights.AUTO, 0);

    public enum Normalization {
        NONE,
        LAYER,
        RMS
    }

    public enum InitialWeights {
        AUTO,
        HE,
        LECUN,
        XAVIER
    }

    /** The layers, from 1, whose output is added to the stream. A block that changes the stream's width replaces it instead. */
    public List<Integer> blockEnds(List<Integer> hidden) {
        return IntStream.rangeClosed(2, hidden.size())
                .filter(layer -> blockLayers > 0 && (layer - 1) % blockLayers == 0)
                .filter(layer -> hidden.get(layer - 1).equals(hidden.get(layer - 1 - blockLayers)))
                .boxed()
                .toList();
    }

    /** Whether a hidden layer's output is normalised. In a residual network only the stream is. */
    public boolean normalizes(int layer) {
        return normalization != Normalization.NONE && (blockLayers == 0 || (layer - 1) % blockLayers == 0);
    }
}
