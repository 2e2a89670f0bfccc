package dev.weft.training.encoding;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;

/** The kinds of value that can be embedded. Values of two kinds never stand for one key, so a column must keep its kind. */
public enum KeyType {
    WHOLE_NUMBER("tinyint|smallint|integer|bigint", "whole numbers"),
    TEXT("(var)?char(\\(\\d+\\))?", "text"),
    UUID("uuid", "UUIDs"),
    /** The {@linkplain WordCells words} of a text. No type tells them from TEXT, but only an option. */
    WORDS("(var)?char(\\(\\d+\\))?", "words");

    private final Pattern scalars;
    private final Pattern bags;
    private final String description;

    KeyType(String types, String description) {
        this.scalars = Pattern.compile(types);
        this.bags = Pattern.compile("array\\((%1$s)\\)|map\\((%1$s),.*".formatted(types));
        this.description = description;
    }

    /**
     * The kind of a column's values or, if it is an array or a map, of its terms. It is empty if the column cannot be
     * embedded.
     */
    public static Optional<KeyType> of(SourceColumn column) {
        return Arrays.stream(values())
                .filter(type -> column.kind() != SourceColumn.Kind.UNSUPPORTED)
                .filter(type -> (isBag(column) ? type.bags : type.scalars)
                        .matcher(column.type())
                        .matches())
                .findFirst();
    }

    public static boolean isBag(SourceColumn column) {
        return column.kind() == SourceColumn.Kind.BAG || column.kind() == SourceColumn.Kind.VECTOR;
    }

    public static boolean isText(SourceColumn column) {
        return TEXT.scalars.matcher(column.type()).matches();
    }

    /** A column of this kind of keys, as one whose terms are those keys. */
    Cells termsIn(Cells column) {
        return this == WORDS ? new WordCells(column) : column;
    }

    String describe(boolean bag) {
        return this == WORDS ? "free text" : (bag ? "an array or a map of " : "a column of ") + description;
    }
}
