"""Uses the package weft as a data scientist does. Its arguments are a gateway's URL and an empty schema."""

import contextlib
import datetime
import decimal
import http.client
import http.server
import itertools
import math
import signal
import socket
import sys
import threading
import unittest
import uuid
import warnings
from unittest import mock
from urllib.parse import urlsplit

import numpy
import pandas
import polars
import pyarrow
import weft
from pandas.testing import assert_frame_equal

URL, SCHEMA = sys.argv[1:3]
db = weft.connect(URL, user="me", schema=SCHEMA)

# Two values of each SQL type, and the type that Arrow gives it.
TYPES = {
    "boolean": ("true, false", "bool"),
    "tinyint": ("-128, 127", "int8"),
    "smallint": ("-32768, 32767", "int16"),
    "integer": ("-2147483648, 7", "int32"),
    "bigint": ("9007199254740993, -9223372036854775807", "int64"),
    "real": ("0.1, -infinity()", "float"),
    "double": ("0.1, 5e-324", "double"),
    "decimal(5, 2)": ("-999.99, 0.10", "decimal128(5, 2)"),
    "decimal(38, 10)": ("'1234567890123456789012345678.0123456789', '0'", "decimal128(38, 10)"),
    "varchar": ("'', ' Åse 😀 '", "string"),
    "char(3)": ("'a', 'abc'", "string"),
    "varbinary": ("X'', X'00ff'", "binary"),
    "uuid": ("'12151fd2-7586-11e9-8f9e-2a86e4085a59', '00000000-0000-0000-0000-000000000001'", "extension<arrow.uuid>"),
    "date": ("'0001-01-01', '9999-12-31'", "date32[day]"),
    "time(6)": ("'00:00:00', '23:59:59.999999'", "time64[us]"),
    "timestamp(3)": ("'1500-01-01 00:00:00.001', '9999-01-01'", "timestamp[ms]"),
    "timestamp(9)": ("'1969-12-31 23:59:59.999999999', '2026-03-01 00:00:00.000000001'", "timestamp[ns]"),
    "timestamp(9) with time zone": ("'2026-10-25 00:30:00.123456789 UTC', '1970-01-01 UTC'", "timestamp[ns, tz=UTC]"),
    "interval day to second": ("INTERVAL '-1 02:03:04.005' DAY TO SECOND, INTERVAL '-0.001' SECOND", "duration[ms]"),
    "interval year to month": ("INTERVAL '14' MONTH, INTERVAL '-1' YEAR", "string"),
    "time(3) with time zone": ("'01:02:03.004+05:30', '00:00:00+00:00'", "string"),
    "json": ("""JSON '{"a":[1]}', JSON '"text"'""", "string"),
    "ipaddress": ("'10.0.0.1', '::1'", "string"),
    "number": ("'1e100', '-0.5'", "string"),
    "array(real)": ("ARRAY[0.5, 2], ARRAY[]", "list<element: float>"),
    "array(bigint)": ("ARRAY[9007199254740993, NULL], ARRAY[]", "list<element: int64>"),
    "map(varchar, bigint)": ("MAP(ARRAY['a'], ARRAY[9007199254740993]), MAP()", None),
    "row(n bigint, t array(timestamp(9)))": ("ROW(NULL, ARRAY['2026-01-01 00:00:00.000000001']), ROW(1, NULL)", None),
}


def many(rows, width=1):
    """A query whose result does not compress, and so takes several fragments or pieces."""
    noise = ", ".join(f"xxhash64(to_big_endian_64(n + {column << 32})) AS noise{column}" for column in range(width))
    return f"""SELECT n, {noise} FROM (SELECT 1000 * a + b AS n
        FROM UNNEST(sequence(0, {rows // 1000 - 1})) t(a), UNNEST(sequence(0, 999)) u(b))"""


def exists(table):
    return [table] in db.execute("SHOW TABLES")


