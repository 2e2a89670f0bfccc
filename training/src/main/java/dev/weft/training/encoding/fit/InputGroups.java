package dev.weft.training.encoding.fit;

import dev.weft.language.ExtraInputs;
import dev.weft.language.network.SeriesLayers;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.encoding.SourceColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The named groups of a model's columns. Their features come last in the encoding, group after group. */
public final class InputGroups {
    private InputGroups() {}

    /** Refuses a group that names anything but features of its own. */
    static void check(InputOptions options, ColumnRoles roles) {
        Set<Integer> free = Arrays.stream(roles.features()).boxed().collect(Collectors.toCollection(HashSet::new));
        options.groups()
                .forEach((name, columns) -> columns.forEach(column -> {
                    int position = SourceColumn.positionOf(column, roles.columns());
                    if (!free.remove(position)) {
                        throw new EncodingException(
                                "Input '%s' names column '%s', which is no feature or is named twice"
                                        .formatted(name, column));
                    }
                    if (roles.embedded().contains(position) && columns.size() > 1) {
                        throw new EncodingException(
                                "Input '%s' names column '%s', which is embedded and so must be an input by itself"
                                        .formatted(name, column));
                    }
                }));
    }

    static List<Feature> ordered(List<Feature> features, InputOptions options) {
        List<Feature> grouped = options.groups().values().stream()
                .flatMap(columns -> denseMembers(features, columns).stream())
                .toList();
        return Stream.concat(features.stream().filter(feature -> !grouped.contains(feature)), grouped.stream())
                .toList();
    }

    /** What a program sees of an encoding beside {@code features[i]}. */
    public static ExtraInputs of(Encoding encoding, InputOptions options) {
        List<ExtraInputs.Group> groups = new ArrayList<>();
        int end = encoding.widthWithoutSteps();
        for (var group : options.groups().reversed().entrySet()) {
            int width = denseMembers(encoding.features(), group.getValue()).stream()
                    .mapToInt(Feature::width)
                    .sum();
            end -= width;
            if (width > 0) {
                groups.addFirst(new ExtraInputs.Group(group.getKey(), end, width));
            }
        }
        int first = encoding.widthWithoutSteps();
        for (Feature.Series series : encoding.series()) {
            String name = SeriesLayers.table(series.input());
            if (options.groups().containsKey(name)) {
                throw new EncodingException(
                        "Option 'inputs' cannot name a table '%s', which has the steps of column '%s'"
                                .formatted(name, series.column()));
            }
            groups.add(new ExtraInputs.Group(
                    name, first, series.steps().width(), series.steps().stepWidth()));
            first += series.steps().width();
        }
        List<ExtraInputs.Keys> keys = Stream.concat(
                        encoding.embedded().stream()
                                .map(feature -> new ExtraInputs.Keys(
                                        nameOf(feature, options), feature.distinct(), feature.perRow())),
                        encoding.crosses().stream()
                                .map(cross -> new ExtraInputs.Keys(Optional.empty(), cross.distinct(), 1)))
                .toList();
        return new ExtraInputs(keys, groups, encoding.typicalNonZeros());
    }

    private static Optional<String> nameOf(Feature feature, InputOptions options) {
        return options.groups().keySet().stream()
                .filter(name -> ColumnSpelling.matching(feature.column())
                        .test(options.groups().get(name).getFirst()))
                .findFirst();
    }

    private static List<Feature> denseMembers(List<Feature> features, List<String> columns) {
        return columns.stream()
                .flatMap(column -> features.stream()
                        .filter(feature -> ColumnSpelling.matching(column).test(feature.column())))
                .filter(feature -> !(feature instanceof Feature.Embedded))
                .toList();
    }
}
