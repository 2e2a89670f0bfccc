package dev.weft.sql.io.unload;

/** What {@code weft unload} can write. */
public enum FileFormat {
    PARQUET,
    CSV,
    JSONL
}
