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
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes out {@code MINIMIZE cost[i] OVER w} as the definitions that it stands for: {@code w_gradient}, the optimizer's
 * {@code w_moment1} and {@code w_moment2}, and {@code w} from iteration 1 on.
 *
 * <p>With an <em>average</em>, the optimizer moves {@code w_live}, and the program's own definitions read that. {@code w} is
 * then its average, which PREDICT uses in its place. A program that defines {@code w_average_offset} for one table has that added
 * to its average, and may read any average as {@code w_average}. Its tables named {@code w_average_...} count as the optimizer's.
 */
public final class Minimization {
    private static final String MOMENT = "_moment";
    private static final String LIVE = "_live";
    private static final String PENDING = "_pending";
    static final String AVERAGE = "_average";
    static final String OFFSET = AVERAGE + "_offset";
    static final String GRADIENT = "_gradient";
    private static final Pattern KEY_SPACE = Pattern.compile("(?i)_blocks\\s*\\(\\s*(rows\\s*=>\\s*)?key_space\\s*,");

    private final ProgramText program;
    private final ProgramText.Minimize clause;
    private final Optimization options;
    private final AddedDefinitions added;

    private Minimization(ProgramText program, ProgramText.Minimize clause, Optimization options, Signature signature) {
        this.program = program;
        this.clause = clause;
        this.options = options;
        this.added = new AddedDefinitions(program, clause, signature.inputs());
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
            return expand(program, options, signature, new LinkedHashMap<>(), next);
        }
        // A first, plain expansion shows the layers. It also finds the program's mistakes, while no name has been
        // changed.
        SequencedMap<Slot, Layer> layers = expand(
                withoutAverages(program),
                options.averagedOver(0),
                signature,
                new LinkedHashMap<>(),
                plain -> Layer.allOf(new UnrolledProgram(
                        plain.withLoss(program.minimize().get().loss()), signature)));
        return expand(program, options, signature, layers, next);
    }

    private static <T> T expand(
            ProgramText program,
            Optimization options,
            Signature signature,
            SequencedMap<Slot, Layer> layers,
            Function<ProgramText, T> next) {
        Minimization minimization = new Minimization(program, program.minimize().orElseThrow(), options, signature);
        try {
            return next.apply(minimization.expanded(layers));
        } catch (ProgramException e) {
            throw minimization.added.atItsOrigin(e);
        }
    }

    private static List<String> familiesOf(ProgramText program) {
        return program.minimize().stream()
                .flatMap(clause -> clause.families().stream())
                .map(IndexedName::family)
                .toList();
    }

    /** By the names under which a program reads averages, the families that they are of. */
    private static Map<String, String> averageNames(ProgramText program) {
        List<String> families = familiesOf(program);
        boolean offsets = program.definitions().stream()
                .anyMatch(definition -> families.stream()
                        .anyMatch(family -> definition.head().family().equals(family + OFFSET)));
        return families.stream()
                .filter(_ -> offsets)
                .distinct()
                .collect(Collectors.toMap(family -> family + AVERAGE, family -> family));
    }

    private static ProgramText withoutAverages(ProgramText program) {
        Map<String, String> names = averageNames(program);
        return names.isEmpty()
                ? program
                : new ProgramText(
                        ProgramParser.parse(ProgramParser.renamed(sourceOf(program), names))
                                .definitions(),
                        program.minimize(),
                        program.loss(),
                        program.predict(),
                        program.standIns());
    }

    private static String sourceOf(ProgramText program) {
        return program.definitions().stream().map(RecursiveDefinition::source).collect(Collectors.joining(","));
    }

    /** The families that a program keeps for the offsets of its averages. */
    public static Stream<String> keptForOffsets(ProgramText program) {
        Set<String> averages = averageNames(program).keySet();
        return program.definitions().stream()
                .map(definition -> definition.head().family())
                .filter(family -> averages.stream().anyMatch(average -> family.startsWith(average + "_")));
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

    /** Whether a family is named like those of the optimizer's state that can change while no weight does. */
    public static boolean isBookkeeping(String family) {
        return Stream.of(MOMENT + 1, MOMENT + 2, PENDING, GRADIENT).anyMatch(family::endsWith);
    }

    /** The families of state that the optimizer keeps for one that it trains. */
    public static Stream<String> stateKeptFor(String parameter, Optimization options) {
        return Stream.of(
                        IntStream.rangeClosed(1, OptimizerSteps.momentsOf(options))
                                .mapToObj(number -> moment(parameter, number)),
                        Stream.of(parameter + PENDING, parameter + GRADIENT).filter(_ -> options.provisional()),
                        Stream.of(live(parameter)).filter(_ -> options.averages()))
                .flatMap(families -> families);
    }

    private ProgramText expanded(SequencedMap<Slot, Layer> layers) {
        List<TrainedTables> trained =
                clause.families().stream().flatMap(this::definitionsOf).toList();
        String loss = loss();
        String heading = "Minimizing " + loss + " by " + options.optimizer().name();
        for (TrainedTables tables : trained) {
            String comment = tables == trained.getFirst() ? "\n-- " + heading + "\n" : "";
            added.define(tables, comment + "$W_gradient[$I:1...]$P AS (GRADIENT(%s, $W[$I-1]$X))", loss);
        }
        Set<String> families = trained.stream().map(TrainedTables::family).collect(Collectors.toSet());
        layers.replaceAll((_, layer) -> layer.withBiasAmong(families));
        OptimizerSteps steps = new OptimizerSteps(
                options, added, layers.values().stream().filter(Layer::inner).count());
        steps.prepare(trained);
        (options.treatsAllTablesAlike() || layers.isEmpty() ? trained : byLayer(trained, layers))
                .forEach(steps::update);

        List<RecursiveDefinition> definitions = new ArrayList<>(program.definitions());
        definitions.addAll(added.parse());
        Set<String> written = program.definitions().stream()
                .map(definition -> definition.head().family())
                .collect(Collectors.toSet());
        for (RecursiveDefinition definition :
                definitions.subList(program.definitions().size(), definitions.size())) {
            Cancellation.pass();
            String family = definition.head().family();
            if (written.contains(family)
                    && trained.stream().noneMatch(tables -> tables.family().equals(family))) {
                throw nameIsTaken(definition.head().position(), family);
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
        String variable = added.unusedName("k");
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
        for (TrainedTables tables : trained) {
            if (written.contains(live(tables.family()))) {
                throw nameIsTaken(tables.position(), live(tables.family()));
            }
        }
        Map<String, String> newNames = new LinkedHashMap<>(liveNames);
        newNames.putAll(averageNames(program));
        String averages = added.textOf(() -> trained.stream()
                .filter(tables -> liveNames.containsKey(tables.family()))
                .forEach(this::average));
        return ProgramParser.parse(expanded.standingInFor(liveNames)
                .printWith(List.of(ProgramParser.renamed(sourceOf(expanded), newNames) + averages)));
    }

    private void average(TrainedTables tables) {
        added.define(tables, "\n-- The average of $W_live\n$W[0]$P AS ($W_live[0]$X)");
        if (hasOffset(tables)) {
            added.define(tables, """
                    $W[$I:1...]$P AS (
                        (1 - %1$s) * ($W[$I-1]$X - $W%2$s[$I-1]$X)
                            + %1$s * $W_live[$I]$X + $W%2$s[$I]$X)""", options.shareOfNewest(added.iteration()), OFFSET);
            return;
        }
        added.define(tables, """
                $W[$I:1...]$P AS (
                    SELECT r, c, p.m + %s * (n.m - p.m) AS m
                    FROM $W[$I-1]$X p JOIN $W_live[$I]$X n USING (r, c))""", options.shareOfNewest(added.iteration()));
    }

    private boolean hasOffset(TrainedTables tables) {
        return program.definitions().stream()
                .map(RecursiveDefinition::head)
                .anyMatch(head -> head.family().equals(tables.family() + OFFSET)
                        && head.brackets().stream()
                                .skip(1)
                                .map(IndexBracket::toString)
                                .collect(Collectors.joining())
                                .equals(tables.patterns()));
    }

    private static ProgramException nameIsTaken(TextPosition position, String family) {
        return position.error("MINIMIZE defines " + family + ", so give your own table another name");
    }

    private String loss() {
        List<IndexBracket> brackets = clause.loss().brackets();
        if (brackets.isEmpty() || !(brackets.getFirst() instanceof IndexBracket.Single(var _, Identifier _))) {
            throw clause.loss().position().error("MINIMIZE needs the loss of the current iteration, such as cost[i]");
        }
        return clause.loss().family() + "[" + added.iteration() + "]"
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
                String name = variable.orElseGet(() -> added.unusedName("k"));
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
}
