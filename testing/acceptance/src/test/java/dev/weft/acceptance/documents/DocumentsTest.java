package dev.weft.acceptance.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.io.Resources;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the {@code sql} blocks of each document, from top to bottom, in a schema of the document's own. It also runs
 * the statements that an example in Python passes to SQLAlchemy's {@code text}. {@link PythonTest} runs the Python itself.
 *
 * <ul>
 *   <li>{@code <!-- not run: why -->} on the line above a block leaves it out.
 *   <li>{@code <!-- given: freight, late -->} runs those scripts from the resource folder {@code givens} at that point.
 * </ul>
 */
final class DocumentsTest {
    private static final Pattern GIVEN_OR_BLOCK = Pattern.compile(
            "(?ms)^<!-- given: (?<given>[\\w, ]+) -->|^(?<skip><!-- not run[^\\n]*\\n+)?```sql\\n(?<sql>.*?)^```"
                    + "|\\btext\\((?<quotes>\"\"\"|\")(?<python>.*?)\\k<quotes>\\)");
    private static final Pattern END_OF_STATEMENT = Pattern.compile("(?m);[ \\t]*(--.*)?$");

    @ParameterizedTest(name = "{0}")
    @MethodSource("documentsWithSql")
    void theSqlRuns(Document document) throws IOException {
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

    static List<Document> documentsWithSql() throws IOException {
        List<Document> found = new ArrayList<>();
        for (Document document : Document.in(".", "docs")) {
            if (!statementsOf(document).isEmpty()) {
                found.add(document);
            }
        }
        return found;
    }

    static List<String> statementsOf(Document document) throws IOException {
        List<String> scripts = new ArrayList<>();
        for (MatchResult match :
                GIVEN_OR_BLOCK.matcher(document.text()).results().toList()) {
            if (match.group("given") != null) {
                for (String name : match.group("given").split(", *")) {
                    scripts.add(Resources.toString(Resources.getResource("givens/" + name + ".sql"), UTF_8));
                }
            } else if (match.group("python") != null) {
                scripts.add(match.group("python"));
            } else if (match.group("skip") == null) {
                scripts.add(match.group("sql"));
            }
        }
        return scripts.stream()
                .flatMap(END_OF_STATEMENT::splitAsStream)
                .filter(statement -> !statement.replaceAll("--.*", "").isBlank())
                .toList();
    }
}
