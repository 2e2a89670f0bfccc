package dev.weft.bench.analysts;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.Map;

/** A shell command that keeps one node sick for as long as it runs. */
final class Sickness implements AutoCloseable {
    private static final Map<String, String> COMMANDS_BY_NAME = Map.of(
            "slow-reads",
            "exec strace -f -qq -o /dev/null -p $VICTIM --trace=pread64 --inject=pread64:delay_enter=100ms",
            "slow-syncs",
            "exec strace -f -qq -o /dev/null -p $VICTIM --trace=fsync,fdatasync --inject=fsync,fdatasync:delay_enter=300ms",
            "pauses",
            "trap 'kill -CONT $VICTIM' EXIT; while kill -STOP $VICTIM; do sleep 3; kill -CONT $VICTIM; sleep 1; done",
            "frozen",
            "trap 'kill -CONT $VICTIM' EXIT; while kill -STOP $VICTIM; do sleep 1; done");

    private final String name;
    private final Process process;

    /** @param nameOrCommand a command gets the victim's process id in {@code $VICTIM} */
    Sickness(String nameOrCommand, String victim) {
        name = nameOrCommand;
        var builder = new ProcessBuilder("bash", "-c", COMMANDS_BY_NAME.getOrDefault(name, name));
        builder.environment().put("VICTIM", victim);
        try {
            process = builder.redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.INHERIT)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        if (!process.isAlive()) {
            throw new IllegalStateException("The sickness ended before it had been measured: " + name);
        }
        process.destroy();
        process.onExit().join();
    }
}
