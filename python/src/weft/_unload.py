"""Reads a query as `weft unload` does: its rows arrive as Parquet files, the pieces, which are cut into fragments."""

import base64
import contextlib
import dataclasses
import io
import tempfile
import time
import warnings
from collections.abc import Generator, Iterator
from typing import IO, Any, Self
from urllib.parse import urlsplit

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from weft._errors import Error, GatewayLost
from weft._gateway import Gateway

# Every thread of a cluster may have a piece under way. Those beyond this wait on disk.
MEMORY_BYTES = 256 << 20

HEARTBEAT_SECONDS = 1

_INTERVAL = r"^(?P<sign>-?)(?P<days>\d+) (?P<hours>\d+):(?P<minutes>\d+):(?P<seconds>\d+)\.(?P<millis>\d{3})$"
_MILLIS = {"days": 86_400_000, "hours": 3_600_000, "minutes": 60_000, "seconds": 1000, "millis": 1}


class Batches:
    """A query's rows, a batch at a time, for one reader. Closing it cancels the query. DuckDB and Polars can read it as an Arrow stream."""

    def __init__(self, batches: Generator[pyarrow.RecordBatch, None, None]) -> None:
        self.schema: pyarrow.Schema = next(batches).schema
        self._batches = batches
        self._broken_off = False
        self._is_drawn_from = False
        self._has_reader = False

    def __iter__(self) -> Iterator[pyarrow.RecordBatch]:
        """The batches that `next` has not taken. A second loop is refused, since it would miss the rows of the first."""
        self._refuse_if(self._has_reader)
        self._has_reader = True
        while (batch := next(self, None)) is not None:
            yield batch

    def whole(self) -> Iterator[pyarrow.RecordBatch]:
        """All batches, or an error if any has been taken."""
        self._refuse_if(self._is_drawn_from)
        yield from self

    def __next__(self) -> pyarrow.RecordBatch:
        # A generator that has failed would look as if it had come to its end.
        self._refuse_if(self._broken_off)
        self._broken_off = self._is_drawn_from = True
        batch = next(self._batches, None)
        self._broken_off = False
        if batch is None:
            raise StopIteration
        return batch

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        self._refuse_if(self._is_drawn_from)
        return pyarrow.RecordBatchReader.from_batches(self.schema, self.whole()).__arrow_c_stream__(requested_schema)

    @staticmethod
    def _refuse_if(is_spent: bool) -> None:
        if is_spent:
            raise Error("this result was read before, closed or broken off; send the query again")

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
        for piece, last, heartbeat in pieces:
            if zones := set(last["zones_lost"]) - zones_lost:
                zones_lost |= zones
                warnings.warn(f"The same instants are given in UTC for: {', '.join(sorted(zones))}", stacklevel=2)
            file = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(piece), arrow_extensions_enabled=True)
            if is_first:
                is_first = False
                schema = file.schema_arrow
                empty = pyarrow.record_batch([pyarrow.nulls(0, kind) for kind in schema.types], schema=schema)
                yield _with_durations(empty, last["durations"])
            for batch in file.iter_batches():
                heartbeat.beat()
                yield _with_durations(batch, last["durations"])
    if is_first:
        raise Error("the query must return columns")


class _Heartbeat:
    """Tells the gateway that the reader goes on. One reply can hold more batches than a reader takes in two minutes."""

    def __init__(self, gateway: Gateway, following: str | None) -> None:
        self._gateway = gateway
        self._following = urlsplit(following or "").path
        self._last = time.monotonic()

    def beat(self) -> None:
        if self._following and time.monotonic() - self._last > HEARTBEAT_SECONDS:
            self._gateway.tell("HEAD", self._following)
            self._last = time.monotonic()


@dataclasses.dataclass
class _Piece:
    file: IO[bytes]
    missing: int
    memory: int


def _pieces(gateway: Gateway, sql: str) -> Generator[tuple[bytes, dict[str, Any], _Heartbeat], None, None]:
    """Each piece as soon as it is whole, with its last fragment. Unless the query orders its rows, fragments come in any order."""
    begun: dict[str, _Piece] = {}
    try:
        with contextlib.closing(gateway.replies(sql, {"unload_format": "parquet"})) as replies:
            for reply in replies:
                heartbeat = _Heartbeat(gateway, reply.next_uri)
                for row in reply.rows:
                    fragment = dict(zip((column["name"] for column in reply.columns), row, strict=True))
                    if "durations" not in fragment:
                        raise Error("this gateway is older than this package; upgrade the cluster")
                    if (whole := _add(begun, fragment)) is not None:
                        yield whole, fragment, heartbeat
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
