package dev.weft.language.network;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Writes the optimizer's way from the gradients to the next weights. Except for Muon's and the revival of units, the formulas are
 * PyTorch's. They are part of the arithmetic of stored models, so a change must raise the data format.
 *
 * <p>With the <em>provisional update</em>, after ACCO (Nabli and others, 2024), a step of the optimizer takes two batches, and each change
 * of the weights waits for one iteration in {@code w_pending}. The odd iteration's change is the step that its batch alone would cause.
 * The even iteration's change takes that back, and makes the step of both batches in its place:
 *
 * <pre>
 *   iteration   its gradient is taken at   its change leads to
 *       1         step 0                     a guess at step 1, from batch 1
 *       2         step 0                     step 1, from batches 1 and 2
 *       3         the guess at step 1        a guess at step 2, from batch 3
 *       4         step 1                     step 2, from batches 3 and 4
 * </pre>
 *
 * @param innerLayers how many matrices have a layer before them and another after them
 */
record OptimizerSteps(Optimization options, AddedDefinitions added, long innerLayers) {
    /** A momentum falls below this after about two hundred iterations without a gradient. */
    private static final double SILENT_MOMENTUM = 1e-12;

    private static final double HEARD_MOMENTUM = 1e-10;
    private static final int REVIVAL_IN_RATES = 3;
    private static final double REVIVED_BIAS = 0.1;

    /** Defines what the updates of all tables start from. */
    void prepare(List<TrainedTables> trained) {
        if (options.provisional()) {
            trained.forEach(this::provisionalState);
        }
        if (options.clipNorm() > 0) {
            if (trained.stream().allMatch(TrainedTables::keyed)) {
                throw trained.getFirst()
                        .position()
                        .error("clipping needs the gradient of some table that has no key_space rows");
            }
            clipping(trained);
        }
    }

    static int momentsOf(Optimization options) {
        return switch (options.optimizer()) {
            case SGD -> 0;
            case MOMENTUM -> 1;
            case ADAM, ADAMW, MUON -> 2;
        };
    }

    /** Defines the gradients' norm and their clipping, as PyTorch's {@code clip_grad_norm_} does. */
    private void clipping(List<TrainedTables> trained) {
        // Keyed tables are left out of the norm. Theirs would need a sum over all their owners before any owner could
        // update.
        String squares = trained.stream()
                .filter(tables -> !tables.keyed())
                .map(tables -> added.fill(
                        tables, "        SELECT sum(total(m * m)) AS m FROM " + gradientOfStep(tables) + "[$I]$P"))
                .collect(Collectors.joining(" UNION ALL\n"));
        added.define(
                trained.getFirst(),
                "\n-- Clipping\ngradient_norm[$I:1...] AS (\n    SELECT sqrt(sum(m)) AS m FROM (\n%s))",
                squares);
        added.define(
                trained.getFirst(),
                "gradient_scale[$I:1...] AS (SELECT minimum(1, %s / (m + 1e-6)) AS m FROM gradient_norm[$I])",
                options.clipNorm());
    }

