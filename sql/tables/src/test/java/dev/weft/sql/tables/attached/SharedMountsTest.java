package dev.weft.sql.tables.attached;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.weft.testkit.MemoryCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SharedMountsTest {
    @ParameterizedTest
    @CsvSource({
        "'', ''",
        "sees, ''",
        "sees blind, ''",
        "sees silent, ''",
        "blind, do all nodes share",
        "blind silent, do all nodes share",
        "sees blind blind, do all nodes share",
        "silent silent, No other node has said"
    })
    void aFileIsSharedIfMostOfTheNodesThatAnswerSeeIt(String others, String refusal, @TempDir Path file) {
        var cluster = new MemoryCluster();
        var gateway = new SharedMounts(cluster.addNode());
        for (String other : Splitter.on(' ').omitEmptyStrings().split(others)) {
            cluster.addNode().rpc().handle(SharedMounts.SEES, _ -> {
                if (other.equals("silent")) {
                    throw new IOException("The mount hangs");
                }
                return other.equals("sees");
            });
        }

        if (refusal.isEmpty()) {
            gateway.require(file);
        } else {
            assertThatThrownBy(() -> gateway.require(file)).hasMessageContainingAll(refusal, "Nothing was changed");
        }
    }
}
