package dev.weft.training.version;

import dev.weft.training.model.ModelException;
import java.util.Optional;

/** How a statement names one of a model's versions. */
public sealed interface VersionSelector {
    VersionSelector LATEST = new Latest();

    record Latest() implements VersionSelector {}

    record Numbered(long number) implements VersionSelector {}

    record Tagged(String tag) implements VersionSelector {}

    /** Makes a selector from a request's two arguments, of which at most one may be given. */
    static VersionSelector of(Optional<Long> number, Optional<String> tag) {
        if (number.isPresent() && tag.isPresent()) {
            throw ModelException.invalid("Give either a version or a tag, not both");
        }
        return number.<VersionSelector>map(Numbered::new)
                .or(() -> tag.map(Tagged::new))
                .orElse(LATEST);
    }
}
