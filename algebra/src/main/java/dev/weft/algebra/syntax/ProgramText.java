package dev.weft.algebra.syntax;

import java.util.List;
import java.util.Optional;

/** What follows {@code USING RECURSIVE}. */
public record ProgramText(List<Definition> definitions, Optional<Indexed> loss, Optional<Indexed> predict) {}
