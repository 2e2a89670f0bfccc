package dev.weft.sql.tables.parquet;

import static io.trino.spi.type.RealType.REAL;

import io.trino.spi.type.ArrayType;

/** The type of a vector, and the definition levels by which Parquet says what in one is NULL. */
public final class Vectors {
    public static final ArrayType TYPE = new ArrayType(REAL);

    public static final int NULL_ARRAY = 0;
    public static final int EMPTY_ARRAY = 1;
    public static final int NULL_ELEMENT = 2;
    public static final int PRESENT = 3;

    private Vectors() {}
}
