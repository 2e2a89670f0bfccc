package dev.weft.trainer.model;

import dev.weft.trainer.feed.SourceQuery;
import java.util.Map;
import java.util.Optional;

/**
 * What {@code SHOW CREATE MODEL} prints.
 *
 * @param program the text after {@code USING RECURSIVE}, as it was written or as the options expanded to it
 */
public record Definition(ModelOptions options, SourceQuery source, String program) {
    public static Definition of(Map<String, Object> options, SourceQuery source, Optional<String> ownProgram) {
        ModelOptions checked = ModelOptions.from(options, ownProgram.isPresent());
        return new Definition(checked, source, ownProgram.or(checked::expansion).orElseThrow());
    }

    public Definition altered(Map<String, Object> changes) {
        ModelOptions altered = options.altered(changes);
        boolean sameNetwork = altered.network().equals(options.network());
        return new Definition(
                altered, source, sameNetwork ? program : altered.expansion().orElseThrow());
    }

    /** The same model, as if its program had been written by hand. */
    public Definition expanded() {
        return new Definition(options.withoutNetwork(), source, program);
    }
}
