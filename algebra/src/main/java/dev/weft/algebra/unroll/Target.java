package dev.weft.algebra.unroll;

import dev.weft.algebra.Slot;

/** What a reference reads, as its reader's iteration sees it. */
sealed interface Target {
    Slot member();

    /** A member of the same iteration. */
    record Current(Slot member) implements Target {}

    /** A member of the iteration so many before. */
    record Lagged(Slot member, int lag) implements Target {}

    /** A member of one earlier iteration, always the same. */
    record Pinned(Slot member, long iteration) implements Target {}
}
