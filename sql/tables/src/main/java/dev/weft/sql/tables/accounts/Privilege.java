package dev.weft.sql.tables.accounts;

/** What can be granted. Altering, dropping and granting cannot be: they stay with owners and administrators. */
public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    CREATE,
    SCORE,
    TRAIN,
    /** Stands in for the right to a model's sources, where its inputs and its drift are asked for. */
    INSPECT
}
