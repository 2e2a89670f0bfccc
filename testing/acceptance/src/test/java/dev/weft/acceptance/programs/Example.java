package dev.weft.acceptance.programs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A script in {@code examples}: it stores its tables, creates a model, trains it and reads it. */
record Example(List<String> statements) {
    private static final String RECURSIVE = "USING RECURSIVE";

    static Example named(String name) {
        try {
            String script = Files.readString(Path.of("..", "..", "examples", name + ".sql"));
            return new Example(Stream.of(script.split(";\n")).map(String::strip).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String create() {
        return statements.stream()
                .filter(statement -> statement.contains(RECURSIVE))
                .findFirst()
                .orElseThrow();
    }

    String program() {
        return create().substring(create().indexOf(RECURSIVE) + RECURSIVE.length());
    }
}
