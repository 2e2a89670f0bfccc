package dev.weft.bench.workload;

import dev.weft.harness.Command;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds an interpreter for the peers. The variable PYTHON names the first to try. */
public final class Python {
    private Python() {}

    /** One that can import the modules, which have commas between them. */
    public static Optional<String> with(String modules) {
        return Stream.concat(Stream.ofNullable(System.getenv("PYTHON")), Stream.of("python3", "/usr/bin/python3"))
                .filter(name ->
                        Command.run("env", name, "-c", "import " + modules).exitCode() == 0)
                .findFirst();
    }
}
