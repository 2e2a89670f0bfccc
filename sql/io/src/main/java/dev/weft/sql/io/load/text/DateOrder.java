package dev.weft.sql.io.load.text;

/** How to read a date such as 03/04/2026. */
public enum DateOrder {
    /** Such a date is refused. */
    UNKNOWN,
    DMY,
    MDY
}
