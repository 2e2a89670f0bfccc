"""Converts between Arrow and pandas where Arrow's own conversion would change a value or lose a column."""

import datetime
from collections.abc import Callable
from typing import Any

import pandas
import pyarrow
from pyarrow import types
from weft._errors import Error

_NULLABLE = {
    pyarrow.bool_(): pandas.BooleanDtype(),
    pyarrow.int8(): pandas.Int8Dtype(),
    pyarrow.int16(): pandas.Int16Dtype(),
    pyarrow.int32(): pandas.Int32Dtype(),
    pyarrow.int64(): pandas.Int64Dtype(),
}


def to_frame(table: pyarrow.Table) -> pandas.DataFrame:
    return pandas.DataFrame(dict(zip(table.column_names, map(_to_series, table.columns), strict=True)), copy=False)


def _to_series(column: pyarrow.ChunkedArray) -> pandas.Series:
    kind = column.type
    if kind in _NULLABLE and column.null_count:
        # As floats, large numbers would lose digits.
        return column.to_pandas(types_mapper=_NULLABLE.get)
    is_vector = types.is_list(kind) and types.is_floating(kind.value_type)
    if (types.is_nested(kind) and not is_vector) or types.is_decimal(kind) or kind == pyarrow.uuid():
        return pandas.Series(pandas.arrays.ArrowExtensionArray(column))
    # Arrow may lend its own memory, which pandas could not write to.
    return column.to_pandas(date_as_object=False).copy()


def from_frame(frame: pandas.DataFrame) -> pyarrow.Table:
    """An index becomes columns, unless it is whole numbers without a name, which only count the rows."""
    if frame.columns.nlevels > 1:
        raise Error("the frame's columns have several levels; give each one name, as with frame.columns.map('_'.join)")
    columns = []
    for level, name in enumerate(frame.index.names):
        values = frame.index.get_level_values(level)
        if name is None:
            if frame.index.nlevels > 1:
                columns.append((f"level_{level}", values))
            elif not pandas.api.types.is_integer_dtype(values) and len(values):
                columns.append(("index", values))
        elif name not in frame.columns or not values.equals(pandas.Index(frame[name])):
            columns.append((str(name), values))
    columns += [(str(name), values) for name, values in frame.items()]
    return pyarrow.Table.from_arrays([_to_array(*column) for column in columns], [name for name, _ in columns])


def _to_array(name: str, values: pandas.Series | pandas.Index) -> pyarrow.Array:
    if isinstance(values.dtype, pandas.CategoricalDtype):
        kinds = values.dtype.categories
        # Intervals are the bins of pandas.cut.
        labels = _to_array(name, kinds.map(str) if isinstance(kinds, pandas.IntervalIndex) else kinds)
        codes = pandas.Categorical(values).codes
        return labels.take(pyarrow.array(codes, mask=codes < 0))
    try:
        array = pyarrow.array(values, from_pandas=True)
    except (pyarrow.ArrowException, OverflowError, TypeError, ValueError) as failure:
        raise Error(f"the column {name} cannot be written ({failure}); give it one type with astype") from None
    # Arrow goes by the first object, and would cut off times of day, zones, nanoseconds and the fraction of a float16.
    if values.dtype == object and (
        _holds(array.type, types.is_temporal) or (_holds(array.type, types.is_integer) and not all(map(_is_whole, values)))
    ):
        for given, kept in zip(values, array.to_pylist(), strict=True):
            if not _is_same(given, kept):
                raise Error(f"the column {name} would hold {given} as {kept}; give it one type with astype or to_datetime")
    return array


def _holds(kind: pyarrow.DataType, test: Callable[[pyarrow.DataType], bool]) -> bool:
    return test(kind) or any(_holds(kind.field(part).type, test) for part in range(kind.num_fields))


def _is_whole(given: Any) -> bool:
    """Spares lists of tokens the comparison, which takes half a microsecond a number."""
    items = given if pandas.api.types.is_list_like(given) else [given]
    return given is None or (not isinstance(given, dict) and pandas.api.types.infer_dtype(items) in ("integer", "empty"))


def _is_same(given: Any, kept: Any) -> bool:
    match kept:
        case None:
            return True
        case list():
            return all(map(_is_same, given, kept))
        case dict():
            return all(_is_same(given.get(field), value) for field, value in kept.items())
        case datetime.datetime(tzinfo=datetime.tzinfo()) if getattr(given, "tzinfo", None):
            # Python holds no time of the hour that is repeated in autumn equal to one of another zone.
            return bool(given.astimezone(datetime.UTC) == kept.astimezone(datetime.UTC))
    return bool(given == kept)
