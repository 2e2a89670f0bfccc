"""Writes random nested columns from Arrow, pandas, NumPy and Polars, and compares what comes back. Arguments: URL SCHEMA [SEED...]"""

import datetime
import decimal
import random
import sys

import numpy
import pandas
import polars
import pyarrow
import weft

ROWS = 1100  # Arrow's writer slices its columns after 1,024.
COLUMNS = 12

LEAVES = {
    pyarrow.bool_(): lambda dice: dice.random() < 0.5,
    pyarrow.int16(): lambda dice: dice.choice([-(2**15), 2**15 - 1, dice.randrange(9)]),
    pyarrow.int64(): lambda dice: dice.randrange(-(2**63), 2**63),
    pyarrow.float64(): lambda dice: dice.gauss(),
    pyarrow.string(): lambda dice: "Åse 😀"[: dice.randrange(6)] * dice.randrange(5),
    pyarrow.binary(): lambda dice: dice.randbytes(dice.randrange(20)),
    pyarrow.decimal128(12, 2): lambda dice: decimal.Decimal(dice.randrange(-(10**11), 10**11)).scaleb(-2),
    pyarrow.date32(): lambda dice: datetime.date.fromordinal(dice.randrange(700_000, 750_000)),
}


def random_type(dice, depth):
    match dice.randrange(4 if depth else 1):
        case 0:
            return dice.choice(list(LEAVES))
        case 1 | 2:
            return pyarrow.list_(random_type(dice, depth - 1))
    return pyarrow.struct({name: random_type(dice, depth - 1) for name in "ab"})


def random_value(dice, kind):
    if dice.random() < 0.15:
        return None
    if pyarrow.types.is_list(kind):
        return [random_value(dice, kind.value_type) for _ in range(dice.randrange(3))]
    if pyarrow.types.is_struct(kind):
        return {field.name: random_value(dice, field.type) for field in kind}
    return LEAVES[kind](dice)


def in_other_layout(dice, array):
    """The same values in views, dictionaries and runs."""
    kind = array.type
    if pyarrow.types.is_struct(kind):
        return pyarrow.StructArray.from_arrays([in_other_layout(dice, part) for part in array.flatten()], kind.names, mask=array.is_null())
    if pyarrow.types.is_list(kind):
        values = in_other_layout(dice, array.values)
        if dice.random() < 0.5:
            return pyarrow.ListViewArray.from_arrays(array.offsets[:-1], array.value_lengths().fill_null(0), values, mask=array.is_null())
        return pyarrow.LargeListArray.from_arrays(array.offsets, values, mask=array.is_null())
    layouts = [array, array.dictionary_encode(), pyarrow.compute.run_end_encode(array)]
    if kind in (pyarrow.string(), pyarrow.binary()):
        layouts.append(array.cast(f"{kind}_view"))
    return dice.choice(layouts)


def with_masks(value, kind):
    """Lists of numbers become NumPy's arrays, with a filler under the mask of each NULL."""
    if value is None or not kind.num_fields:
        return value
    if pyarrow.types.is_struct(kind):
        return {field.name: with_masks(value[field.name], field.type) for field in kind}
    if pyarrow.types.is_integer(kind.value_type) or pyarrow.types.is_floating(kind.value_type):
        filled = [-999 if number is None else number for number in value]
        return numpy.ma.array(filled, kind.value_type.to_pandas_dtype(), mask=[number is None for number in value])
    return [with_masks(element, kind.value_type) for element in value]


def objects(columns):
    return pandas.DataFrame({name: numpy.fromiter(cells, object) for name, cells in columns.items()})


def check(db, seed):
    dice = random.Random(seed)
    kinds = {f"c{at}": random_type(dice, 3) for at in range(COLUMNS)} | {"n": pyarrow.int64()}
    columns = {name: [random_value(dice, kind) for _ in range(ROWS)] for name, kind in kinds.items()} | {"n": list(range(ROWS))}
    batch = pyarrow.record_batch(columns, pyarrow.schema(kinds))
    table = pyarrow.table(batch)
    for library, data in {
        "Arrow": pyarrow.table({name: in_other_layout(dice, batch[name]) for name in kinds})[3:],
        "Polars": polars.from_arrow(table)[3:],
        "pandas over Arrow": table.to_pandas(types_mapper=pandas.ArrowDtype)[3:],
        "objects": objects(columns)[3:],
        "NumPy": objects({name: [with_masks(cell, kinds[name]) for cell in cells] for name, cells in columns.items()})[3:],
    }.items():
        db.write("columns", data, "replace")
        for name, kept in db.arrow("TABLE columns ORDER BY n").to_pydict().items():
            assert kept == columns[name][3:], f"seed {seed}, from {library}: {kinds[name]}"


for seed in sys.argv[3:] or "12":
    check(weft.connect(sys.argv[1], user="me", schema=sys.argv[2]), seed)
print("passed")
