"""Converts between Arrow and pandas where Arrow's own conversion would change a value or lose a column."""

import pandas
import pyarrow
from pyarrow import types
from weft._errors import Error
from weft._objects import from_objects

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
        return from_objects(name, values) if values.dtype == object else pyarrow.array(values, from_pandas=True)
    except (pyarrow.ArrowException, OverflowError, TypeError, ValueError) as failure:
        raise Error(f"the column {name} cannot be written ({failure}); give it one type with astype") from None
