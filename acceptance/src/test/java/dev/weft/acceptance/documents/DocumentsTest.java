package dev.weft.acceptance.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.io.Resources;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the {@code sql} blocks of each document, from top to bottom, in a schema of the document's own.
 *
 * <ul>
 *   <li>{@code <!-- not run: why -->} on the line above a block leaves it out.
 *   <li>{@code <!-- given: freight, late -->} runs those scripts from the resource folder {@code givens} at that point.
 * </ul>
 */
final class DocumentsTest {
    private static final Path ROOT = Distribution.sourceRoot();
    private static final Pattern GIVEN_OR_BLOCK = Pattern.compile(
            "(?ms)^<!-- given: (?<given>[\\w, ]+) -->|^(?<skip><!-- not run[^\\n]*\\n+)?```sql\\n(?<sql>.*?)^```");
    private static final Pattern END_OF_STATEMENT = Pattern.compile("(?m);[ \\t]*(--.*)?$");
    private static final Pattern LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]+)[^)]*\\)");

    @ParameterizedTest(name = "{0}")
    @MethodSource("documentsWithSql")
    void theSqlRuns(Path document) throws IOException {
        String schema = "document_" + document.toString().toLowerCase().replaceAll("\\W", "_");
        try (Sql sql = LocalCluster.shared().connectToNewSchema(schema)) {
            try {
                for (String statement : statementsOf(document)) {
                    assertThatCode(() -> sql.run(statement))
                            .as("%s: %s", document, statement)
                            .doesNotThrowAnyException();
                }
            } finally {
                // Models belong to no schema, and the next document may use the same names.
                sql.column("SHOW MODELS").forEach(model -> {
                    sql.run("STOP TRAINING " + model);
                    sql.run("DROP MODEL " + model);
                });
            }
        }
    }

    @Test
    void linksLeadSomewhere() throws IOException {
        for (Path document : documents()) {
            LINK.matcher(read(document))
                    .results()
                    .forEach(link -> assertThat(ROOT.resolve(document).resolveSibling(link.group(1)))
                            .as("a link in %s", document)
                            .exists());
        }
    }

    static List<Path> documentsWithSql() throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path document : documents()) {
            if (!statementsOf(document).isEmpty()) {
                found.add(document);
            }
        }
        return found;
    }

    private static List<Path> documents() throws IOException {
        try (Stream<Path> top = Files.list(ROOT);
                Stream<Path> docs = Files.walk(ROOT.resolve("docs"))) {
            return Stream.concat(top, docs)
                    .filter(file -> file.toString().endsWith(".md"))
                    .map(ROOT::relativize)
                    .sorted()
                    .toList();
        }
    }

    private static List<String> statementsOf(Path document) throws IOException {
        List<String> scripts = new ArrayList<>();
        for (MatchResult match :
                GIVEN_OR_BLOCK.matcher(read(document)).results().toList()) {
            if (match.group("given") != null) {
                for (String name : match.group("given").split(", *")) {
                    scripts.add(Resources.toString(Resources.getResource("givens/" + name + ".sql"), UTF_8));
                }
            } else if (match.group("skip") == null) {
                scripts.add(match.group("sql"));
            }
        }
        return scripts.stream()
                .flatMap(END_OF_STATEMENT::splitAsStream)
                .filter(statement -> !statement.replaceAll("--.*", "").isBlank())
                .toList();
    }

    private static String read(Path document) throws IOException {
        return Files.readString(ROOT.resolve(document));
    }
}