    void update(TrainedTables tables) {
        String family = tables.family();
        for (int moment = 1; moment <= (orthogonalizes(tables) ? 1 : momentsOf(options)); moment++) {
            added.define(tables, "%s[0]$P AS (zeros_like($W[0]$X))", Minimization.moment(family, moment));
        }
        if (tables.layer().bias().equals(Optional.of(family))) {
            silence(tables);
        }
        String gradient = gradientOfStep(tables);
        if (options.clipNorm() > 0) {
            added.define(tables, """
                    $W_clipped[$I:1...]$P AS (
                        SELECT g.r, g.c, g.m * s.m AS m FROM %s[$I]$X g CROSS JOIN gradient_scale[$I] s)""", gradient);
            gradient = family + "_clipped";
        }
        boolean decoupled = options.optimizer() == StandardNetwork.Optimizer.ADAMW;
        if (options.weightDecay() != 0 && !decoupled) {
            added.define(tables, """
                    $W_decayed[$I:1...]$P AS (
                        SELECT r, c, g.m + %s * p.m AS m
                        FROM %s[$I]$X g JOIN $W[$I-1]$X p USING (r, c))""", options.weightDecay(), gradient);
            gradient = family + "_decayed";
        }
        if (options.provisional()) {
            provisionalUpdate(tables, gradient);
            return;
        }
        String recurrence = """
                %1$s[$I:1...]$P AS (
                    SELECT r, c, %3$s AS m
                    FROM %1$s[$I-1]$X p JOIN %2$s[$I]$X g USING (r, c))""";
        String rate = options.rate(tables.layer(), added.iteration());
        String first = Minimization.moment(family, 1);
        String start = tables.layer().bias().isPresent() ? revived(tables) + "[$I]" : "$W[$I-1]";
        if (orthogonalizes(tables)) {
            added.define(tables, recurrence, first, gradient, "0.9 * p.m + 0.1 * g.m");
            added.define(
                    tables, "$W_direction[$I:1...]$P AS (%s)", orthogonalized(first + "[$I]$X", gradient + "[$I]$X"));
            added.define(tables, """
                    $W[$I:1...]$P AS (
                        SELECT r, c, p.m - %s * %s * g.m AS m
                        FROM %s$X p JOIN $W_direction[$I]$X g USING (r, c))""", rate, muonScale(), start);
            return;
        }
        switch (options.optimizer()) {
            case SGD -> added.define(tables, recurrence, family, gradient, "p.m - " + rate + " * g.m");
            case MOMENTUM -> {
                added.define(tables, recurrence, first, gradient, "0.9 * p.m + g.m");
                added.define(tables, recurrence, family, first, "p.m - " + rate + " * g.m");
            }
            case ADAM, ADAMW, MUON -> {
                added.define(tables, recurrence, first, gradient, "0.9 * p.m + 0.1 * g.m");
                added.define(
                        tables,
                        recurrence,
                        Minimization.moment(family, 2),
                        gradient,
                        "0.999 * p.m + 0.001 * g.m * g.m");
                Object epsilon = tables.keyed() && options.keyedEpsilon() > 0 ? options.keyedEpsilon() : "1e-8";
                String shrunk = decoupled ? "(1 - %s * %s) * p.m".formatted(rate, options.weightDecay()) : "p.m";
                added.define(tables, """
                        $W[$I:1...]$P AS (
                            SELECT r, c, %s - %s / (1 - pow(0.9, $I))
                                * (u.m / (sqrt(v.m) / sqrt(1 - pow(0.999, $I)) + %s)) AS m
                            FROM %s$X p JOIN $W_moment1[$I]$X u USING (r, c)
                                JOIN $W_moment2[$I]$X v USING (r, c))""", shrunk, rate, epsilon, start);
            }
        }
    }

    /** Defines the tables as they are after their {@link #revival}, and returns that family. */
    private String revived(TrainedTables tables) {
        String family = "$W" + added.unusedEnding("_revived");
        added.define(tables, "%s[$I:1...]$P AS ($W[$I-1]$X%s)", family, revival(tables));
        return family;
    }

    /**
     * A term that brings back the units of a hidden layer which no gradient reaches any more. Noise moves only the units that fire, so
     * on a weak signal all would stop in the end. Such a unit's weights shrink and its bias nears a small positive number, so for
     * every input its sum nears that number too. See journal/dead-units.md.
     */
    private String revival(TrainedTables tables) {
        return tables.layer()
                .bias()
                .map(bias -> "\n    - least(0.5, %d * %s) * %s[$I]$X * %s"
                        .formatted(
                                REVIVAL_IN_RATES,
                                options.schedule().text(added.iteration()),
                                silent(bias),
                                bias.equals(tables.family())
                                        ? "($W[$I-1]$X - %s)".formatted(REVIVED_BIAS)
                                        : "$W[$I-1]$X"))
                .orElse("");
    }

    /**
     * Defines which units of a bias's layer are silent. None is while the next layer has no gradient either, since the fault may lie
     * there. It goes by the momenta of the iteration before, so no update waits for it.
     */
    private void silence(TrainedTables biases) {
        added.define(
                biases,
                """
                %s[$I:1...]$P AS (
                    step(%s - abs($W_moment1[$I-1]$X)) * step(total(abs($W_moment1[$I-1]%s)) - %s))""",
                silent(biases.family()),
                SILENT_MOMENTUM,
                biases.indices().replaceFirst("]$", "+1]"),
                HEARD_MOMENTUM);
    }

    private String silent(String biases) {
        return biases + added.unusedEnding("_silent");
    }

