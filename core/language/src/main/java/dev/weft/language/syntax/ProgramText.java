package dev.weft.language.syntax;

import java.util.List;
import java.util.Optional;

/** What follows {@code USING RECURSIVE}. */
public record ProgramText(
        List<RecursiveDefinition> definitions, Optional<IndexedName> loss, Optional<IndexedName> predict) {}
