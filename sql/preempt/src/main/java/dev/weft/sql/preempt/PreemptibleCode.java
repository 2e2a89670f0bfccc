package dev.weft.sql.preempt;

import java.util.List;

/** The classes in which a client's text or data decides how long a loop runs. */
final class PreemptibleCode {
    private static final List<String> ENGINE = List.of(
            "io.trino.$gen.",
            "io.trino.cost.",
            "io.trino.jsonpath.",
            "io.trino.likematcher.",
            "io.trino.operator.",
            "io.trino.sql.analyzer.",
            "io.trino.sql.ir.",
            "io.trino.sql.planner.",
            "io.trino.sql.routine.",
            "io.trino.type.",
            "io.trino.util.",
            "dev.weft.sql.models.matrix.",
            "dev.weft.sql.trino.mend.SortedJson");

    /** Classes with these words in their names keep accounts or move pages, under locks that other threads need. */
    private static final List<String> BOOKKEEPING =
            List.of("operator.Driver", "operator.exchange.", "Context", "DirectExchange", "BufferClient");

    /** The engine's functions call these, and one call can take the square of its argument's length, or worse. */
    private static final List<String> LIBRARIES = List.of(
            "io.airlift.joni.",
            "io.airlift.slice.Slice",
            "io.trino.spi.type.",
            "java.math.",
            "java.util.regex.",
            "jdk.internal.icu.",
            "org.apache.commons.math3.",
            "org.tartarus.snowball.");

    /** These loop over rows or bytes, a few instructions at a time, except for those in the next list. */
    private static final List<String> HOT = List.of(
            "io.airlift.",
            "io.trino.$gen.",
            "io.trino.likematcher.",
            "io.trino.operator.",
            "io.trino.spi.type.",
            "io.trino.type.",
            "io.trino.util.");

    private static final List<String> NOT_HOT = List.of(
            "io.trino.$gen.SqlRoutine",
            "io.trino.operator.window.matcher.",
            "io.trino.spi.type.TypeDescriptor",
            "io.trino.spi.type.TypeParameter",
            "io.trino.spi.type.TypeTemplate");

    /** These make the arrays that hold the engine's values. Their loops are short, and need no checkpoints. */
    private static final List<String> COPYING = List.of("io.airlift.slice.", "io.trino.spi.block.");

    private PreemptibleCode() {}

    static boolean copiesValues(String className) {
        return isOfEngine(className) || isIn(COPYING, className);
    }

    static boolean isHot(String className) {
        return isIn(HOT, className) && !isIn(NOT_HOT, className);
    }

    static boolean includes(String className) {
        return isOfEngine(className) || isIn(LIBRARIES, className);
    }

    static boolean isOfEngine(String className) {
        if (!isIn(ENGINE, className)) {
            return false;
        }
        for (String word : BOOKKEEPING) {
            if (className.contains(word)) {
                return false;
            }
        }
        return true;
    }

    /** This runs while classes are being loaded, so it does without lambdas, which would load more. */
    private static boolean isIn(List<String> prefixes, String className) {
        for (String prefix : prefixes) {
            if (className.startsWith(prefix)) {
                return true;
            }
        }
        return false;
    }
}
