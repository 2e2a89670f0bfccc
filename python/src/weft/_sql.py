"""Spells names and values in SQL."""

import datetime
import decimal
import math
import sys
import uuid
from collections.abc import Mapping, Sequence
from typing import Any

from weft._errors import Error


def identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def bind(sql: str, parameters: Sequence[object]) -> str:
    """The cluster puts the values in for the question marks, so the statement is never parsed here."""
    if isinstance(parameters, str | bytes | Mapping | set | frozenset):
        raise Error("give the parameters as a list, with one value for each ?")
    sql = sql.strip().removesuffix(";")
    values = ", ".join(map(literal, parameters))
    return f"EXECUTE IMMEDIATE {literal(sql)} USING {values}" if values else sql


def literal(value: Any) -> str:
    """Trino's client would cut off nanoseconds, name a zone by an ambiguous abbreviation, and refuse NumPy's values."""
    match _plain(value):
        case None:
            return "NULL"
        case bool(truth):
            return str(truth).upper()
        case int(whole):
            return f"{whole:d}" if -(2**63) <= whole < 2**63 else f"DECIMAL '{whole:d}'"
        case float(number) if math.isfinite(number):
            return f"DOUBLE '{float(number)!r}'"
        case float(number):
            return "nan()" if math.isnan(number) else "infinity()" if number > 0 else "-infinity()"
        case decimal.Decimal() as number:
            return f"DECIMAL '{number:f}'"
        case str(text):
            return "'" + text.replace("'", "''") + "'"
        case bytes() | bytearray() as binary:
            return f"X'{binary.hex()}'"
        case uuid.UUID() as key:
            return f"UUID '{key}'"
        case datetime.datetime() as moment:
            return f"TIMESTAMP '{moment.isoformat(' ')}'"
        case datetime.date() as day:
            return f"DATE '{day.isoformat()}'"
        case datetime.time() as time:
            return f"TIME '{time.isoformat()}'"
        case datetime.timedelta() as span:
            if span % datetime.timedelta(milliseconds=1):
                raise Error(f"an interval keeps milliseconds, so it cannot be {span}")
            return f"(INTERVAL '{span.days}' DAY + INTERVAL '{span.seconds}.{span.microseconds // 1000:03}' SECOND)"
        case list(elements):
            return f"ARRAY[{', '.join(map(literal, elements))}]"
        case tuple(fields):
            return f"ROW({', '.join(map(literal, fields))})"
        case dict(entries):
            return f"MAP({literal(list(entries))}, {literal(list(entries.values()))})"
    raise Error(f"a parameter cannot be of the type {type(value).__name__}")


def _plain(value: Any) -> Any:
    """The Python value for one of NumPy or pandas."""
    if (loaded := sys.modules.get("pandas")) and (value is loaded.NA or value is loaded.NaT):
        return None
    if not hasattr(value, "tolist"):
        return value
    if getattr(value, "ndim", 0) > 0:
        return list(value)
    if getattr(getattr(value, "dtype", None), "kind", "") in ("M", "m"):
        # Its tolist would give nanoseconds as a bare number.
        import pandas

        return _plain(pandas.Series([value[()]]).iloc[0])
    return value.tolist()
