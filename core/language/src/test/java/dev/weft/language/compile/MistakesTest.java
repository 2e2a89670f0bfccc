package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.weft.language.ProgramException;
import dev.weft.language.Signature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class MistakesTest {
    static final Signature SIGNATURE = new Signature(8, 3, 2, 7, Map.of("learning_rate", 0.1));

    private static final Path GOLDEN = Path.of("src/test/golden/mistakes.txt");
    private static final String PRELUDE =
            "w[0] AS (SELECT * FROM TABLE(zero_blocks(3, 4))), b[0] AS (SELECT * FROM TABLE(zero_blocks(1, 4))),\n";

    static List<String> programs() throws IOException {
        return paragraphs().stream()
                .skip(1)
                .map(paragraph -> PRELUDE + paragraph.split("\n=> ")[0].strip())
                .toList();
    }

    /**
     * With -Dgolden.rewrite=true the file takes the new messages. That saves editing by hand, and is off because the
     * test then cannot fail. Use it after an intended change, and read the diff before committing it. See
     * CONTRIBUTING.md.
     */
    @Test
    void eachIsRefusedWithOneClearLine() throws IOException {
        List<String> actual = new ArrayList<>(List.of(paragraphs().getFirst()));
        for (String program : programs()) {
            ProgramException error =
                    catchThrowableOfType(ProgramException.class, () -> ProgramCompiler.bind(program, SIGNATURE));
            assertThat(error).as(program).isNotNull();
            actual.add(program.substring(PRELUDE.length()) + "\n=> " + error.getMessage());
        }
        String text = String.join("\n\n", actual) + "\n";
        if (Boolean.getBoolean("golden.rewrite")) {
            Files.writeString(GOLDEN, text);
        }
        assertThat(GOLDEN).hasContent(text);
    }

    @Test
    void aModelWithoutALabelHasNoLabels() {
        assertThatThrownBy(() -> ProgramCompiler.bind(
                        "y[i:1...] AS (SELECT * FROM labels[i])", new Signature(8, 3, 0, 7, Map.of())))
                .hasMessage("line 1:29: this model has no label, so it cannot read labels");
    }

    @Test
    void deepOrEndlessProgramsAreRefusedRatherThanOverflowing() {
        List<String> programs = List.of(
                "a[0] AS (SELECT " + "(".repeat(50_000) + "1" + ")".repeat(50_000) + ")",
                "a[0] AS (SELECT 1" + " + 1".repeat(50_000) + ")",
                "a[0] AS (SELECT " + "- ".repeat(50_000) + "1)",
                "a[0] AS (SELECT 1 FROM " + "b[0], ".repeat(1_000) + "b[0]), b[0] AS (SELECT 1)",
                "a[0][l:1...] AS (SELECT m FROM a[0][l+1]), b[0] AS (SELECT m FROM a[0][1])");
        for (String program : programs) {
            assertThatThrownBy(() -> ProgramCompiler.bind(program, SIGNATURE)).isInstanceOf(ProgramException.class);
        }
    }

    private static List<String> paragraphs() throws IOException {
        return List.of(Files.readString(GOLDEN).split("\n\n"));
    }
}
