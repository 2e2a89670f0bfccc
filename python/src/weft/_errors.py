"""What can go wrong. Each message is one line."""


class Error(Exception):
    """A refusal or a failure. `name` is the cluster's name for it, such as TABLE_NOT_FOUND, if it has one."""

    __module__ = "weft"

    def __init__(self, message: str, name: str | None = None) -> None:
        super().__init__(" ".join(message.strip().splitlines()))
        self.name = name


class GatewayLost(Error):
    """The gateway gave no answer. Nothing was changed."""

    __module__ = "weft"


class OutcomeUnknown(Error):
    """The statement took effect whole or not at all, and only a look can tell which."""

    __module__ = "weft"
