package dev.weft.language.network;

import com.google.common.collect.Streams;
import dev.weft.language.ExtraInputs;
import dev.weft.language.ProgramException;
import dev.weft.language.syntax.IndexBracket;
import dev.weft.language.syntax.ProgramParser;
import dev.weft.language.syntax.ProgramText;
import dev.weft.language.syntax.RecursiveDefinition;
import dev.weft.language.syntax.TextPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The text that MINIMIZE adds to a program. */
final class AddedDefinitions {
    private final Set<String> indexNames = new HashSet<>();
    private final String iteration;
    private final StringBuilder text = new StringBuilder();
    /** For each line that is written here, the place in the program that asked for it. */
    private final NavigableMap<Integer, TextPosition> origins = new TreeMap<>();

    private int lines;

    private final int linesBefore;

    private final List<String> tableNames;

    AddedDefinitions(ProgramText program, ProgramText.Minimize clause, ExtraInputs inputs) {
        this.tableNames = Streams.concat(
                        program.definitions().stream()
                                .map(definition -> definition.head().family()),
                        inputs.groups().stream().map(ExtraInputs.Group::name),
                        inputs.keys().stream().flatMap(keys -> keys.name().stream()))
                .toList();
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
        this.linesBefore = lines;
    }

    /** The name of the iteration's index. */
    String iteration() {
        return iteration;
    }

    /** Parses them as if they followed the program, so that no two things have one position. */
    List<RecursiveDefinition> parse() {
        return ProgramParser.parseAfter(linesBefore, text.toString()).definitions();
    }

    /** Moves a mistake in one of them to the place that asked for it. */
    ProgramException atItsOrigin(ProgramException mistake) {
        Map.Entry<Integer, TextPosition> origin = origins.floorEntry(mistake.line());
        return origin == null ? mistake : origin.getValue().error(mistake.problem());
    }

    /** The text of what some further calls of {@link #define} add, with a comma before it. */
    String textOf(Runnable defining) {
        int start = text.length();
        defining.run();
        return text.substring(start);
    }

    void define(TrainedTables tables, String format, Object... arguments) {
        String definition = fill(tables, format.formatted(arguments)).indent(4).replaceAll("(?m)^ +$", "");
        text.append(text.isEmpty() ? "\n" : ",\n").append(definition.stripTrailing());
        origins.put(lines + 1, tables.position());
        lines += (int) definition.lines().count();
    }

    /** {@code $W} stands for the family, {@code $I} for the iteration, {@code $P} for the patterns and {@code $X} for the indices. */
    String fill(TrainedTables tables, String format) {
        return format.replace("$W", tables.family())
                .replace("$I", iteration)
                .replace("$P", tables.patterns())
                .replace("$X", tables.indices());
    }

    private static Optional<String> variableOf(IndexBracket bracket) {
        return bracket instanceof IndexBracket.Range range ? range.variable() : Optional.empty();
    }

    /** An ending that no table of the program or of the batch has, for added tables whose names nobody relies on. */
    String unusedEnding(String stem) {
        return Stream.iterate(stem, ending -> ending + "_")
                .filter(ending -> tableNames.stream().noneMatch(name -> name.endsWith(ending)))
                .findFirst()
                .orElseThrow();
    }

    String unusedName(String stem) {
        String name = stem;
        for (int number = 2; !indexNames.add(name); number++) {
            name = stem + number;
        }
        return name;
    }
}
