package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Distribution;
import dev.weft.harness.PortRange;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class DemoTest {
    @Test
    void trainsAModelThatBeatsGuessingSurvivesACrashAndLeavesNothingBehind() {
        try (var ports = PortRange.claim(3)) {
            String tour = Distribution.weft("demo", "--exit", "--drill", "--port=" + ports.first())
                    .orThrow()
                    .out();

            // Always answering "on time" would score 0.67.
            assertThat(Double.parseDouble(find("accuracy.*\\n[-+]+\\n +([0-9.]+)", tour)))
                    .isGreaterThan(0.85);
            assertThat(tour).contains("Killed node 2");
            assertThat(Long.parseLong(find("The job was at iteration (\\d+)", tour)))
                    .isBetween(1L, 999L);
            assertThat(find("with a crash: +(\\w{16})", tour)).isEqualTo(find("undisturbed: +(\\w{16})", tour));
            String dir = find("a process of its own, in (\\S+)", tour);
            assertThat(Path.of(dir)).doesNotExist();
            assertThat(ProcessHandle.allProcesses())
                    .noneMatch(
                            process -> process.info().commandLine().orElse("").contains(dir));
        }
    }

    private static String find(String regex, String text) {
        Matcher matcher = Pattern.compile(regex).matcher(text);
        assertThat(matcher.find()).as("%s in %s", regex, text).isTrue();
        return matcher.group(1);
    }
}
