package dev.weft.language.network;

import dev.weft.language.Cancellation;
import dev.weft.language.ProgramException;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.syntax.IndexBracket;
import dev.weft.language.syntax.IndexedName;
import dev.weft.language.syntax.ProgramParser;
import dev.weft.language.syntax.ProgramText;
import dev.weft.language.syntax.RecursiveDefinition;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.unroll.UnrolledProgram;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.LongLiteral;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes out {@code MINIMIZE cost[i] OVER w} as the definitions that it stands for: {@code w_gradient}, the optimizer's
 * {@code w_moment1} and {@code w_moment2}, and {@code w} from iteration 1 on. Except for Muon's, the formulas are PyTorch's. They are part of
 * the arithmetic of stored models, so they must never change.
 *
 * <p>With an <em>average</em>, the optimizer moves {@code w_live}, and the program's own definitions read that. {@code w} is
 * then its average, which PREDICT uses in its place.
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
 */
public final class Minimization {
    private static final String MOMENT = "_moment";
    private static final String LIVE = "_live";
    private static final String PENDING = "_pending";
    private static final String GRADIENT = "_gradient";
    private static final Pattern KEY_SPACE = Pattern.compile("(?i)_blocks\\s*\\(\\s*(rows\\s*=>\\s*)?key_space\\s*,");

    private final ProgramText program;
    private final ProgramText.Minimize clause;
    private final Optimization options;
    private final Set<String> indexNames = new HashSet<>();
    private final String iteration;
    private final StringBuilder text = new StringBuilder();
    /** For each line that is written here, the place in the program that asked for it. */
    private final NavigableMap<Integer, TextPosition> origins = new TreeMap<>();

    private int lines;

    private Minimization(ProgramText program, ProgramText.Minimize clause, Optimization options) {
        this.program = program;
        this.clause = clause;
        this.options = options;
        program.definitions().stream()
                .flatMap(definition -> definition.head().brackets().stream().skip(1))
                .forEach(bracket -> variableOf(bracket).ifPresent(indexNames::add));
        this.iteration = unusedName("i");
        this.lines = Stream.of(Optional.of(clause.families().getLast()), program.loss(), program.predict())
                .flatMap(Optional::stream)
                .flatMap(name -> Stream.concat(
                        Stream.of(name.position()), name.brackets().stream().map(IndexBracket::position)))
                .mapToInt(TextPosition::line)
                .max()
                .orElseThrow();
    }

    /**
     * Hands on the same program without a MINIMIZE clause. A mistake that is found in one of the added definitions is reported
     * at the clause.
     */
    public static <T> T expand(
            ProgramText program, Optimization options, Signature signature, Function<ProgramText, T> next) {
        if (program.minimize().isEmpty()) {
            return next.apply(program);
        }
        if (options.treatsAllTablesAlike() && !options.averages()) {
            return expand(program, options, new LinkedHashMap<>(), next);
        }
        // A first, plain expansion shows the layers. It also finds the program's mistakes, while no name has been
        // changed.
        SequencedMap<Slot, Layer> layers = expand(
                program,
                options.averagedOver(0),
                new LinkedHashMap<>(),
                plain -> Layer.allOf(new UnrolledProgram(
                        plain.withLoss(program.minimize().get().loss()), signature)));
        return expand(program, options, layers, next);
    }

    private static <T> T expand(
            ProgramText program,
            Optimization options,
            SequencedMap<Slot, Layer> layers,
            Function<ProgramText, T> next) {
        Minimization minimization = new Minimization(program, program.minimize().orElseThrow(), options);
        try {
            return next.apply(minimization.expanded(layers));
        } catch (ProgramException e) {
            Map.Entry<Integer, TextPosition> origin = minimization.origins.floorEntry(e.line());
            throw origin == null ? e : origin.getValue().error(e.problem());
        }
    }

    /** The family that holds the optimizer's first or second moment of another. */
    public static String moment(String parameter, int moment) {
        return parameter + MOMENT + moment;
    }

    /** The family that the optimizer moves, where the given one is its average. */
    public static String live(String parameter) {
        return parameter + LIVE;
    }

    /** The family of which this one holds the given moment, if it is named like one that does. */
    public static Optional<String> parameterOf(String family, int moment) {
        String suffix = MOMENT + moment;
        return family.endsWith(suffix)
                ? Optional.of(family.substring(0, family.length() - suffix.length()))
                : Optional.empty();
    }

