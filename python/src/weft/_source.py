"""Turns what `write` is given into Arrow's batches, and sees to it that they are all of its rows."""

import contextlib
import sys
import weakref
from collections.abc import Generator, Iterable, Iterator, Sized
from typing import Any

import pyarrow
from weft._errors import Error
from weft._unload import Batches

# The streams of other libraries from which a write has drawn, by their ids. They cannot tell that themselves.
_drawn: dict[int, object] = {}


@contextlib.contextmanager
def opened(data: Any) -> Iterator[tuple[pyarrow.Schema, Iterable[pyarrow.RecordBatch]]]:
    if isinstance(data, Batches):
        with contextlib.closing(_closing_once_drawn(data)) as batches:
            yield data.schema, batches
    elif id(data) in _drawn:
        raise Error("an earlier write has read from this stream, so rows may be missing; open it anew")
    else:
        reader = _reader(data)
        yield reader.schema, reader if isinstance(data, Sized) else _noting(data, reader)


def _closing_once_drawn(batches: Batches) -> Generator[pyarrow.RecordBatch, None, None]:
    with batches:
        yield from batches.whole()


def _noting(stream: object, batches: Iterable[pyarrow.RecordBatch]) -> Iterator[pyarrow.RecordBatch]:
    try:
        _drawn[id(stream)] = weakref.finalize(stream, _drawn.pop, id(stream), None)
    except TypeError:
        # Its end cannot be watched, so it is kept, and its id with it.
        _drawn[id(stream)] = stream
    yield from batches


def _reader(data: Any) -> pyarrow.RecordBatchReader:
    # The C interface would turn the exceptions of a stream into bare text.
    if isinstance(data, pyarrow.RecordBatchReader):
        return data
    if _is_frame_of("pandas", data):
        from weft._frames import from_frame

        return from_frame(data).to_reader()
    if _is_frame_of("polars", data):
        _refuse_foreign_types_of_polars(data)
    if not hasattr(data, "__arrow_c_stream__"):
        raise Error(f"the data must be a DataFrame, or an Arrow table or stream, not a {type(data).__name__}")
    try:
        return pyarrow.RecordBatchReader.from_stream(data)
    except pyarrow.ArrowException as failure:
        raise Error(f"the data is no table ({failure})") from None


def _is_frame_of(library: str, data: object) -> bool:
    return library in sys.modules and isinstance(data, sys.modules[library].DataFrame)


def _refuse_foreign_types_of_polars(frame: Any) -> None:
    """Polars exports a Python object as its address, and its widest integers in a form that Arrow cannot read."""
    for name, kind in frame.schema.items():
        try:
            pyarrow.RecordBatchReader.from_stream(frame[:0, [name]])
            is_foreign = kind.is_object()
        except pyarrow.ArrowException:
            is_foreign = True
        if is_foreign:
            raise Error(f"the column {name} cannot be written (no SQL type is known for {kind}); cast it to another type")
