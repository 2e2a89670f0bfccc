package dev.weft.language.unroll;

import dev.weft.language.Cancellation;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.Template;

/** Bounds the time and memory that a short text with huge or endless ranges can ask for. */
final class UnrollBudget {
    private static final int UNITS_MAX = 750_000;
    private static final int CHARACTERS_PER_UNIT = 200;

    /** The heap that a unit takes, as measured on a long chain of short definitions, and on one of long formulas. */
    private static final int BYTES_PER_UNIT = 150;

    private static final int BYTES_PER_TERM = 24;

    private long spent;
    private long terms;

    long heapBytes() {
        return spent * BYTES_PER_UNIT + terms * BYTES_PER_TERM;
    }

    /** Counts the terms of formulas. They count towards no limit here, since what fits depends on the heap. */
    void countTerms(int count) {
        Cancellation.pass();
        terms += count;
    }

    /**
     * Spends the units for one table of a definition. A long definition has long formulas, or many references, in every
     * one of its tables.
     */
    void spend(TextPosition position, Template template) {
        spend(position, template.characters() / CHARACTERS_PER_UNIT);
    }

    /**
     * Spends some units, and refuses the program if too many are gone. A unit is listing a table, visiting it, a pass
     * of a union or an operator.
     */
    void spend(TextPosition position, long units) {
        Cancellation.pass();
        spent += Math.max(0, units);
        if (spent > UNITS_MAX) {
            throw position.error(
                    "the program is too large: its ranges unroll to more than about " + UNITS_MAX / 3 + " tables");
        }
    }
}
