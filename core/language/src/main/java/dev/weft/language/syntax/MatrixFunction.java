package dev.weft.language.syntax;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** A function of whole tables. It sees all of a row at once, so it cannot be applied to one block. */
public enum MatrixFunction {
    GRADIENT(2),
    STOP_GRADIENT(1),
    ZEROS_LIKE(1),
    MEAN(1),
    SOFTMAX(1),
    LOG_SOFTMAX(1),
    CROSS_ENTROPY(2),
    LAYER_NORM(1),
    RMS_NORM(1),
    L2_NORMALIZE(1),
    COLUMNS(1, 2),
    PAD_COLUMNS(1, 2),
    ORTHOGONALIZE(1, 1),
    /** It takes more than two tables as well. */
    CONCAT(2);

    private final int tables;
    private final int numbers;

    MatrixFunction(int tables) {
        this(tables, 0);
    }

    MatrixFunction(int tables, int numbers) {
        this.tables = tables;
        this.numbers = numbers;
    }

    public static Optional<MatrixFunction> named(String name) {
        return Arrays.stream(values())
                .filter(function -> function.sqlName().equals(name))
                .findFirst();
    }

    public String sqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** How many tables it takes. */
    public int tables() {
        return tables;
    }

    /** How many whole numbers follow the tables. */
    public int numbers() {
        return numbers;
    }
}
