package dev.weft.sql.trino.plan;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import io.trino.spi.TrinoException;

final class Unrepeatable {
    private Unrepeatable() {}

    static TrinoException because(String construct, String reason) {
        return new TrinoException(GENERIC_USER_ERROR, "A model's query cannot use %s: %s".formatted(construct, reason));
    }
}
