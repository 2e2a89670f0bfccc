package dev.weft.server.shell;

import dev.weft.server.cli.Gateway;
import java.util.Optional;

final class TrainingWatch implements AutoCloseable {
    static Optional<TrainingWatch> of(String sql, Gateway gateway) {
        return Optional.empty();
    }

    String model() {
        return "";
    }

    @Override
    public void close() {}
}
