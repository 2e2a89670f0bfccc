package dev.weft.algebra.unroll;

import dev.weft.algebra.Member;
import dev.weft.algebra.Slot;
import dev.weft.algebra.template.Template;
import java.util.function.Supplier;

/**
 * A template with its indices filled in.
 *
 * @param member the family and the indices after the iteration's
 * @param variables of the template; a walk over its unions overwrites theirs
 */
record Instance(Slot member, Template template, int[] variables) {
    /** Runs work on the template's numbers, whose mistakes then get a position. */
    static <T> T located(Template template, Supplier<T> work) {
        try {
            return work.get();
        } catch (ArithmeticException e) {
            throw template.position().error("in " + template.family() + ": " + e.getMessage());
        }
    }

    /** A member as the text would write it. */
    static String name(Slot member, long iteration) {
        return new Member(member, iteration).toString();
    }
}