@contextlib.contextmanager
def faulty(strikes, fault=lambda: None):
    """A gateway's URL. The first answer that the test picks, by its request and its body, is lost, after the fault."""
    requests = []
    struck = threading.Event()

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            requests.append(f"{self.command} {self.path} {body[:12]!r}")
            with contextlib.closing(http.client.HTTPConnection(urlsplit(URL).netloc)) as gateway:
                gateway.request(self.command, self.path, body, {**self.headers, "Accept-Encoding": "identity"})
                answer = gateway.getresponse()
                content = answer.read()
            requests[-1] += f" {answer.status}"
            if not struck.is_set() and strikes(requests[-1], content):
                struck.set()
                fault()
                return
            self.send_response_only(answer.status)
            self.send_header("Content-Length", len(content))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = forward

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", requests
        finally:
            server.shutdown()
    assert struck.is_set()


def ctrl_c():
    signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)


class Case(unittest.TestCase):
    @contextlib.contextmanager
    def fails(self, words, kind=weft.Error):
        with self.assertRaisesRegex(kind, words) as caught:
            yield
        self.assertIs(type(caught.exception), kind)
        self.assertNotIn("\n", str(caught.exception))


class Values(Case):
    def test_every_type_comes_back_as_it_was(self):
        def both(values):
            depth = 0
            for at, sign in enumerate(values):
                depth += (sign in "([") - (sign in ")]")
                if sign == "," and depth == 0:
                    return values[:at], values[at + 1 :], "NULL"
            raise ValueError(values)

        names = ", ".join(f'"{kind}"' for kind in TYPES)
        columns = [[f"CAST({value} AS {kind})" for value in both(values)] for kind, (values, _) in TYPES.items()]
        rows = ", ".join(f"({n}, {', '.join(row)})" for n, row in enumerate(zip(*columns, strict=True)))
        db.execute(f"CREATE TABLE kinds AS SELECT * FROM (VALUES {rows}) t(n, {names})")
        table = db.arrow("SELECT * FROM kinds ORDER BY n")
        for kind, (_, arrow) in TYPES.items():
            self.assertEqual(arrow or str(table[kind].type), str(table[kind].type), kind)
        self.assertEqual(table["interval day to second"].cast("int64").to_pylist(), [-93_784_005, -1, None])

        frame = db.pandas("SELECT * FROM kinds ORDER BY n")
        self.assertEqual(frame["bigint"].tolist(), [9007199254740993, -9223372036854775807, pandas.NA])
        self.assertEqual(frame["array(real)"][0].dtype, numpy.float32)
        frame.loc[0, "n"] = 0
        db.write("kinds", table, "append")
        db.write("kinds", frame, "append")
        self.assertEqual(db.execute(f"SELECT count(*) FROM kinds GROUP BY n, {names}"), [[3]] * 3)

        db.write("kinds_anew", table)
        self.assertEqual(db.arrow("SELECT * FROM kinds_anew ORDER BY n"), table)
        none = db.pandas("SELECT * FROM kinds WHERE false")
        self.assertEqual((len(none), list(none)), (0, list(frame)))
        self.assertEqual(db.write("kinds_anew", table.slice(0, 0), "replace"), 0)
        self.assertEqual(db.arrow("TABLE kinds_anew"), table.slice(0, 0))

    def test_a_frame_of_pandas_own_types(self):
        frame = pandas.DataFrame(
            {
                "Größe (m)": pandas.Categorical(["s", None]),
                'a.b "c"': pandas.cut([1, 7], [0, 5, 10]),
                0: numpy.array([2**64 - 1, 0], "uint64"),
                "select": pandas.to_datetime(["2026-10-25 00:30Z", "2026-10-25 01:30Z"]).tz_convert("Europe/Oslo"),
                "vector": list(numpy.eye(2, dtype="float32")),
                "span": pandas.to_timedelta(["36h", None]),
                "nothing": None,
            }
        )
        db.write("own", frame)
        self.assertEqual(
            db.execute('SELECT "größe (m)", "a.b ""c""", "0", hour("select"), vector, span, nothing FROM own ORDER BY 2'),
            [
                ["s", "(0, 5]", 2**64 - 1, 2, [1, 0], datetime.timedelta(hours=36), None],
                [None, "(5, 10]", 0, 2, [0, 1], None, None],
            ],
        )
        with self.assertWarnsRegex(UserWarning, "UTC for: select"):
            self.assertEqual(db.pandas("TABLE own ORDER BY 2")["select"].tolist(), frame["select"].dt.tz_convert("UTC").tolist())
        self.assertEqual(db.write("own", frame[:0], "append"), 0)

    def test_categories_as_polars_keeps_them(self):
        texts = pyarrow.DictionaryArray.from_arrays([1, None], pyarrow.array(["a", "b"], pyarrow.string_view()))
        db.write("viewed", pyarrow.table({"t": texts}))
        self.assertEqual(db.execute("TABLE viewed ORDER BY t"), [["b"], [None]])

    def test_nan_is_null_in_pandas_and_a_number_in_arrow(self):
        db.write("gaps", pandas.DataFrame({"n": [0], "x": [math.nan]}))
        db.write("gaps", pyarrow.table({"n": [1, 2], "x": [math.nan, None]}), "append")
        self.assertEqual(str(db.arrow("SELECT x FROM gaps ORDER BY n")["x"].to_pylist()), "[None, nan, None]")

    def test_an_index_is_kept_unless_it_only_counts(self):
        frame = pandas.DataFrame({"k": ["a", "b"], "v": [1, 2]})
        for given, expected in [
            (frame[1:], frame[1:].reset_index(drop=True)),
            (frame.rename_axis("id"), frame.rename_axis("id").reset_index()),
            (frame.set_index("k", drop=False), frame),
            (frame.set_index(["k", "v"]), frame),
            (frame.set_axis(["x", "y"]), frame.set_axis(["x", "y"]).reset_index()),
        ]:
            db.write("indexed", given, "replace")
            assert_frame_equal(db.pandas("TABLE indexed ORDER BY v"), expected)

    def test_parameters_keep_their_values(self):
        moment = pandas.Timestamp("2026-07-01 12:00:00.000000001", tz="Asia/Kolkata")
        pairs = [
            ("it's ?", "it's ?"),
            (numpy.int64(2**53 + 1), 2**53 + 1),
            (2**70, 2**70),
            (numpy.float64(0.1), 0.1),
            (-math.inf, -math.inf),
            (decimal.Decimal("1E+3"), 1000),
            (pandas.NaT, None),
            (moment, moment),
            (moment.to_datetime64(), moment.tz_convert(None)),
            (datetime.date(33, 1, 2), datetime.date(33, 1, 2)),
            (datetime.timedelta(days=-40_000, milliseconds=5), datetime.timedelta(days=-40_000, milliseconds=5)),
            (uuid.UUID(int=1), uuid.UUID(int=1)),
            (numpy.array([1, 2]), [1, 2]),
            ({"a": b"\0"}, [("a", b"\0")]),
        ]
        query = "SELECT " + ", ".join(f"? AS p{at}" for at in range(len(pairs))) + ";"
        with warnings.catch_warnings(action="ignore"):
            row = db.arrow(query, [given for given, _ in pairs]).to_pylist()[0]
        self.assertEqual(list(row.values()), [expected for _, expected in pairs])

    def test_a_masked_value_is_null(self):
        masked = numpy.ma.masked_equal(numpy.array([1.5, -999], "float32"), -999)
        cells = {"flat": masked, "listed": [masked], "field": {"r": masked}, "lone": masked[1]}
        db.write("masked", pandas.DataFrame({name: pandas.Series([cell, None], dtype=object)[:1] for name, cell in cells.items()}))
        expected = {"flat": [1.5, None], "listed": [[1.5, None]], "field": {"r": [1.5, None]}, "lone": None}
        self.assertEqual(db.arrow("TABLE masked").to_pylist(), [expected])

    def test_a_uuid_is_read_at_any_depth(self):
        key = uuid.UUID(int=258)
        query = "SELECT array_agg(id) a, map_agg('k', id) m, CAST(ROW(max(id)) AS ROW(id uuid)) r FROM (VALUES ?) t(id)"
        expected = [{"a": [key], "m": [("k", key)], "r": {"id": key}}]
        self.assertEqual(db.arrow(query, [key]).to_pylist(), expected)
        db.write("keys", db.pandas(query, [key]))
        self.assertEqual(db.arrow("TABLE keys").to_pylist(), expected)

    def test_each_pass_of_the_repeated_hour_keeps_its_instant(self):
        instants = pandas.to_datetime(["2026-10-25 00:30Z", "2026-10-25 01:30Z"]).tz_convert("Europe/Oslo")
        db.write("passes", pandas.DataFrame({"n": [0, 1], "seen": instants}))
        rows = db.execute("SELECT n, seen, ARRAY[seen], MAP(ARRAY[seen], ARRAY[1]) FROM passes")
        self.assertEqual(len(rows), 2)
        for n, seen, (element,), (key,) in rows:
            self.assertEqual({moment.timestamp() for moment in (seen, element, key)}, {instants[n].timestamp()})
            self.assertEqual(db.execute("SELECT n FROM passes WHERE seen = ?", [seen]), [[n]])

    def test_no_time_is_rounded_to_microseconds(self):
        last = "TIMESTAMP '2026-12-31 23:59:59.999999999'"
        for value in (last, f"MAP(ARRAY[{last}], ARRAY[1])", f"CAST({last} AS time(12))", f"{last} AT TIME ZONE 'UTC'"):
            with self.assertRaisesRegex(weft.Error, "the column seen has a time finer"):
                db.execute(f"SELECT {value} AS seen")
        self.assertEqual(db.execute("SELECT TIMESTAMP '2026-12-31 23:59:59.999999000'")[0][0].microsecond, 999_999)

    def test_long_texts_may_lie_together(self):
        texts = [f"{n:04}" * 100_000 for n in range(700)] + ["short"] * 300_000
        self.assertEqual(db.write("documents", pyarrow.table({"body": texts})), len(texts))

    def test_a_sorted_stream_of_several_pieces_keeps_its_order_and_can_be_written(self):
        with db.batches(many(400_000, width=8) + " ORDER BY n DESC") as batches:
            table = pyarrow.table(batches)
        numpy.testing.assert_array_equal(table["n"], numpy.arange(400_000)[::-1])
        self.assertEqual(db.write("large", table), 400_000)
        with mock.patch("weft._unload.MEMORY_BYTES", 0):
            self.assertEqual(db.write("copied", db.batches("TABLE large")), 400_000)
        self.assertTrue(db.arrow("TABLE copied").sort_by([("n", "descending")]).equals(table))


