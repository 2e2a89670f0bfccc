package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fields within an Iceberg table's columns keep their values, and the rules that other engines have given them. */
@ExtendWith(SharedLake.Provider.class)
final class NestedFieldsTest {
    private final SharedLake lake;

    NestedFieldsTest(SharedLake lake) {
        this.lake = lake;
    }

    @Test
    void aFieldWithACapitalKeepsItsValuesWhenItIsWidened() {
        String table = "iceberg.main.capitals";
        lake.on(
                table,
                "CREATE TABLE # (id integer, place row(\"zipCode\" integer, stops array(row(\"atKm\" real, n integer))))",
                "INSERT INTO # VALUES (1, ROW(8001, ARRAY[ROW(0.5, 2)]))",
                "ALTER TABLE # ALTER COLUMN place SET DATA TYPE row(stops array(row(atKm double, n integer)), zipCode bigint)");

        assertThat(lake.ids(table + " WHERE place.zipCode = 8001 AND place.stops[1].atKm = 0.5"))
                .containsExactly(1);
        assertThat(lake.sql().value("SELECT typeof(place.zipCode) FROM " + table))
                .isEqualTo("bigint");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            list   | "element-id": 3, "element": "int", "element-required": true                     | ARRAY[%s]
            map    | "key-id": 3, "key": "int", "value-id": 4, "value": "int", "value-required": true | MAP(ARRAY[1], ARRAY[%s])
            struct | "fields": [{"id": 3, "name": "a", "type": "int", "required": true}]              | ROW(%s)
            """)
    void aNullInARequiredPartIsRefused(String kind, String parts, String value)
            throws IOException, InterruptedException {
        String table = create("required_" + kind, "parquet", schema(kind, parts));
        lake.on(table, "INSERT INTO # VALUES (1, %s), (2, NULL)".formatted(value.formatted(7)));

        for (String write : new String[] {"INSERT INTO # SELECT 3, ", "UPDATE # SET v = "}) {
            assertThatThrownBy(() -> lake.on(table, write + value.formatted("NULL")))
                    .hasMessageContaining("NOT NULL field: v.");
        }
        assertThat(lake.ids(table + " WHERE v IS NULL OR v = " + value.formatted(7)))
                .containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "orc"})
    void aFieldsDefaultIsNotReadAsNull(String format) throws IOException, InterruptedException {
        String name = "field_default_" + format;
        String fields = """
                "fields": [{"id": 3, "name": "a", "type": "int", "required": false}%s]""";
        String added = """
                , {"id": 4, "name": "b", "type": "int", "required": false, "initial-default": 7}""";
        String table = create(name, format, schema("struct", fields.formatted("")));
        lake.on(table, "INSERT INTO # VALUES (1, ROW(1))");
        alter(name, schema("struct", fields.formatted(added)));
        lake.on(table, "INSERT INTO # VALUES (2, ROW(1, 8))");

        for (String statement :
                new String[] {"SELECT v.b FROM #", "SELECT v FROM #", "ALTER TABLE # EXECUTE optimize"}) {
            assertThatThrownBy(() -> lake.on(table, statement)).hasMessageContaining("whose default");
        }
        assertThat(lake.ids(table + " WHERE v.a = 1")).containsExactly(1, 2);
        assertThat(lake.ids(table + " WHERE id = 2 AND v.b = 8")).containsExactly(2);
    }

    /** The fields of the rows that are there reach the writer as a selection from a block that also has the others' NULLs. */
    @ParameterizedTest
    @ValueSource(strings = {"parquet", "orc", "avro"})
    void aRowWithARequiredFieldMayBeNull(String format) throws IOException, InterruptedException {
        String table = create("absent_row_" + format, format, schema("struct", """
                "fields": [{"id": 3, "name": "a", "type": "int", "required": true}]"""));
        lake.on(table, "INSERT INTO # VALUES (1, ROW(7)), (2, NULL), (3, ROW(8))", "UPDATE # SET id = id + 1");

        assertThat(lake.sql().rows("SELECT id, v.a FROM %s ORDER BY id".formatted(table)))
                .hasToString("[[2, 7], [3, null], [4, 8]]");
    }

    @Test
    void aFileThatLacksAWholeColumnNeedsNoDefaultOfItsFields() throws IOException, InterruptedException {
        String table = "served.main.added_row";
        lake.on(table, "CREATE TABLE # WITH (format_version = 3) AS SELECT 1 id");
        String fields = """
                "fields": [{"id": 3, "name": "a", "type": "int", "required": false, "initial-default": 7}]""";
        alter("added_row", schema("struct", fields));

        assertThat(lake.sql().rows("SELECT id, v, v.a FROM " + table)).hasToString("[[1, null, null]]");
    }

    private void alter(String name, String schema) throws IOException, InterruptedException {
        lake.engine().post("tables/" + name, """
                {"requirements": [], "updates": [{"action": "add-schema", "schema": %s}, {"action": "set-current-schema", "schema-id": -1}]}
                """.formatted(schema));
    }

    private String create(String name, String format, String schema) throws IOException, InterruptedException {
        lake.engine().post("tables", """
                {"name": "%s", "schema": %s, "properties": {"format-version": "3", "write.format.default": "%s"}}
                """.formatted(name, schema, format));
        return "served.main." + name;
    }

    private static String schema(String kind, String parts) {
        return """
                {"type": "struct", "fields": [
                    {"id": 1, "name": "id", "type": "int", "required": false},
                    {"id": 2, "name": "v", "type": {"type": "%s", %s}, "required": false}]}
                """.formatted(kind, parts);
    }
}
