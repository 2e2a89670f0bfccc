package dev.weft.server.shell;

import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayWatchdog;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes keywords, and the names in the database. Names are fetched at the first Tab after a statement. */
final class Completions implements Completer {
    private static final List<String> KEYWORDS = List.of("""
            ALTER ANALYZE AND ARRAY AS BETWEEN BY CASE CAST CREATE DELETE DESC DESCRIBE DISTINCT DROP ELSE END EXISTS
            EXPLAIN FOR FROM GROUP HAVING INSERT INTERVAL INTO ITERATIONS JOIN LEFT LIKE LIMIT LOSS MODEL MODELS NOT
            NULL ON OR ORDER OVER PARTITION PREDICT RECURSIVE SCHEMA SCHEMAS SELECT SET SHOW STOP TABLE TABLES THEN TO
            TRAIN TRAINING UNION UNNEST UPDATE USE USING VALUES VERSION VIEW WHEN WHERE WITH""".split("\\s+"));
    private static final int TIMEOUT_SECONDS = 3;

    private final Gateway gateway;
    private Set<String> names;

    Completions(Gateway gateway) {
        this.gateway = gateway;
    }

    void forgetNames() {
        names = null;
    }

    @Override
    public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
        if (names == null) {
            names = fetchNames();
        }
        boolean lowerCase = line.word().equals(line.word().toLowerCase(Locale.ROOT));
        KEYWORDS.forEach(word -> candidates.add(new Candidate(lowerCase ? word.toLowerCase(Locale.ROOT) : word)));
        names.forEach(name -> candidates.add(new Candidate(name)));
    }

    private Set<String> fetchNames() {
        try (var gatewayWatchdog = new GatewayWatchdog(gateway.withPatience(TIMEOUT_SECONDS))) {
            return gatewayWatchdog.guard(Completions::namesAt);
        } catch (IOException | SQLException | CommandException _) {
            // Keywords still complete, and the next statement will say what is wrong.
            return Set.of();
        }
    }

    private static Set<String> namesAt(Gateway gateway) throws SQLException {
        Set<String> found = new TreeSet<>();
        try (Connection connection = gateway.connect();
                Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(TIMEOUT_SECONDS);
            ResultSet rows = statement.executeQuery("""
                    SELECT table_schema, table_name, column_name FROM information_schema.columns
                    WHERE table_schema <> 'information_schema' LIMIT 20000""");
            while (rows.next()) {
                String schema = rows.getString(1);
                found.addAll(List.of(schema, schema + "." + rows.getString(2), rows.getString(2), rows.getString(3)));
            }
        }
        return found;
    }
}