class Refusals(Case):
    def test_a_refused_write_changes_nothing(self):
        db.execute("CREATE TABLE kept (id integer NOT NULL, name varchar(3))")
        db.write("kept", pandas.DataFrame({"NAME": ["a"], "Id": [1.0]}), "append")
        today = datetime.date(2026, 1, 1)
        noon = datetime.datetime.fromisoformat("2026-01-01 12:00")
        for columns, mode, words in [
            ({"id": [2]}, "create", "already exists"),
            ({"id": [2]}, "upsert", "create, append or replace"),
            ({"id": [2, 2.5]}, "append", "not a valid integer"),
            ({"id": [2, None]}, "append", "NULL"),
            ({"id": [2], "name": ["long"]}, "append", "varchar"),
            ({"id": [2], "age": [3]}, "append", "no column named age"),
            ({"id": [2], "ID": [3]}, "replace", "(?i)two columns|more than once|duplicate"),
            ({"id": [2, "x"]}, "replace", "column id cannot be written"),
            ({"id": [today, noon]}, "replace", "would hold"),
            ({"id": [[pandas.Timestamp(1)]]}, "replace", "would hold"),
            ({"id": pandas.Categorical([today, noon], pandas.Index([today, noon], object))}, "replace", "would hold"),
            ({"id": pandas.Series([numpy.float16(0.5), 7], dtype=object)}, "replace", "would hold .*0.5.* as 0"),
            ({"id": [[numpy.float16(0.5)], [7]]}, "replace", "would hold"),
            ({"id": [1.5, True]}, "replace", "would hold True as 1.0"),
            ({"id": [{"a": [1.5]}, {"a": [True]}]}, "replace", "would hold"),
            ({"id": ["a", b"b"]}, "replace", "would hold"),
            ({"id": [{"a": 1}, {b"a": 2}]}, "replace", "would hold"),
            ({"id": [uuid.UUID(int=1), bytes(16)]}, "replace", "would hold"),
            ({"id": pandas.period_range(today, periods=1)}, "replace", "pandas.period"),
            ({"id": pandas.to_timedelta(["1ns"])}, "replace", "keeps milliseconds"),
            ({("a", "b"): [1]}, "replace", "several levels"),
            ({}, "replace", "must have columns"),
        ]:
            with self.subTest(words), self.fails(words):
                db.write("kept", pandas.DataFrame(columns), mode)
        with self.fails("a name of its own"):
            db.write("kept", pandas.DataFrame({"index": [1]}, index=["a"]), "replace")
        self.assertEqual(db.execute("TABLE kept"), [[1, "a"]])

    def test_what_arrow_does_not_hold_as_it_is_meant_is_refused(self):
        keyed = pyarrow.Table.from_pandas(pandas.DataFrame({"v": [7, 5, 6]}, index=pandas.RangeIndex(1001, 1004, name="id")))
        period = pyarrow.field("item", "int64", metadata={"ARROW:extension:name": "elsewhere.period"})
        for data, words in [
            (keyed, "range of the index id"),
            (keyed.sort_by("v"), "range of the index id"),
            (pyarrow.concat_tables([keyed, keyed]).to_reader(), "range of the index id"),
            (polars.DataFrame({"key": [uuid.UUID(int=1)]}), "column key .*Object"),
            (polars.DataFrame({"wide": polars.Series([1], dtype=polars.Int128)}), "column wide .*Int128"),
            (pyarrow.table({"months": pyarrow.array([[1]], pyarrow.list_(period))}), "column months .*elsewhere.period"),
            (pyarrow.table({"day": pyarrow.array([86_400_001], "date64")}), "column day "),
        ]:
            with self.subTest(words), self.fails(words):
                db.write("unmeant", data)
        self.assertFalse(exists("unmeant"))
        self.assertEqual(db.write("meant", keyed.replace_schema_metadata()), 3)

    def test_a_result_has_one_reader(self):
        readers = [list, pyarrow.table, lambda rows: db.write("read_twice", rows, "replace")]
        for first, second in itertools.product([*readers, lambda rows: next(iter(rows))], readers):
            with db.batches("SELECT 1 AS n") as rows:
                first(rows)
                with self.fails("read before"):
                    second(rows)
        with db.batches("SELECT 1 AS n") as rows:
            streams = [pyarrow.RecordBatchReader.from_stream(rows) for _ in range(2)]
            self.assertEqual(len(streams[0].read_all()), 1)
            self.assertRaisesRegex(pyarrow.ArrowException, "read before", streams[1].read_all)
        self.assertEqual(db.execute("TABLE read_twice"), [[1]])

    def test_a_read_only_reads(self):
        with self.fails("only reads"):
            db.arrow("CREATE TABLE unasked AS SELECT ? AS n", [1])
        self.assertFalse(exists("unasked"))
        with self.fails("does not exist"):
            db.pandas("TABLE missing")

    def test_a_password_never_travels_in_the_clear(self):
        with self.fails("only sent over https"):
            weft.connect(URL, password="sesame")


