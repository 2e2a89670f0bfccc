"""Writes resources/*-runs.parquet: the same rows by Polars 1.44.2, pyarrow 25.0.0 and DuckDB 1.5.1. The tests do not run this."""

import sys
from decimal import Decimal

import duckdb
import polars
import pyarrow
import pyarrow.parquet

NAN = float("nan")


def runs(odd, usual, other):
    """Pages and row groups of NULLs, of one value, and of one value with another or a NULL among it."""
    return [None] * 20 + [usual] * 29 + [odd] + [usual] * 19 + [None, odd] + [other] * 19 + [odd] * 30


rows = pyarrow.table(
    {
        "id": range(120),
        "d": runs(NAN, 1.0, -0.0),
        "r": pyarrow.array(runs(NAN, 1.0, -0.0), pyarrow.float32()),
        "u": pyarrow.array(runs(2**32 - 1, 1, 0), pyarrow.uint32()),
        "n": runs(Decimal("-1.28"), Decimal("1.00"), Decimal("0.00")),
        "s": runs("é" * 80, "a", ""),
        "place": [{"x": x} for x in runs(NAN, 1.0, 0.0)],
    }
)
folder = sys.argv[1]
polars.from_arrow(rows).write_parquet(f"{folder}/polars-runs.parquet", row_group_size=100, data_page_size=160)
pyarrow.parquet.write_table(
    rows, f"{folder}/pyarrow-runs.parquet", row_group_size=40, max_rows_per_page=20, write_page_index=True
)
duckdb.sql(f"COPY (FROM rows) TO '{folder}/duckdb-runs.parquet'")
