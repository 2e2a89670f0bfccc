package dev.weft.algebra.unroll;

import dev.weft.algebra.syntax.Position;

/** Bounds the time and memory that a short text with huge or endless ranges can ask for. */
final class Budget {
    private static final int UNITS_MAX = 2_000_000;

    private long spent;

    /** A unit is a table, a pass of a union or an operator. */
    void spend(Position position, long units) {
        spent += Math.max(0, units);
        if (spent > UNITS_MAX) {
            throw position.error(
                    "the program is too large: it unrolls to more than " + UNITS_MAX + " tables and operators");
        }
    }
}
