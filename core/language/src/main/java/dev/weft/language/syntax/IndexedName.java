package dev.weft.language.syntax;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A family's name with its brackets: the head of a definition, or a reference.
 *
 * @param family in lower case
 */
public record IndexedName(TextPosition position, String family, List<IndexBracket> brackets) {
    @Override
    public String toString() {
        return family + brackets.stream().map(IndexBracket::toString).collect(Collectors.joining());
    }
}
