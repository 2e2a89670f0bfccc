package dev.weft.sql.trino.mend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.weft.sql.trino.mend.MendingAgent.Replacement;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The compiler does not notice when a method that we mend is renamed or changed. The scripts in "answers" test what the mends do. */
final class MendingAgentTest {
    private final List<Replacement> replacements = MendingAgent.replacements();

    @Test
    void eachMendFitsOneMethodAndLeavesAValidClass() throws IOException {
        for (var ofClass : replacements.stream()
                .collect(Collectors.groupingBy(Replacement::trinosClass))
                .entrySet()) {
            byte[] code = Resources.toByteArray(Resources.getResource(ofClass.getKey() + ".class"));

            assertThat(ClassFile.of().verify(MendingAgent.mended(code, ofClass.getValue())))
                    .as(ofClass.getKey())
                    .isEmpty();
        }
    }

    @Test
    void theAgentKnowsEveryMend() throws IOException {
        long marked = 0;
        try (Stream<Path> files = Files.list(Path.of("src/main/java/dev/weft/sql/trino/mend"))) {
            for (Path file : files.toList()) {
                marked += Pattern.compile("@Mend\\(")
                        .matcher(Files.readString(file))
                        .results()
                        .count();
            }
        }
        assertThat(replacements).hasSize((int) marked);
    }
}
