package dev.weft.training.model;

import dev.weft.training.source.SourceQuery;
import java.util.Map;
import java.util.Optional;

/**
 * What {@code SHOW CREATE MODEL} prints.
 *
 * @param program the text after {@code USING RECURSIVE}, as it was written or as the options expanded to it
 */
public record ModelDefinition(ModelOptions options, SourceQuery source, String program) {
    public static ModelDefinition of(Map<String, Object> options, SourceQuery source, Optional<String> ownProgram) {
        ModelOptions checked = ModelOptions.from(options, ownProgram.isPresent());
        return new ModelDefinition(
                checked, source, ownProgram.or(checked::expansion).orElseThrow());
    }

    public ModelDefinition altered(Map<String, Object> changes) {
        ModelOptions altered = options.altered(changes);
        boolean sameNetwork = altered.network().equals(options.network());
        return new ModelDefinition(
                altered, source, sameNetwork ? program : altered.expansion().orElseThrow());
    }

    /** The same model, as if its program had been written by hand. */
    public ModelDefinition expanded() {
        return new ModelDefinition(options.withoutNetwork(), source, program);
    }
}
