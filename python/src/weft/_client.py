"""What users call."""

from __future__ import annotations

import getpass
import os
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, Protocol, TypeVar
from urllib.parse import urlsplit

import pyarrow
from weft._errors import Error, GatewayLost
from weft._gateway import Gateway
from weft._load import Mode, load
from weft._source import opened
from weft._sql import bind
from weft._unload import Batches, unload

if TYPE_CHECKING:
    from pandas import DataFrame

_Result = TypeVar("_Result")

# The restarts together outlast the five seconds in which a gateway notices a node's silence.
_RESTARTS_MAX = 5
_PAUSE_SECONDS = 1.5


class ArrowStream(Protocol):
    def __arrow_c_stream__(self, requested_schema: object = None) -> object: ...


class Client:
    """A user of a cluster. It holds no connection between calls, so it needs no closing, and threads may share it."""

    def __init__(self, gateways: Sequence[Gateway]) -> None:
        self._gateways = tuple(gateways)

    def arrow(self, query: str, parameters: Sequence[object] = ()) -> pyarrow.Table:
        """All rows of a query. It starts again if a gateway or a node is lost."""

        def read(gateway: Gateway) -> pyarrow.Table:
            with Batches(unload(gateway, bind(query, parameters))) as batches:
                return pyarrow.Table.from_batches(batches, batches.schema)

        return self._in_turn(read)

    def pandas(self, query: str, parameters: Sequence[object] = ()) -> DataFrame:
        """As `arrow`, but a DataFrame."""
        from weft._frames import to_frame

        return to_frame(self.arrow(query, parameters))

    def batches(self, query: str, parameters: Sequence[object] = ()) -> Batches:
        """The rows of a query of any size. Once this has returned, a lost gateway or node is an error."""
        return self._in_turn(lambda gateway: Batches(unload(gateway, bind(query, parameters))))

    def write(self, table: str | tuple[str, ...], data: DataFrame | ArrowStream, mode: Mode = "create") -> int:
        """Writes all rows or none, and returns their number.

        The table is `name` or `schema.name`, or a tuple of those parts if one has a dot. The mode `append` matches columns
        by name. It and `replace` create a table that is missing. A stream can be written only once, also after a failure.
        """
        with opened(data) as (schema, batches):
            return load(self._in_turn(lambda gateway: gateway), table, schema, batches, mode)

    def execute(self, statement: str, parameters: Sequence[object] = ()) -> list[list[Any]]:
        """Runs any statement to its end, once, and returns its rows. SET SESSION and USE do not outlast the call."""
        return self._in_turn(lambda gateway: gateway).change(bind(statement, parameters))

    def _in_turn(self, work: Callable[[Gateway], _Result]) -> _Result:
        """Does work that is safe to repeat. A gateway that is being restarted is tried last."""
        gateways = list(self._gateways)
        losses = []
        for index, gateway in enumerate(gateways):
            try:
                if gateway.is_restarting() and index < len(self._gateways):
                    gateways.append(gateway)
                else:
                    return _outlasting_nodes(work, gateway)
            except GatewayLost as loss:
                losses.append(str(loss))
        raise GatewayLost("; ".join(losses))


def _outlasting_nodes(work: Callable[[Gateway], _Result], gateway: Gateway) -> _Result:
    for _ in range(_RESTARTS_MAX):
        try:
            return work(gateway)
        except Error as failure:
            if failure.name != "NODE_FAILED":
                raise
        time.sleep(_PAUSE_SECONDS)
    return work(gateway)


def connect(
    server: str | None = None,
    *,
    user: str | None = None,
    password: str | None = None,
    certificate: str | os.PathLike[str] | None = None,
    schema: str = "main",
    patience: float = 30,
) -> Client:
    """Takes the options of the `weft` command, and like it WEFT_SERVER, WEFT_PASSWORD and WEFT_CERTIFICATE.

    The server is any gateway, or several with commas between them. The patience is the seconds that one may take to answer.
    """
    trusted = os.fspath(certificate or os.environ.get("WEFT_CERTIFICATE", "")) or None
    if trusted and not os.path.isfile(trusted):
        raise Error(f"cannot read a certificate from {trusted}")
    user = user or getpass.getuser()
    if not user.isascii():
        raise Error(f"the name of a user must be ASCII, and {user!r} is not")
    gateways = []
    for named in (server or os.environ.get("WEFT_SERVER") or "http://127.0.0.1:8080").split(","):
        url = _url(named.strip(), "https" if trusted or password is not None else "http")
        is_secure = url.startswith("https:")
        if password is not None and not is_secure:
            raise Error(f"a password is only sent over https, and so not to {url}")
        secret = os.environ.get("WEFT_PASSWORD") if password is None and is_secure else password
        gateways.append(Gateway(url, user, schema, secret, trusted, patience))
    return Client(gateways)


def _url(named: str, usual_scheme: str) -> str:
    if "@" in named:
        raise Error("give the user and the password as user= and password=, not in the URL")
    try:
        address = urlsplit(named if "://" in named else f"{usual_scheme}://{named}")
        usual_port = {"http": ":80", "https": ":443"}[address.scheme]
        if address.hostname:
            return f"{address.scheme}://{address.netloc}{'' if address.port else usual_port}"
    except (KeyError, ValueError):
        pass
    raise Error(f"{named!r} is not a URL such as http://host:8080")
