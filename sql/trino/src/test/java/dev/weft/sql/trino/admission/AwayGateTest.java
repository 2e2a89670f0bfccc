package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AwayGateTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "announce node 'a' back",
                "-- after the restart\n/* of\nall */ ANNOUNCE RACK 'east' BACK",
                "SELECT stop_waits_for\nFROM \"weft\".\"system\".\"nodes\"",
                "(TABLE system.runtime.nodes)",
                "WITH running AS (SELECT * FROM system.jobs) SELECT count(*) FROM running",
                "EXECUTE IMMEDIATE 'SELECT health FROM system.nodes WHERE address = ?' USING 'a'"
            })
    void anOperatorCanFollowAndEndAnAbsence(String statement) {
        assertThat(AwayGate.isOperators(statement)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO nights SELECT * FROM system.jobs",
                "CREATE TABLE fleet AS TABLE system.nodes",
                "DELETE FROM scores WHERE job NOT IN (SELECT job_id FROM system.jobs)",
                "/* SELECT */ UPDATE notes SET text = 'then /* this */ SELECT from system.nodes'",
                "EXECUTE IMMEDIATE 'INSERT INTO diary VALUES ?' USING 'ANNOUNCE NODE a'",
                "SELECT * FROM shipments"
            })
    void aStopWaitsForAWriteWhateverItNames(String statement) {
        assertThat(AwayGate.isOperators(statement)).isFalse();
    }
}
