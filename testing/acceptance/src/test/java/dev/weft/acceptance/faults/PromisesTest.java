package dev.weft.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the promise checker. After a failure, its record and the nodes' logs stay in the folder it names. */
final class PromisesTest {
    @Test
    void holdWhileNodesFailUnderLoad(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        Command run = Distribution.weft(
                "faults",
                "--seed=1",
                "--faults=4",
                "--storms=1",
                "--nodes=4",
                "--iterations=100",
                "--dir=" + dir,
                "--kinds=kill-leader,wiped-disk,pause,power-loss,cut-node");

        assertThat(run.exitCode()).as(run.out() + run.err()).isZero();
        assertThat(run.out()).containsPattern("\n[4-8] faults: ");
    }
}
