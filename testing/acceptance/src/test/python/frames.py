"""Works as an analyst's notebook does, in the empty schema at the URL that it is given."""

import sys

import pandas
import sqlalchemy
from sqlalchemy import text

engine = sqlalchemy.create_engine(sys.argv[1])
parcels = pandas.DataFrame(
    {
        "id": range(60),
        "kilos": [row / 4 for row in range(60)],
        "sender": ["O'Neill", "Åse", None] * 20,
        "sent": pandas.date_range("2026-01-01", periods=60, freq="h"),
        "is_heavy": [row >= 30 for row in range(60)],
    }
)
parcels.to_sql("parcels", engine, index=False, method="multi")
stored = pandas.read_sql_table("parcels", engine).sort_values("id", ignore_index=True)
pandas.testing.assert_frame_equal(stored, parcels, check_dtype=False)

with engine.connect() as connection:
    for statement in [
        "CREATE VIEW weighed AS SELECT kilos, is_heavy FROM parcels",
        "COMMENT ON VIEW weighed IS 'On the scales'",
        "CREATE MODEL heavy WITH (label = 'is_heavy', hidden = ARRAY[8], batch_size = 16) AS TABLE weighed",
    ]:
        connection.execute(text(statement)).close()
    assert pandas.read_sql(text("TRAIN MODEL heavy FOR 50 ITERATIONS"), connection).version.tolist() == [50]

    everyone = "SELECT id, probabilities[2] AS risk FROM TABLE(predict('heavy', TABLE(parcels)))"
    risks = pandas.read_sql(text(everyone), connection, index_col="id").risk
    one = "SELECT predict('heavy', CAST(ROW(:kilos) AS ROW(kilos double))).probabilities[2]"
    assert connection.execute(text(one), {"kilos": 10.25}).scalar_one() == risks[41]

inspector = sqlalchemy.inspect(engine)
assert inspector.get_table_names() == ["parcels"]
assert inspector.get_view_names() == ["weighed"]
assert inspector.get_table_comment("weighed") == {"text": "On the scales"}
assert [column["name"] for column in inspector.get_columns("parcels")] == list(parcels.columns)
assert "history" in inspector.get_table_names(schema="heavy")
print("passed")
