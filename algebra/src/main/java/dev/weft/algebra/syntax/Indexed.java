package dev.weft.algebra.syntax;

import java.util.List;

/**
 * A family's name with its brackets: the head of a definition, or a reference.
 *
 * @param family in lower case
 */
public record Indexed(Position position, String family, List<Bracket> brackets) {}
