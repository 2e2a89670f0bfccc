package dev.weft.acceptance.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Our Python package, as pip installs it, and Trino's own Python client, with SQLAlchemy, pandas and Ibis, whose parser Superset uses too. */
final class PythonTest {
    private static final Path PYTHON = Distribution.sourceRoot().resolve("build/python/bin/python");
    private static final Path PACKAGE = Distribution.sourceRoot().resolve("python");
    private static final Path SCRIPTS = Distribution.sourceRoot().resolve("testing/acceptance/src/test/python");
    private static final Pattern EXAMPLE = Pattern.compile("(?ms)^```python\\n(.*?)^```");

    private static final Pattern SCALAR_SCORING =
            Pattern.compile("(?<!TABLE\\((system\\.)?)\\b(predict|explain_prediction)\\(");

    @TempDir
    static Path installed;

    @BeforeAll
    static void installThePackage() {
        assumeTrue(Files.isExecutable(PYTHON), "./weft test found no micromamba, mamba or conda");
        Command.run(
                        SCRIPTS.resolve("install.sh").toString(),
                        PYTHON.toString(),
                        PACKAGE.toString(),
                        installed.toString())
                .orThrow();
    }

    @Test
    void thePackageIsTyped() {
        assertThat(python(List.of(
                        "-m",
                        "mypy",
                        "--cache-dir=/dev/null",
                        "--config-file=" + PACKAGE.resolve("pyproject.toml"),
                        PACKAGE.resolve("src").toString())))
                .startsWith("Success");
    }

    @Test
    void thePackageMovesEveryTypeAllOrNothing() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("python_package")) {
            python(List.of(
                    SCRIPTS.resolve("package.py").toString(),
                    LocalCluster.shared().server(0).toString(),
                    "python_package"));
            assertThat(sql.longValue("SELECT count(*) FROM copied")).isEqualTo(400_000);
        }
    }

    @Test
    void randomNestedColumnsOfEachLibraryComeBack() {
        LocalCluster.shared().connectToNewSchema("python_columns").close();
        assertThat(python(List.of(
                        SCRIPTS.resolve("columns.py").toString(),
                        LocalCluster.shared().server(0).toString(),
                        "python_columns")))
                .isEqualTo("passed\n");
    }

    @Test
    void theExamplesOfTheManualRun() throws IOException {
        Document page = Document.in("docs").stream()
                .filter(document -> document.toString().endsWith("clients.md"))
                .findFirst()
                .orElseThrow();
        String example = EXAMPLE.matcher(page.text())
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        String here = example.replaceAll("trino://[^\"]+", url("python_example"))
                .replace(
                        "\"http://127.0.0.1:8080\"",
                        "\"%s\", schema=\"python_example\""
                                .formatted(LocalCluster.shared().server(0)));
        assertThat(here).isNotEqualTo(example);
        try (Sql sql = LocalCluster.shared().connectToNewSchema("python_example")) {
            try {
                DocumentsTest.statementsOf(page).forEach(sql::run);
                assertThat(python(
                                        List.of(
                                                "-c",
                                                here
                                                        + "print(risks.risk.between(0, 1).sum(), scores.prediction.count(), heavier.risk.between(0, 1).sum())"))
                                .lines())
                        .last()
                        .isEqualTo("%s %1$s %1$s".formatted(sql.longValue("SELECT count(*) FROM december")));
            } finally {
                sql.run("DROP MODEL IF EXISTS late");
            }
        }
    }

    @Test
    void framesAreWrittenReadReflectedAndScored() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("python_frames")) {
            try {
                assertThat(python(List.of(SCRIPTS.resolve("frames.py").toString(), url("python_frames"))))
                        .isEqualTo("passed\n");
            } finally {
                sql.run("DROP MODEL IF EXISTS heavy");
            }
        }
    }

    @Test
    void sqlglotReadsTheScoringQueriesOfTheManual() throws IOException {
        List<String> words = new ArrayList<>(List.of(SCRIPTS.resolve("parse.py").toString()));
        for (Document document : Document.in(".", "docs")) {
            DocumentsTest.statementsOf(document).stream()
                    .filter(SCALAR_SCORING.asPredicate())
                    .forEach(words::add);
        }
        assertThat(python(words).lines())
                .isNotEmpty()
                .hasSize(words.size() - 1)
                .allMatch(SCALAR_SCORING.asPredicate())
                .noneMatch(sent -> sent.contains("(MODEL "));
    }

    private static String url(String schema) {
        return "trino://me@%s/weft/%s".formatted(LocalCluster.shared().server(0).getAuthority(), schema);
    }

    private static String python(List<String> arguments) {
        List<String> words = new ArrayList<>(List.of(PYTHON.toString()));
        words.addAll(arguments);
        return Command.run(
                        words, Map.of("PYTHONPATH", installed.resolve("wheel").toString()))
                .orThrow()
                .out();
    }
}
