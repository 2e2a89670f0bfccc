"""Converts a column of Python objects. Arrow guesses one type for them all, so each value that the guess could change is compared."""

import datetime
import itertools
from collections.abc import Iterable, Iterator
from typing import Any

import numpy
import pandas
import pyarrow
from weft._errors import Error

_SEQUENCES = (list, tuple, set, numpy.ndarray)

# Arrow cuts off times of day, zones and nanoseconds even among objects of one class.
_TIMES = (datetime.date, datetime.time, datetime.timedelta, numpy.datetime64, numpy.timedelta64)


def from_objects(name: str, values: pandas.Series | pandas.Index) -> pyarrow.Array:
    cells = list(values)
    places = list(_classes_by_place(cells))
    if any(issubclass(kind, numpy.ma.MaskedArray) for classes in places for kind in classes):
        cells = list(map(_unmasked, cells))
        places = list(_classes_by_place(cells))
    array = pyarrow.array(_objects(cells), from_pandas=True)
    if any(len(classes) > 1 or any(issubclass(kind, _TIMES) for kind in classes) for classes in places):
        for given, kept in zip(cells, array.to_pylist(), strict=True):
            if not _is_same(given, kept):
                raise Error(f"the column {name} would hold {given!r} as {kept!r}; give it one type with astype or to_datetime")
    return array


def _objects(cells: Iterable[Any]) -> Any:
    return numpy.fromiter(cells, object)


def _classes_by_place(cells: Iterable[Any]) -> Iterator[set[type]]:
    """The classes of the cells that are not NULL, then those of their elements, of their keys and of each field, to any depth."""
    objects = _objects(cells)
    present = objects[~pandas.isna(objects)]
    classes = set(map(type, present))
    yield classes
    if classes == {numpy.ndarray} and len(dtypes := {cell.dtype.type for cell in present}) == 1 and numpy.object_ not in dtypes:
        yield dtypes
    elif any(issubclass(kind, _SEQUENCES) for kind in classes):
        yield from _classes_by_place(itertools.chain.from_iterable(filter(_is_sequence, present)))
    if any(issubclass(kind, dict) for kind in classes):
        rows = [cell for cell in present if isinstance(cell, dict)]
        keys = set().union(*rows)
        yield {str, *map(type, keys)}
        for key in keys:
            yield from _classes_by_place(row.get(key) for row in rows)


def _is_sequence(cell: Any) -> bool:
    return isinstance(cell, _SEQUENCES) and getattr(cell, "ndim", 1) > 0


def _unmasked(cell: Any) -> Any:
    """Arrow would take the filler under a mask for a value."""
    if _is_sequence(cell):
        return list(map(_unmasked, cell))
    if isinstance(cell, dict):
        return {key: _unmasked(value) for key, value in cell.items()}
    if isinstance(cell, numpy.ma.MaskedArray):
        return None if cell.mask else cell[()]
    return cell


def _is_same(given: Any, kept: Any) -> bool:
    match kept:
        case None:
            return pandas.isna(given) is True
        case list():
            return len(given) == len(kept) and all(map(_is_same, given, kept))
        case dict():
            return given.keys() <= kept.keys() and all(_is_same(given.get(field), value) for field, value in kept.items())
        case datetime.datetime(tzinfo=datetime.tzinfo()) if getattr(given, "tzinfo", None):
            # Python holds no time of the hour that is repeated in autumn equal to one of another zone.
            return bool(given.astimezone(datetime.UTC) == kept.astimezone(datetime.UTC))
    if isinstance(given, numpy.integer | numpy.floating | numpy.bool_):
        # NumPy would round an integer to compare it with a float.
        given = given.item()
    return isinstance(given, bool) == isinstance(kept, bool) and bool(given == kept)
