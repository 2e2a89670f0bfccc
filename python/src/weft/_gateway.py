"""One gateway's HTTP: statements by Trino's client protocol, and the requests of an upload."""

import contextlib
import dataclasses
import re
import time
import warnings
from collections.abc import Callable, Generator, Iterator, Mapping
from typing import Any
from urllib.parse import urlsplit

import requests
from trino.client import ClientSession, TrinoRequest, TrinoStatus
from trino.exceptions import TrinoQueryError
from trino.mapper import RowMapperFactory
from weft._errors import Error, GatewayLost, OutcomeUnknown

_REFUSED_FOR_NOW = (429, 503)
_LOST_BY_A_PROXY = (502, 504)
_PAUSE_SECONDS = 0.1
_TELLING_SECONDS = 2
_FINE_TYPE = re.compile(r"time(stamp)?\(([7-9]|1\d)\)")
_FINE_TIME = re.compile(r"\d\d:\d\d:\d\d\.\d{6}0*[1-9]")
_SETTLE = "it took effect whole or not at all: send SETTLE WRITES, and look before you repeat it"


def _without_commands(message: str) -> str:
    """The cluster advises the users of `weft unload`."""
    return message.replace("a --query", "the query").replace("use weft sql", "use execute")


@dataclasses.dataclass(frozen=True)
class Gateway:
    url: str
    user: str
    schema: str
    password: str | None = dataclasses.field(repr=False)
    certificate: str | None
    patience: float

    def session(self) -> requests.Session:
        http = requests.Session()
        # Otherwise REQUESTS_CA_BUNDLE would replace the certificate.
        http.trust_env = False
        http.verify = self.certificate or True
        http.headers["X-Trino-User"] = self.user
        if self.password is not None:
            http.auth = requests.auth.HTTPBasicAuth(self.user.encode(), self.password.encode())
        return http

    def is_restarting(self) -> bool:
        """Raises GatewayLost unless the gateway answers and takes clients."""
        with self.session() as http, self._reaching("cannot reach a gateway"):
            headers = http.get(f"{self.url}/health", timeout=(min(5, self.patience), self.patience)).headers
        if "X-Weft-No-Clients" in headers:
            raise GatewayLost(f"cannot reach a gateway at {self.url} ({headers['X-Weft-No-Clients']})")
        return "X-Weft-Restarting" in headers

    def request(self, http: requests.Session, method: str, path: str, **arguments: Any) -> str:
        with self._reaching():
            answer = http.request(method, self.url + path, timeout=self.patience, **arguments)
        self._check(answer)
        return str(answer.text)

    def tell(self, method: str, path: str) -> None:
        """Ends a statement or an upload, or keeps it alive. A failure shows at the next request, or the gateway ends it by itself."""
        with self.session() as http, contextlib.suppress(requests.RequestException):
            http.request(method, self.url + path, timeout=_TELLING_SECONDS)

    def replies(self, sql: str, properties: Mapping[str, str]) -> Generator[TrinoStatus, None, None]:
        """The replies to a statement, which is cancelled if they are not read to their end."""
        settings = ClientSession(self.user, catalog="weft", schema=self.schema, source="weft", properties=properties)
        address = urlsplit(self.url)
        following = ""
        with self.session() as http:
            # With more attempts, Trino's client would send a write again whose answer was lost.
            trino = TrinoRequest(
                address.netloc.rpartition(":")[0],
                address.port,
                settings,
                http_session=http,
                http_scheme=address.scheme,
                max_attempts=1,
                request_timeout=self.patience,
            )
            try:
                answer = self._patiently(lambda: trino.post(sql), _REFUSED_FOR_NOW)
                while True:
                    self._check(answer)
                    with self._reaching():
                        reply = trino.process(answer)
                    following = urlsplit(reply.next_uri or "").path
                    yield reply
                    if not following:
                        break
                    answer = self._next(trino, following)
            except TrinoQueryError as failure:
                following = ""
                kind = OutcomeUnknown if failure.error_name == "OUTCOME_UNKNOWN" else Error
                raise kind(_without_commands(failure.message), failure.error_name) from None
            finally:
                if following:
                    self.tell("DELETE", following)
        for warning in reply.warnings:
            warnings.warn(warning["message"], stacklevel=2)

    def rows(self, sql: str) -> list[list[Any]]:
        rows: list[list[Any]] = []
        with contextlib.closing(self.replies(sql, {})) as replies:
            for reply in replies:
                if reply.rows:
                    _refuse_rounding(reply)
                    rows += RowMapperFactory().create(reply.columns, legacy_primitive_types=False).map(reply.rows)
        return rows

    def change(self, sql: str) -> list[list[Any]]:
        """Runs a statement that may commit, and says so if its outcome cannot be known."""
        try:
            return self.rows(sql)
        except GatewayLost as loss:
            raise OutcomeUnknown(f"{loss} during a statement; {_SETTLE}", "OUTCOME_UNKNOWN") from None
        except KeyboardInterrupt as interrupt:
            interrupt.add_note(f"The statement was interrupted; {_SETTLE}")
            raise

    def _next(self, trino: TrinoRequest, path: str) -> requests.Response:
        answer = self._patiently(lambda: trino.get(self.url + path), _REFUSED_FOR_NOW + _LOST_BY_A_PROXY)
        if answer.status_code != 200:
            raise GatewayLost(f"the gateway at {self.url} no longer answers for this statement ({answer.status_code})")
        return answer

    def _patiently(self, send: Callable[[], requests.Response], passing: tuple[int, ...]) -> requests.Response:
        deadline = time.monotonic() + self.patience
        with self._reaching():
            while (answer := send()).status_code in passing and time.monotonic() < deadline:
                time.sleep(_PAUSE_SECONDS)
        return answer

    def _check(self, answer: requests.Response) -> None:
        answer.encoding = "utf-8"
        if answer.status_code == 401:
            raise Error(f"{self.url} refused the name or the password of {self.user}: {answer.text}")
        if answer.status_code in _LOST_BY_A_PROXY:
            raise GatewayLost(f"lost the gateway at {self.url} (a proxy answered {answer.status_code})")
        if answer.status_code != 200:
            raise Error(answer.text[:1000] or f"the gateway at {self.url} answered {answer.status_code}")

    @contextlib.contextmanager
    def _reaching(self, trouble: str = "lost the gateway") -> Iterator[None]:
        try:
            yield
        except requests.RequestException as failure:
            cause: BaseException = failure
            while deeper := cause.__cause__ or cause.__context__:
                cause = deeper
            untrusted = "CERTIFICATE_VERIFY_FAILED" in str(failure)
            advice = "; give the cluster's with certificate=" if untrusted else ""
            raise GatewayLost(f"{trouble} at {self.url} ({cause}){advice}") from None


def _refuse_rounding(reply: TrinoStatus) -> None:
    """Trino's client would round a time to Python's microseconds, even into the next day or onto another key of its map."""
    for at, column in enumerate(reply.columns):
        if _FINE_TYPE.search(column["type"]) and any(_FINE_TIME.search(str(row[at])) for row in reply.rows):
            raise Error(
                f"the column {column['name']} has a time finer than Python's microseconds; cast it, or read it with arrow or pandas"
            )