class Faults(Case):
    frame = pandas.DataFrame({"n": [1, 2]})

    @staticmethod
    def client(url):
        return weft.connect(url, user="me", schema=SCHEMA)

    @staticmethod
    def second_fragments():
        replies = []
        return lambda _, content: b'"data"' in content and not replies.append(1) and len(replies) == 2

    def test_a_gateway_that_is_lost_during_the_upload_has_written_nothing(self):
        with faulty(lambda request, _: request.startswith("PUT")) as (url, _), self.fails("nothing was written", weft.GatewayLost):
            self.client(url).write("unsent", self.frame)
        self.assertFalse(exists("unsent"))

    def test_a_write_whose_answer_is_lost_is_not_sent_again(self):
        db.write("once", self.frame)
        for strikes in [lambda request, _: "INSERT" in request, lambda _, content: b'"updateCount"' in content]:
            before = len(db.execute("TABLE once"))
            with faulty(strikes) as (url, requests), self.fails("SETTLE WRITES", weft.OutcomeUnknown):
                self.client(f"{url},{URL}").write("once", self.frame, "append")
            self.assertEqual(sum("INSERT" in request for request in requests), 1)
            db.execute("SETTLE WRITES")
            self.assertIn(len(db.execute("TABLE once")) - before, [0, 2])

    def test_a_source_that_fails_leaves_no_table(self):
        def batches():
            yield pyarrow.record_batch(self.frame)
            raise ZeroDivisionError

        with self.assertRaises(ZeroDivisionError):
            db.write("halved", pyarrow.RecordBatchReader.from_batches(pyarrow.Schema.from_pandas(self.frame), batches()))
        self.assertFalse(exists("halved"))

    def test_a_stream_is_not_written_again_after_a_failure(self):
        db.write("taken", self.frame)
        for stream in [lambda: db.batches("SELECT 3 AS n"), lambda: pyarrow.table(self.frame).to_reader()]:
            rows = stream()
            with self.fails("already exists"):
                db.write("taken", rows)
            with self.fails("read before|has read from this stream"):
                db.write("taken", rows, "replace")
        self.assertEqual(len(db.execute("TABLE taken")), 2)

    def test_a_reader_tells_the_gateway_that_it_goes_on(self):
        with (
            faulty(lambda request, _: request.startswith("DELETE")) as (url, requests),
            mock.patch("weft._unload.HEARTBEAT_SECONDS", 0),
            self.client(url).batches(many(10_000_000, width=6)) as rows,
        ):
            next(rows)
            self.assertRegex(requests[-1], "^HEAD /v1/statement/executing/.* 200$")

    def test_a_read_starts_again_on_the_next_gateway(self):
        with socket.socket() as closed, faulty(self.second_fragments()) as (url, _):
            closed.bind(("127.0.0.1", 0))
            table = self.client(f"127.0.0.1:{closed.getsockname()[1]},{url},{URL}").arrow(many(400_000))
        numpy.testing.assert_array_equal(numpy.sort(table["n"]), numpy.arange(400_000))

    def test_a_stream_that_broke_off_never_seems_whole(self):
        begun = threading.Event()
        with faulty(lambda *_: begun.is_set()) as (url, _):
            batches = self.client(url).batches(many(10_000_000, width=8))
            begun.set()
            with self.fails("lost the gateway", weft.GatewayLost):
                list(batches)
            with self.fails("broken off"):
                list(batches)

    def test_ctrl_c_cancels_a_query(self):
        with faulty(lambda request, _: "/executing/" in request, ctrl_c) as (url, requests), self.assertRaises(KeyboardInterrupt):
            self.client(url).arrow(many(10_000_000, width=7))
        self.assertRegex(requests[-1], "^DELETE /v1/statement/")

    def test_ctrl_c_says_what_became_of_a_write(self):
        for step, note in [("PUT", "Nothing was written"), ("CREATE", "SETTLE WRITES")]:
            strikes = lambda request, _, step=step: step in request
            with faulty(strikes, ctrl_c) as (url, requests), self.assertRaises(KeyboardInterrupt) as caught:
                self.client(url).write("interrupted", self.frame)
            self.assertIn(note, caught.exception.__notes__[0])
            self.assertRegex(requests[-1], "^DELETE /weft/uploads/")


# A process in the background inherits that Ctrl-C is ignored.
signal.signal(signal.SIGINT, signal.default_int_handler)
unittest.main(argv=sys.argv[:1] + sys.argv[3:])
