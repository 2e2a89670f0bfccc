package dev.weft.language;

/**
 * One table of a family, such as {@code w[5][3]}.
 *
 * @param slot the family and the indices after the iteration's
 */
public record TableVersionRef(Slot slot, long iteration) {
    @Override
    public String toString() {
        return slot.family() + "[" + iteration + "]"
                + slot.toString().substring(slot.family().length());
    }
}