    /** The families of state that the optimizer keeps for one that it trains. */
    public static Stream<String> stateKeptFor(String parameter, Optimization options) {
        return Stream.of(
                        IntStream.rangeClosed(1, momentsOf(options)).mapToObj(number -> moment(parameter, number)),
                        Stream.of(parameter + PENDING, parameter + GRADIENT).filter(_ -> options.provisional()),
                        Stream.of(live(parameter)).filter(_ -> options.averages()))
                .flatMap(families -> families);
    }

    private static int momentsOf(Optimization options) {
        return switch (options.optimizer()) {
            case SGD -> 0;
            case MOMENTUM -> 1;
            case ADAM, ADAMW, MUON -> 2;
        };
    }

    private ProgramText expanded(SequencedMap<Slot, Layer> layers) {
        int linesBefore = lines;
        List<TrainedTables> trained =
                clause.families().stream().flatMap(this::definitionsOf).toList();
        String loss = loss();
        String heading = "Minimizing " + loss + " by " + options.optimizer().name();
        for (TrainedTables tables : trained) {
            String comment = tables == trained.getFirst() ? "\n-- " + heading + "\n" : "";
            define(tables, comment + "$W_gradient[$I:1...]$P AS (GRADIENT(%s, $W[$I-1]$X))", loss);
        }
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
        (options.treatsAllTablesAlike() || layers.isEmpty() ? trained : byLayer(trained, layers)).forEach(this::update);

        // The added definitions are parsed as if they followed the program, so that no two things have one position.
        List<RecursiveDefinition> definitions = new ArrayList<>(program.definitions());
        definitions.addAll(
                ProgramParser.parseAfter(linesBefore, text.toString()).definitions());
        Set<String> written = program.definitions().stream()
                .map(definition -> definition.head().family())
                .collect(Collectors.toSet());
        for (RecursiveDefinition added :
                definitions.subList(program.definitions().size(), definitions.size())) {
            Cancellation.pass();
            String family = added.head().family();
            if (written.contains(family)
                    && trained.stream().noneMatch(tables -> tables.family().equals(family))) {
                throw nameIsTaken(added.head().position(), family);
            }
        }
        ProgramText expanded = new ProgramText(
                List.copyOf(definitions),
                Optional.empty(),
                program.loss().or(() -> Optional.of(clause.loss())),
                program.predict(),
                program.standIns());
        return options.averages() ? averaged(expanded, trained, written) : expanded;
    }

    private List<TrainedTables> byLayer(List<TrainedTables> trained, SequencedMap<Slot, Layer> layers) {
        String variable = indexNames.contains("l") ? "l" : unusedName("k");
        Set<String> listed = new HashSet<>();
        List<TrainedTables> runs = new ArrayList<>();
        for (TrainedTables tables : trained) {
            Cancellation.pass();
            if (tables.keyed()) {
                runs.add(tables);
            } else if (listed.add(tables.family())) {
                runs.addAll(tables.familyByLayer(layers, variable));
            }
        }
        return runs;
    }

    /** A family with keys has no average, since only the rows that a batch names can change. */
    private ProgramText averaged(ProgramText expanded, List<TrainedTables> trained, Set<String> written) {
        Map<String, String> liveNames = new LinkedHashMap<>();
        trained.forEach(tables -> liveNames.put(tables.family(), live(tables.family())));
        trained.stream().filter(TrainedTables::keyed).forEach(tables -> liveNames.remove(tables.family()));
        text.setLength(0);
        text.append(ProgramParser.renamed(
                expanded.definitions().stream().map(RecursiveDefinition::source).collect(Collectors.joining(",")),
                liveNames));
        String comment = "\n-- The averages\n";
        for (TrainedTables tables : trained) {
            if (written.contains(live(tables.family()))) {
                throw nameIsTaken(tables.position(), live(tables.family()));
            }
            if (liveNames.containsKey(tables.family())) {
                define(tables, comment + "$W[0]$P AS ($W_live[0]$X)");
                define(tables, """
                        $W[$I:1...]$P AS (
                            SELECT r, c, p.m + %s * (n.m - p.m) AS m
                            FROM $W[$I-1]$X p JOIN $W_live[$I]$X n USING (r, c))""", options.shareOfNewest(iteration));
                comment = "";
            }
        }
        return ProgramParser.parse(expanded.standingInFor(liveNames).printWith(List.of(text.toString())));
    }

    private static ProgramException nameIsTaken(TextPosition position, String family) {
        return position.error("MINIMIZE defines " + family + ", so give your own table another name");
    }

