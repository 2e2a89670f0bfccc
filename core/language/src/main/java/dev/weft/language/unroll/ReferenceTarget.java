package dev.weft.language.unroll;

import dev.weft.language.Slot;

/** What a reference reads, as its reader's iteration sees it. */
sealed interface ReferenceTarget {
    Slot member();

    /** A member of the same iteration. */
    record Current(Slot member) implements ReferenceTarget {}

    /** A member of the iteration so many before. */
    record Lagged(Slot member, int lag) implements ReferenceTarget {}

    /** A member of one earlier iteration, always the same. */
    record Pinned(Slot member, long iteration) implements ReferenceTarget {}
}
