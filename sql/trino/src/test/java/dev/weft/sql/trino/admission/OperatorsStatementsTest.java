package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OperatorsStatementsTest {
    private static final Map<String, String> PREPARED = Map.of(
            "poll", "SELECT stop_waits_for FROM system.nodes WHERE node_id = ?",
            "note", "INSERT INTO fleet TABLE system.nodes",
            "again", "EXECUTE again");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "announce node 'a' back",
                "-- after the restart\n/* of\nall */ ANNOUNCE RACK 'east' BACK",
                "SELECT stop_waits_for\nFROM \"weft\".\"system\".\"nodes\"",
                "PREPARE poll FROM SELECT health FROM system.nodes WHERE address = ?",
                "EXECUTE poll USING 'a'",
                "DEALLOCATE PREPARE poll",
                "(TABLE system.runtime.nodes)",
                "WITH running AS (SELECT * FROM system.jobs) SELECT count(*) FROM running",
                "EXECUTE IMMEDIATE 'SELECT health FROM system.nodes WHERE address = ?' USING 'a'"
            })
    void anOperatorCanFollowAndEndAnAbsence(String statement) {
        assertThat(isOperators(statement)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO nights SELECT * FROM system.jobs",
                "-- note\rINSERT INTO notes\nSELECT count(*) FROM system.nodes",
                "SELECT 'system.nodes' FROM shipments",
                "PREPARE note FROM INSERT INTO fleet TABLE system.nodes",
                "EXECUTE note",
                "EXECUTE again",
                "EXECUTE missing",
                "CREATE TABLE fleet AS TABLE system.nodes",
                "DELETE FROM scores WHERE job NOT IN (SELECT job_id FROM system.jobs)",
                "/* SELECT */ UPDATE notes SET text = 'then /* this */ SELECT from system.nodes'",
                "EXECUTE IMMEDIATE 'INSERT INTO diary VALUES ?' USING 'ANNOUNCE NODE a'",
                "SELECT * FROM shipments"
            })
    void aStopWaitsForAWriteWhateverItNames(String statement) {
        assertThat(isOperators(statement)).isFalse();
    }

    private static boolean isOperators(String statement) {
        return OperatorsStatements.include(statement, name -> Optional.ofNullable(PREPARED.get(name)));
    }
}
