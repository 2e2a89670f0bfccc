"""Writes rows as `weft load` does: they are staged as a Parquet file, and then one statement converts and commits them all."""

import contextlib
import dataclasses
import threading
from collections.abc import Iterable, Iterator
from typing import Literal, get_args

import pyarrow
import pyarrow.parquet
from weft._arrow import plain_parts, plain_schema
from weft._errors import Error, GatewayLost
from weft._gateway import Gateway
from weft._sql import identifier, literal

Mode = Literal["create", "append", "replace"]

_UPLOADS = "/weft/uploads/v3"
_PIECE_BYTES = 8 << 20
_KEEP_ALIVE_SECONDS = 20

# A row group is what one thread of a node reads, and what is held here at once.
_GROUP_BYTES = 24 << 20


@dataclasses.dataclass(frozen=True)
class _Name:
    catalog: str
    schema: str
    table: str

    def __str__(self) -> str:
        return ".".join(map(identifier, dataclasses.astuple(self)))


def load(
    gateway: Gateway,
    table: str | tuple[str, ...],
    schema: pyarrow.Schema,
    batches: Iterable[pyarrow.RecordBatch],
    mode: Mode,
) -> int:
    if mode not in get_args(Mode):
        raise Error(f"the mode must be create, append or replace, not {mode!r}")
    if not schema.names or "" in schema.names or len(set(schema.names)) < len(schema.names):
        raise Error(f"the data must have columns, each with a name of its own, but has {schema.names}")
    parts = tuple(table.split(".")) if isinstance(table, str) else table
    if "" in parts or not 1 <= len(parts) <= 3:
        raise Error(f"{table!r} is not TABLE, SCHEMA.TABLE or CATALOG.SCHEMA.TABLE")
    name = _Name(*("weft", gateway.schema)[: 3 - len(parts)], *parts)
    schema = plain_schema(schema)

    with contextlib.ExitStack() as stack:
        try:
            types = _types_of(gateway, name) if mode == "append" else {}
            fields = ", ".join(f"{identifier(field.name)} {_wanted(field, types)}" for field in schema)
            upload = stack.enter_context(_upload(gateway))
            _stage(_Sink(gateway, upload), schema, plain_parts(batches))
        except GatewayLost as loss:
            raise GatewayLost(f"{loss}; nothing was written") from None
        except KeyboardInterrupt as interrupt:
            interrupt.add_note("Nothing was written")
            raise
        if types:
            start = f"INSERT INTO {name} ({', '.join(map(identifier, schema.names))})"
        else:
            start = f"CREATE {'OR REPLACE ' if mode == 'replace' else ''}TABLE {name} AS"
        rows = f"weft.system.read_parquet_upload(upload => {literal(upload)}, columns => DESCRIPTOR({fields}))"
        return int(gateway.change(f"{start} SELECT * FROM TABLE({rows})")[0][0])


def _types_of(gateway: Gateway, name: _Name) -> dict[str, str]:
    """Empty if there is no such table."""
    return dict(
        gateway.rows(
            f"SELECT column_name, data_type FROM {identifier(name.catalog)}.information_schema.columns"
            f" WHERE table_schema = {literal(name.schema.lower())} AND table_name = {literal(name.table.lower())}"
        )
    )


def _wanted(field: pyarrow.Field, types: dict[str, str]) -> str:
    """The type that the cluster is to convert a column to. It knows a file's own types, except for the one that it reads as text."""
    if not types:
        return "interval day to second" if pyarrow.types.is_duration(field.type) else ""
    if field.name.lower() not in types:
        raise Error(f"the table has no column named {field.name}", "COLUMN_NOT_FOUND")
    return types[field.name.lower()]


@contextlib.contextmanager
def _upload(gateway: Gateway) -> Iterator[str]:
    """The id of an upload, which does not expire however long the rows or their statement take."""
    ended = threading.Event()

    def keep_alive() -> None:
        while not ended.wait(_KEEP_ALIVE_SECONDS):
            with gateway.session() as own, contextlib.suppress(Error):
                gateway.request(own, "GET", f"{_UPLOADS}/{upload}")

    with gateway.session() as http:
        upload = gateway.request(http, "POST", _UPLOADS)
    try:
        threading.Thread(target=keep_alive, name="weft-upload", daemon=True).start()
        yield upload
    finally:
        ended.set()
        gateway.tell("DELETE", f"{_UPLOADS}/{upload}")


class _Sink:
    """The file that Arrow writes. Its bytes are sent outside Arrow's calls, so that failures and Ctrl-C arrive as they are."""

    closed = False

    def __init__(self, gateway: Gateway, upload: str) -> None:
        self._gateway = gateway
        self._path = f"{_UPLOADS}/{upload}"
        self._unsent = bytearray()
        self._sent = 0
        self.write = self._unsent.extend

    def send(self, at_least: int) -> None:
        with self._gateway.session() as http:
            while len(self._unsent) >= at_least:
                piece = bytes(self._unsent[:_PIECE_BYTES])
                place = {"file": 0, "name": "the data", "start": self._sent}
                self._gateway.request(http, "PUT", self._path, params=place, data=piece)
                self._sent += len(piece)
                del self._unsent[: len(piece)]


def _stage(sink: _Sink, schema: pyarrow.Schema, batches: Iterable[pyarrow.RecordBatch]) -> None:
    try:
        with pyarrow.parquet.ParquetWriter(sink, schema, write_page_checksum=True) as writer:
            for group in _groups(batches):
                writer.write_table(group)
                sink.send(at_least=_PIECE_BYTES)
    except pyarrow.ArrowException as failure:
        raise Error(f"nothing was written: {failure}") from None
    sink.send(at_least=1)


def _groups(parts: Iterable[pyarrow.RecordBatch]) -> Iterator[pyarrow.Table]:
    held: list[pyarrow.RecordBatch] = []
    size = 0
    for part in parts:
        if held and size + part.nbytes > _GROUP_BYTES:
            yield pyarrow.Table.from_batches(held)
            held, size = [], 0
        held.append(part)
        size += part.nbytes
    if held:
        yield pyarrow.Table.from_batches(held)
