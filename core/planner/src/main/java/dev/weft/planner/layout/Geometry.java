package dev.weft.planner.layout;

import java.util.Locale;
import java.util.StringJoiner;

/**
 * How a model is cut up and computed. None of it changes a bit of the result.
 *
 * @param block the rows and columns of a stored block
 * @param nodes how many nodes compute, or 0 for as many as help
 * @param microBatch the rows that flow through the nodes together, or 0 for the planner's choice
 * @param skipZeros whether products leave out the terms that are zero, wherever that is faster
 */
public record Geometry(int block, int nodes, Strategy layout, int microBatch, boolean skipZeros) {
    public static final Geometry DEFAULT = new Geometry(128, 0, Strategy.AUTO, 0, true);

    /** The longest side of a block, which keeps a stored block within 4 MB. */
    private static final int BLOCK_MAX = 1000;

    public enum Strategy {
        AUTO,
        /** Each matrix has its own nodes, and micro-batches flow from one to the next. */
        PIPELINE,
        /** Every matrix is spread over all nodes. */
        GRID,
        /** Every node holds the whole model and works on its own part of the batch. */
        DATA;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Geometry {
        if (block < 1 || block > BLOCK_MAX) {
            throw new IllegalArgumentException("geometry: block must be from 1 to " + BLOCK_MAX);
        }
    }

    /** Reads text such as {@code block = 128, nodes = 8, layout = pipeline, micro_batch = 64}. */
    public static Geometry parse(String text) {
        int block = DEFAULT.block;
        int nodes = 0;
        int microBatch = 0;
        boolean skipZeros = DEFAULT.skipZeros;
        Strategy layout = Strategy.AUTO;
        for (String part : text.isBlank() ? new String[0] : text.split(",")) {
            String[] pair = part.split("=", 2);
            String name = pair[0].strip().toLowerCase(Locale.ROOT);
            String value = pair.length == 2 ? pair[1].strip() : "";
            switch (name) {
                case "block" -> block = positive(name, value);
                case "nodes" -> nodes = positive(name, value);
                case "micro_batch" -> microBatch = positive(name, value);
                case "layout" -> layout = strategy(value);
                case "skip_zeros" -> skipZeros = truth(name, value);
                default ->
                    throw new IllegalArgumentException("geometry has no part '" + name
                            + "'; its parts are block, nodes, layout, micro_batch and skip_zeros");
            }
        }
        return new Geometry(block, nodes, layout, microBatch, skipZeros);
    }

    public Geometry withNodes(int count) {
        return new Geometry(block, count, layout, microBatch, skipZeros);
    }

    private static int positive(String name, String value) {
        if (!value.matches("[1-9][0-9]{0,8}")) {
            throw new IllegalArgumentException("geometry: " + name + " must be a positive whole number");
        }
        return Integer.parseInt(value);
    }

    private static boolean truth(String name, String value) {
        if (!value.matches("(?i)true|false")) {
            throw new IllegalArgumentException("geometry: " + name + " must be true or false");
        }
        return Boolean.parseBoolean(value);
    }

    private static Strategy strategy(String value) {
        for (Strategy strategy : Strategy.values()) {
            if (strategy.name().equalsIgnoreCase(value)) {
                return strategy;
            }
        }
        throw new IllegalArgumentException("geometry: layout must be auto, pipeline, grid or data");
    }

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(", ").add("block = " + block);
        if (nodes > 0) {
            text.add("nodes = " + nodes);
        }
        if (layout != Strategy.AUTO) {
            text.add("layout = " + layout);
        }
        if (microBatch > 0) {
            text.add("micro_batch = " + microBatch);
        }
        if (!skipZeros) {
            text.add("skip_zeros = false");
        }
        return text.toString();
    }
}
