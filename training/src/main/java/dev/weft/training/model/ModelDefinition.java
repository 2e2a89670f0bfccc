package dev.weft.training.model;

import dev.weft.language.syntax.ProgramParser;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.source.SourceQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What {@code SHOW CREATE MODEL} prints.
 *
 * @param program the text after {@code USING RECURSIVE}, as it was written or as the options expanded to it
 */
public record ModelDefinition(ModelOptions options, SourceQuery source, String program) {
    public static ModelDefinition of(Map<String, Object> options, SourceQuery source, Optional<String> ownProgram) {
        Map<String, Object> given = new LinkedHashMap<>(options);
        if (ownProgram.isPresent()) {
            if (ProgramParser.hasMinimize(ownProgram.get())) {
                given.putIfAbsent("optimizer", "adam");
            } else {
                refuseOptimizerOptions(options);
            }
        }
        ModelOptions checked = ModelOptions.from(given, ownProgram.isPresent());
        return new ModelDefinition(
                checked, source, ownProgram.or(checked::expansion).orElseThrow());
    }

    /** With the columns that the encoding has embedded by itself among the options, and so in the program. */
    public ModelDefinition fittedTo(Encoding encoding) {
        List<String> embedded =
                encoding.embedded().stream().map(Feature::column).toList();
        if (embedded.size() == options.inputs().embed().size()) {
            return this;
        }
        Map<String, Object> values = options.values();
        values.put("embed", embedded);
        return of(values, source, Optional.empty());
    }

    public ModelDefinition altered(Map<String, Object> changes) {
        ModelOptions altered = options.altered(changes);
        if (options.optimization().isEmpty()) {
            refuseOptimizerOptions(changes);
        }
        // The text of a network from the first release has its optimizer written into it, and gives the same bits as
        // today's.
        boolean sameNetwork = altered.network().isEmpty()
                || (altered.network().equals(options.network())
                        && altered.optimization().equals(options.optimization()));
        return new ModelDefinition(
                altered, source, sameNetwork ? program : altered.expansion().orElseThrow());
    }

    /** The same model, as if it had been created with a text of its own that means the same as its program. */
    public ModelDefinition writtenAs(String text) {
        return new ModelDefinition(options.withoutNetwork(ProgramParser.hasMinimize(text)), source, text);
    }

    private static void refuseOptimizerOptions(Map<String, Object> given) {
        for (String name : OptimizerOptions.NAMES) {
            if (given.containsKey(name)) {
                throw ModelException.invalid(
                        "Option '%s' is applied by MINIMIZE, and this program has no such clause", name);
            }
        }
    }

    /** The same definition, whose query runs with another user's rights. */
    public ModelDefinition ownedBy(String user) {
        return new ModelDefinition(
                options, new SourceQuery(source.sql(), source.catalog(), source.schema(), user), program);
    }

    /** The query that a job runs: the model's own, without the rows that a holdout's condition picks. */
    public SourceQuery trainingSource() {
        return filtered("IS DISTINCT FROM true");
    }

    /** The query among whose rows the held-out ones are. It reads the same tables as {@link #trainingSource}. */
    public SourceQuery heldOutSource() {
        return filtered("");
    }

    private SourceQuery filtered(String test) {
        return options.validation()
                .flatMap(ValidationOptions::condition)
                .map(condition -> source.withSql(
                        "SELECT * FROM (\n%s\n) WHERE (\n%s\n) %s".formatted(source.sql(), condition, test)))
                .orElse(source);
    }
}