    private String loss() {
        List<IndexBracket> brackets = clause.loss().brackets();
        if (brackets.isEmpty() || !(brackets.getFirst() instanceof IndexBracket.Single(var _, Identifier _))) {
            throw clause.loss().position().error("MINIMIZE needs the loss of the current iteration, such as cost[i]");
        }
        return clause.loss().family() + "[" + iteration + "]"
                + brackets.stream().skip(1).map(IndexBracket::toString).collect(Collectors.joining());
    }

    private Stream<TrainedTables> definitionsOf(IndexedName name) {
        Cancellation.pass();
        String family = name.family();
        TextPosition position = name.position();
        if (!name.brackets().isEmpty()) {
            throw position.error("OVER takes the names of tables without their indices, as in OVER w, b");
        }
        if (clause.families().stream()
                .anyMatch(other -> other != name && other.family().equals(family))) {
            throw position.error(family + " is named twice after OVER");
        }
        List<RecursiveDefinition> definitions = program.definitions().stream()
                .filter(definition -> definition.head().family().equals(family))
                .toList();
        if (definitions.isEmpty()) {
            throw position.error("MINIMIZE needs the initial value of " + family + ": define " + family + "[0]");
        }
        return definitions.stream().map(definition -> trained(position, definition));
    }

    private TrainedTables trained(TextPosition position, RecursiveDefinition definition) {
        IndexedName head = definition.head();
        List<IndexBracket> brackets = head.brackets();
        if (brackets.isEmpty()
                || !(brackets.getFirst() instanceof IndexBracket.Single(var _, LongLiteral first))
                || first.getParsedValue() != 0) {
            throw head.position()
                    .error("MINIMIZE defines " + head.family() + " from iteration 1 on, so define only " + head.family()
                            + "[0]");
        }
        StringBuilder patterns = new StringBuilder();
        StringBuilder indices = new StringBuilder();
        for (IndexBracket bracket : brackets.subList(1, brackets.size())) {
            if (bracket instanceof IndexBracket.Range(var at, var variable, var from, var to)) {
                if (to.isEmpty()) {
                    throw at.error("MINIMIZE must list the tables that it trains, so this range needs an end");
                }
                String name = variable.orElseGet(() -> unusedName("k"));
                patterns.append(new IndexBracket.Range(at, Optional.of(name), from, to));
                indices.append("[").append(name).append("]");
            } else {
                patterns.append(bracket);
                indices.append(bracket);
            }
        }
        boolean keyed = KEY_SPACE.matcher(definition.text()).find();
        return new TrainedTables(position, head.family(), patterns.toString(), indices.toString(), keyed, Layer.OTHER);
    }

    /** Defines the gradients' norm and their clipping, as PyTorch's {@code clip_grad_norm_} does. */
    private void clipping(List<TrainedTables> trained) {
        // Keyed tables are left out of the norm. Theirs would need a sum over all their owners before any owner could
        // update.
        String squares = trained.stream()
                .filter(tables -> !tables.keyed())
                .map(tables ->
                        fill(tables, "        SELECT sum(total(m * m)) AS m FROM " + gradientOfStep(tables) + "[$I]$P"))
                .collect(Collectors.joining(" UNION ALL\n"));
        define(
                trained.getFirst(),
                "\n-- Clipping\ngradient_norm[$I:1...] AS (\n    SELECT sqrt(sum(m)) AS m FROM (\n%s))",
                squares);
        define(
                trained.getFirst(),
                "gradient_scale[$I:1...] AS (SELECT minimum(1, %s / (m + 1e-6)) AS m FROM gradient_norm[$I])",
                options.clipNorm());
    }

