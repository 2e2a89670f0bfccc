"""Reads a query as `weft unload` does: its rows arrive as Parquet files, the pieces, which are cut into fragments."""

import base64
import contextlib
import dataclasses
import io
import tempfile
import warnings
from collections.abc import Generator, Iterator
from typing import IO, Any, Self

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from weft._errors import Error, GatewayLost
from weft._gateway import Gateway

# Every thread of a cluster may have a piece under way. Those beyond this wait on disk.
MEMORY_BYTES = 256 << 20

_INTERVAL = r"^(?P<sign>-?)(?P<days>\d+) (?P<hours>\d+):(?P<minutes>\d+):(?P<seconds>\d+)\.(?P<millis>\d{3})$"
_MILLIS = {"days": 86_400_000, "hours": 3_600_000, "minutes": 60_000, "seconds": 1000, "millis": 1}


class Batches:
    """A query's rows, a batch at a time. Closing it cancels the query. DuckDB and Polars can read it as an Arrow stream."""

    def __init__(self, batches: Generator[pyarrow.RecordBatch, None, None]) -> None:
        self.schema: pyarrow.Schema = next(batches).schema
        self._batches = batches
        self._broken_off = False

    def __iter__(self) -> Iterator[pyarrow.RecordBatch]:
        return self

    def __next__(self) -> pyarrow.RecordBatch:
        # A generator that has failed would look as if it had come to its end.
        if self._broken_off:
            raise Error("this result was closed or broken off; send the query again")
        self._broken_off = True
        batch = next(self._batches, None)
        self._broken_off = False
        if batch is None:
            raise StopIteration
        return batch

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return pyarrow.RecordBatchReader.from_batches(self.schema, self).__arrow_c_stream__(requested_schema)

    def close(self) -> None:
        self._broken_off = True
        self._batches.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def unload(gateway: Gateway, sql: str) -> Generator[pyarrow.RecordBatch, None, None]:
    """First an empty batch, for its schema, and then the rows."""
    zones_lost: set[str] = set()
    is_first = True
    with contextlib.closing(_pieces(gateway, sql)) as pieces:
        for piece, last in pieces:
            if zones := set(last["zones_lost"]) - zones_lost:
                zones_lost |= zones
                warnings.warn(f"The same instants are given in UTC for: {', '.join(sorted(zones))}", stacklevel=2)
            file = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(piece), arrow_extensions_enabled=True)
            if is_first:
                is_first = False
                yield _with_durations(pyarrow.RecordBatch.from_pylist([], file.schema_arrow), last["durations"])
            for batch in file.iter_batches():
                yield _with_durations(batch, last["durations"])
    if is_first:
        raise Error("the query must return columns")


@dataclasses.dataclass
class _Piece:
    file: IO[bytes]
    missing: int
    memory: int


def _pieces(gateway: Gateway, sql: str) -> Generator[tuple[bytes, dict[str, Any]], None, None]:
    """Each piece as soon as it is whole, with its last fragment. Unless the query orders its rows, fragments come in any order."""
    begun: dict[str, _Piece] = {}
    try:
        with contextlib.closing(gateway.replies(sql, {"unload_format": "parquet"})) as replies:
            for reply in replies:
                for row in reply.rows:
                    fragment = dict(zip((column["name"] for column in reply.columns), row, strict=True))
                    if "durations" not in fragment:
                        raise Error("this gateway is older than this package; upgrade the cluster")
                    if (whole := _add(begun, fragment)) is not None:
                        yield whole, fragment
        if begun:
            raise GatewayLost("a part of the result is missing")
    finally:
        for piece in begun.values():
            piece.file.close()


def _add(begun: dict[str, _Piece], fragment: dict[str, Any]) -> bytes | None:
    name, size = fragment["piece"], fragment["size"]
    if name not in begun:
        fits = size + sum(piece.memory for piece in begun.values()) <= MEMORY_BYTES
        begun[name] = _Piece(io.BytesIO() if fits else tempfile.TemporaryFile(), size, size if fits else 0)  # noqa: SIM115
    piece = begun[name]
    piece.file.seek(fragment["offset"])
    piece.missing -= piece.file.write(base64.b64decode(fragment["bytes"]))
    if piece.missing:
        return None
    with begun.pop(name).file as file:
        file.seek(0)
        return file.read()


def _with_durations(batch: pyarrow.RecordBatch, names: list[str]) -> pyarrow.RecordBatch:
    """Parquet has no type for intervals, so they come as texts such as -1 02:03:04.005."""
    compute = pyarrow.compute
    for name in names:
        parts = compute.extract_regex(batch[name], _INTERVAL)
        sign = compute.if_else(compute.equal(compute.struct_field(parts, "sign"), "-"), -1, 1)
        millis = pyarrow.scalar(0)
        for unit, length in _MILLIS.items():
            count = compute.multiply(compute.struct_field(parts, unit).cast("int64"), sign)
            millis = compute.add_checked(millis, compute.multiply_checked(count, length))
        if millis.null_count != batch[name].null_count:
            raise Error(f"the column {name} has an interval that cannot be read; cast it to varchar in the query")
        batch = batch.set_column(batch.schema.get_field_index(name), name, millis.cast(pyarrow.duration("ms")))
    return batch
