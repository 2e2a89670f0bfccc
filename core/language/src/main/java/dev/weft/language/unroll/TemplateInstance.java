package dev.weft.language.unroll;

import dev.weft.language.Slot;
import dev.weft.language.TableVersionRef;
import dev.weft.language.template.Template;
import java.util.function.Supplier;

/**
 * A template with its indices filled in.
 *
 * @param member the family and the indices after the iteration's
 * @param variables of the template; a walk over its unions overwrites theirs
 */
record TemplateInstance(Slot member, Template template, int[] variables) {
    /** Runs work on the template's numbers, and gives any arithmetic error the template's position. */
    static <T> T located(Template template, Supplier<T> work) {
        try {
            return work.get();
        } catch (ArithmeticException e) {
            throw template.position().error("in " + template.family() + ": " + e.getMessage());
        }
    }

    /** A member as the text would write it. */
    static String name(Slot member, long iteration) {
        return new TableVersionRef(member, iteration).toString();
    }
}