    private void update(TrainedTables tables) {
        String family = tables.family();
        for (int moment = 1; moment <= (orthogonalizes(tables) ? 1 : momentsOf(options)); moment++) {
            define(tables, "%s[0]$P AS (zeros_like($W[0]$X))", moment(family, moment));
        }
        String gradient = gradientOfStep(tables);
        if (options.clipNorm() > 0) {
            define(tables, """
                    $W_clipped[$I:1...]$P AS (
                        SELECT g.r, g.c, g.m * s.m AS m FROM %s[$I]$X g CROSS JOIN gradient_scale[$I] s)""", gradient);
            gradient = family + "_clipped";
        }
        boolean decoupled = options.optimizer() == StandardNetwork.Optimizer.ADAMW;
        if (options.weightDecay() != 0 && !decoupled) {
            define(tables, """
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
        String rate = options.rate(tables.layer(), iteration);
        String first = moment(family, 1);
        if (orthogonalizes(tables)) {
            define(tables, recurrence, first, gradient, "0.9 * p.m + 0.1 * g.m");
            define(tables, "$W_direction[$I:1...]$P AS (%s)", orthogonalized(first + "[$I]$X", gradient + "[$I]$X"));
            define(
                    tables,
                    recurrence,
                    family,
                    family + "_direction",
                    "p.m - %s * sqrt(%d) * g.m".formatted(rate, options.tile()));
            return;
        }
        switch (options.optimizer()) {
            case SGD -> define(tables, recurrence, family, gradient, "p.m - " + rate + " * g.m");
            case MOMENTUM -> {
                define(tables, recurrence, first, gradient, "0.9 * p.m + g.m");
                define(tables, recurrence, family, first, "p.m - " + rate + " * g.m");
            }
            case ADAM, ADAMW, MUON -> {
                define(tables, recurrence, first, gradient, "0.9 * p.m + 0.1 * g.m");
                define(tables, recurrence, moment(family, 2), gradient, "0.999 * p.m + 0.001 * g.m * g.m");
                String shrunk = decoupled ? "(1 - %s * %s) * p.m".formatted(rate, options.weightDecay()) : "p.m";
                define(tables, """
                        $W[$I:1...]$P AS (
                            SELECT r, c, %s - %s / (1 - pow(0.9, $I))
                                * (u.m / (sqrt(v.m) / sqrt(1 - pow(0.999, $I)) + 1e-8)) AS m
                            FROM $W[$I-1]$X p JOIN $W_moment1[$I]$X u USING (r, c)
                                JOIN $W_moment2[$I]$X v USING (r, c))""", shrunk, rate);
            }
        }
    }

    /** Muon leaves the other tables to Adam. */
    private boolean orthogonalizes(TrainedTables tables) {
        return options.optimizer() == StandardNetwork.Optimizer.MUON
                && tables.layer().inner();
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
        return tables.family() + (keepsGradient() ? "_averaged" : GRADIENT);
    }

    private void provisionalState(TrainedTables tables) {
        if (tables.keyed()) {
            throw tables.position().error("the provisional update cannot train a table that has key_space rows");
        }
        define(tables, "$W_pending[0]$P AS (zeros_like($W[0]$X))");
        define(tables, "$W[$I:1...]$P AS ($W[$I-1]$X + $W_pending[$I-1]$X)");
        if (keepsGradient()) {
            define(tables, "$W_gradient[0]$P AS (zeros_like($W[0]$X))");
            define(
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
                ? "sqrt(%d) * %s"
                        .formatted(
                                options.tile(),
                                orthogonalized(provisionalMoment(tables, 1, 0.9, 0.1, gradient), gradient))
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
        define(
                tables,
                "$W_pending[$I:1...]$P AS (\n    -%s * %s\n        - %s * $W_pending[$I-1]$X)",
                options.rate(tables.layer(), iteration),
                direction,
                byTurn(0, keepsGradient() ? 1 : 0.5));
    }

    /** Defines a moment that changes in even iterations only, and returns what it would be if it changed in this one. */
    private String provisionalMoment(TrainedTables tables, int number, double kept, double added, String term) {
        String moment = moment(tables.family(), number);
        define(
                tables,
                "%1$s[$I:1...]$P AS (\n    %2$s * %1$s[$I-1]$X + %3$s * %4$s)",
                moment,
                byTurn(1, kept),
                byTurn(0, added),
                term);
        return "(%s * %s[$I-1]$X + %s * %s)".formatted(kept, moment, added, term);
    }

    private static String byTurn(double odd, double even) {
        return "if($I %% 2 = 1, %s, %s)".formatted(odd, even);
    }

    private void define(TrainedTables tables, String format, Object... arguments) {
        String definition = fill(tables, format.formatted(arguments)).indent(4).replaceAll("(?m)^ +$", "");
        text.append(text.isEmpty() ? "\n" : ",\n").append(definition.stripTrailing());
        origins.put(lines + 1, tables.position());
        lines += (int) definition.lines().count();
    }

    /** {@code $W} stands for the family, {@code $I} for the iteration, {@code $P} for the patterns and {@code $X} for the indices. */
    private String fill(TrainedTables tables, String format) {
        return format.replace("$W", tables.family())
                .replace("$I", iteration)
                .replace("$P", tables.patterns())
                .replace("$X", tables.indices());
    }

    private static Optional<String> variableOf(IndexBracket bracket) {
        return bracket instanceof IndexBracket.Range range ? range.variable() : Optional.empty();
    }

    private String unusedName(String stem) {
        String name = stem;
        for (int number = 2; !indexNames.add(name); number++) {
            name = stem + number;
        }
        return name;
    }
}
