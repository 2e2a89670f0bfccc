"""Uses the package weft as a data scientist does. Its arguments are a gateway's URL and an empty schema."""

import contextlib
import datetime
import decimal
import http.client
import http.server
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
            if not struck.is_set() and strikes(requests[-1], content):
                struck.set()
                fault()
                return
            self.send_response_only(answer.status)
            self.send_header("Content-Length", len(content))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = do_PUT = do_DELETE = forward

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
            ({"id": pandas.Series([numpy.float16(0.5), 7], dtype=object)}, "replace", "would hold 0.5 as 0"),
            ({"id": [[numpy.float16(0.5)], [7]]}, "replace", "would hold"),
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
