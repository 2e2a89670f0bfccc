"""Writes pyarrow-sample.parquet, so that loading is tested on a file from a writer that is not ours."""
import datetime as dt
import decimal

import pyarrow as pa
import pyarrow.parquet as pq

moment = dt.datetime(2026, 3, 1, 10, 0, 0, 123456)
table = pa.table({
    "Id": pa.array([1, 2, 3], pa.int64()),
    "small": pa.array([255, 0, None], pa.uint8()),
    "name": ["é", "", None],
    "price": pa.array([decimal.Decimal("1.50"), decimal.Decimal("-2.25"), None], pa.decimal128(9, 2)),
    "day": [moment.date(), dt.date(1960, 1, 1), None],
    "moment": pa.array([moment, None, None], pa.timestamp("us")),
    "instant": pa.array([moment, None, None], pa.timestamp("us", "UTC")),
    "vector": pa.array([[0.5, None], [], None], pa.list_(pa.float32())),
    "terms": pa.array([[("a", 1.0)], [], None], pa.map_(pa.string(), pa.float64())),
    "place": [{"x": 1, "y": "north"}, {"x": None, "y": None}, None],
})
pq.write_table(table, "pyarrow-sample.parquet", row_group_size=2, store_schema=False)

twice = pa.array([[(1, 10), (2, 20), (1, 30)]], pa.map_(pa.int32(), pa.int32()))
pq.write_table(pa.table({"m": twice}), "pyarrow-key-twice.parquet")

instants = pa.array([-1, None, 1_772_366_400_123], pa.timestamp("ms", "UTC"))
narrow = pa.table({
    "id": pa.array([0, 1, 2], pa.int32()),
    "size": pa.array([1, None, 4_000_000_000], pa.uint32()),
    "seen": instants,
    "visits": pa.ListArray.from_arrays([0, 2, 2, 3], instants),
})
pq.write_table(narrow, "pyarrow-narrow.parquet", store_schema=False)
