"""The one step through which all that is written passes. It gives Arrow's plain types, and refuses what it does not know."""

import json
from collections.abc import Iterable, Iterator

import pyarrow
import pyarrow.compute
from pyarrow import types
from weft._errors import Error

# Arrow ends a page only between parts, or after 1,024 values, and every node takes pages of 32 MB.
_PART_BYTES = 8 << 20

_AS_THEY_ARE = (
    types.is_null,
    types.is_boolean,
    types.is_integer,
    types.is_floating,
    types.is_decimal,
    types.is_string,
    types.is_large_string,
    types.is_binary,
    types.is_large_binary,
    types.is_fixed_size_binary,
    types.is_date32,
    types.is_time,
    types.is_timestamp,
    types.is_duration,
)
_CASTS = {
    pyarrow.string_view(): pyarrow.large_string(),
    pyarrow.binary_view(): pyarrow.large_binary(),
    pyarrow.date64(): pyarrow.date32(),
}
_LISTS = (types.is_list, types.is_large_list, types.is_fixed_size_list, types.is_list_view, types.is_large_list_view)


def plain_schema(schema: pyarrow.Schema) -> pyarrow.Schema:
    _refuse_unstored_index(schema)
    return _plain_batch(schema, [pyarrow.nulls(0, kind) for kind in schema.types]).schema


def plain_parts(batches: Iterable[pyarrow.RecordBatch]) -> Iterator[pyarrow.RecordBatch]:
    for batch in batches:
        yield from _cut(_plain_batch(batch.schema, batch.columns))


def _refuse_unstored_index(schema: pyarrow.Schema) -> None:
    """The note cannot give the keys back, since it survives when the rows are sorted, filtered or joined by others."""
    note = json.loads((schema.metadata or {}).get(b"pandas", "{}"))
    for index in note.get("index_columns", ()):
        if isinstance(index, dict) and index.get("name") is not None and str(index["name"]) not in schema.names:
            raise Error(
                f"pandas only noted the range of the index {index['name']}, so the rows lack it;"
                " write the DataFrame itself, or go without the index by replace_schema_metadata()"
            )


def _cut(batch: pyarrow.RecordBatch) -> Iterator[pyarrow.RecordBatch]:
    if batch.num_rows > 1 and batch.nbytes > _PART_BYTES:
        half = batch.num_rows // 2
        yield from _cut(batch.slice(0, half))
        yield from _cut(batch.slice(half))
    elif batch.num_rows:
        yield batch


def _plain_batch(schema: pyarrow.Schema, given: list[pyarrow.Array]) -> pyarrow.RecordBatch:
    columns = []
    for field, column in zip(schema, given, strict=True):
        try:
            _refuse_noted_types(field)
            columns.append(_plain(column))
        except (pyarrow.ArrowException, TypeError) as failure:
            raise Error(f"the column {field.name} cannot be written ({failure}); cast it to another type") from None
    return pyarrow.RecordBatch.from_arrays(columns, schema.names)


def _refuse_noted_types(field: pyarrow.Field) -> None:
    """A type whose library is not loaded looks like its storage, but for this note."""
    if name := (field.metadata or {}).get(b"ARROW:extension:name"):
        raise TypeError(f"no SQL type is known for {name.decode()}")
    for part in range(field.type.num_fields):
        _refuse_noted_types(field.type.field(part))


def _plain(array: pyarrow.Array) -> pyarrow.Array:
    """Nested arrays are built anew, since Arrow's own cast empties the lists of a view."""
    kind = array.type
    if any(test(kind) for test in _AS_THEY_ARE):
        return array
    if isinstance(kind, pyarrow.BaseExtensionType):
        return _plain_extension(array)
    if kind in _CASTS:
        return array.cast(_CASTS[kind])
    if types.is_dictionary(kind):
        return _plain(array.dictionary).take(array.indices)
    if types.is_run_end_encoded(kind):
        return _plain(pyarrow.compute.run_end_decode(array))
    if types.is_struct(kind) and kind.num_fields:
        fields = [_plain(array.field(at)) for at in range(kind.num_fields)]
        return pyarrow.StructArray.from_arrays(fields, kind.names, mask=array.is_null())
    if types.is_map(kind):
        lists = array.cast(pyarrow.list_(pyarrow.struct([kind.key_field, kind.item_field])))
        keys, items = map(_plain, lists.flatten().flatten())
        return pyarrow.MapArray.from_arrays(_offsets(lists).cast("int32"), keys, items, mask=array.is_null())
    if any(test(kind) for test in _LISTS):
        return pyarrow.LargeListArray.from_arrays(_offsets(array), _plain(array.flatten()), mask=array.is_null())
    raise TypeError(f"no SQL type is known for {kind}")


def _plain_extension(array: pyarrow.ExtensionArray) -> pyarrow.Array:
    match array.type.extension_name:
        case "arrow.uuid":
            return array
        case "arrow.json":
            texts = _plain(array.storage)
            return pyarrow.json_(texts.type).wrap_array(texts)
        case "arrow.bool8":
            return array.storage.cast("bool")
        case "arrow.fixed_shape_tensor" if not array.type.permutation or array.type.permutation == sorted(array.type.permutation):
            return _plain(array.storage)
        case "pandas.interval":
            return _plain(array.storage)
    raise TypeError(f"no SQL type is known for {array.type.extension_name}")


def _offsets(lists: pyarrow.Array) -> pyarrow.Array:
    lengths = lists.value_lengths().cast("int64").fill_null(0)
    return pyarrow.concat_arrays([pyarrow.array([0], "int64"), pyarrow.compute.cumulative_sum(lengths)])