    /** Muon leaves the other tables to Adam. */
    private boolean orthogonalizes(TrainedTables tables) {
        return options.optimizer() == StandardNetwork.Optimizer.MUON
                && tables.layer().inner();
    }

    /** The layers' steps add up, so a deep network takes smaller ones. See journal/muon-on-tiles.md. */
    private String muonScale() {
        return "sqrt(%d)".formatted(options.tile())
                + (innerLayers > 1 ? " / pow(%d, 1e0 / 3)".formatted(innerLayers) : "");
    }

    /** Muon's direction, from Nesterov's momentum. Times the root of a tile's side, its elements are about as large as 1. */
    private String orthogonalized(String momentum, String gradient) {
        return "orthogonalize(0.9 * %s + 0.1 * %s, %d)".formatted(momentum, gradient, options.tile());
    }

    /**
     * Whether the first batch's gradient is kept as state. Plain descent is linear, so its pending change says all that
     * is needed of that gradient.
     */
    private boolean keepsGradient() {
        return options.provisional() && options.optimizer() != StandardNetwork.Optimizer.SGD;
    }

    private String gradientOfStep(TrainedTables tables) {
        return tables.family() + (keepsGradient() ? "_averaged" : Minimization.GRADIENT);
    }

    private void provisionalState(TrainedTables tables) {
        if (tables.keyed()) {
            throw tables.position().error("the provisional update cannot train a table that has key_space rows");
        }
        added.define(tables, "$W_pending[0]$P AS (zeros_like($W[0]$X))");
        added.define(tables, "$W[$I:1...]$P AS ($W[$I-1]$X + $W_pending[$I-1]$X)");
        if (keepsGradient()) {
            added.define(tables, "$W_gradient[0]$P AS (zeros_like($W[0]$X))");
            added.define(
                    tables,
                    "$W_averaged[$I:1...]$P AS (\n    %s * $W_gradient[$I]$X + %s * $W_gradient[$I-1]$X)",
                    byTurn(1, 0.5),
                    byTurn(0, 0.5));
        }
    }

    /** Defines the provisional update. Its guess at a step leaves the optimizer's moments as they were. */
    private void provisionalUpdate(TrainedTables tables, String family) {
        String gradient = family + "[$I]$X";
        String direction = orthogonalizes(tables)
                ? "%s * %s"
                        .formatted(
                                muonScale(), orthogonalized(provisionalMoment(tables, 1, 0.9, 0.1, gradient), gradient))
                : switch (options.optimizer()) {
                    case SGD -> byTurn(1, 0.5) + " * " + gradient;
                    case MOMENTUM -> provisionalMoment(tables, 1, 0.9, 1, gradient);
                    case ADAM, ADAMW, MUON ->
                        "(%s / (1 - pow(0.9, ($I + 1) / 2))\n        / (sqrt(%s) / sqrt(1 - pow(0.999, ($I + 1) / 2)) + 1e-8)%s)"
                                .formatted(
                                        provisionalMoment(tables, 1, 0.9, 0.1, gradient),
                                        provisionalMoment(tables, 2, 0.999, 0.001, gradient + " * " + gradient),
                                        options.optimizer() == StandardNetwork.Optimizer.ADAMW
                                                ? "\n        + %s * $W[$I-1]$X".formatted(options.weightDecay())
                                                : "");
                };
        added.define(
                tables,
                "$W_pending[$I:1...]$P AS (\n    -%s * %s\n        - %s * $W_pending[$I-1]$X%s)",
                options.rate(tables.layer(), added.iteration()),
                direction,
                byTurn(0, keepsGradient() ? 1 : 0.5),
                revival(tables));
    }

    /** Defines a moment that changes in even iterations only, and returns what it would be if it changed in this one. */
    private String provisionalMoment(TrainedTables tables, int number, double kept, double gained, String term) {
        String moment = Minimization.moment(tables.family(), number);
        added.define(
                tables,
                "%1$s[$I:1...]$P AS (\n    %2$s * %1$s[$I-1]$X + %3$s * %4$s)",
                moment,
                byTurn(1, kept),
                byTurn(0, gained),
                term);
        return "(%s * %s[$I-1]$X + %s * %s)".formatted(kept, moment, gained, term);
    }

    private static String byTurn(double odd, double even) {
        return "if($I %% 2 = 1, %s, %s)".formatted(odd, even);
    }
}
